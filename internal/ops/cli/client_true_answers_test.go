package cli_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestARefusalLeavesAnEarlierTryOpen(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "2")
	s.want(4, "may still be booked", "transfer", "2", "1", "5", "--reference", "INV-0")
	s.want(4, "may still book it", "find", "reference", "INV-0")
}

func TestAnIndexPastTheLogsEndIsRefused(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.want(2, "past the log's end", "statement", "1", "--since", "909090")
	s.want(2, "past the log's end", "statement", "1", "--until", "909090")
	s.want(2, "past the log's end", "balance", "1", "--before", "1799612313")
}
