package cli_test

import (
	"errors"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestPrunedHistoriesDoNotWaitForAPausedVoter(t *testing.T) {
	s := startSession(t, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	s.MustRun("open", "2", "--count", "2", "--amount", "100", "--from", "1")
	s.Prune(s.Voters[0].Status().GetVerifiedIndex(), s.Voters...)
	s.Voters[2].Pause()
	defer s.Voters[2].Resume()
	_, err := s.Client("admin").History(s.Context(), client.HistoryQuery{Account: 2, SkipArchive: true}, client.Freshness{})
	if !errors.Is(err, client.ErrPruned) || strings.Contains(err.Error(), s.Voters[2].Address) {
		t.Fatalf("a history that two voters have pruned is not over until the third has failed: %v", err)
	}
	s.want(0, "1 booked", "bulk", s.writePayable("new", transferLine(3, 2, 1)), "--batch", "may")
	s.wantBalance(3, 99)
}

func TestAHistoryIsReadFromTheOnlyVoterThatHasNotPrunedIt(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	archive := t.TempDir()
	s.MustRun("archive", "init", archive, "--genesis", s.Dir+"/genesis.json")
	for _, n := range s.Voters[:2] {
		n.Stop()
		n.Start("--archive", archive, "--retain", "1MiB")
		n.AwaitReady()
	}
	s.MustRun("open", "2", "--count", "2", "--amount", "100", "--from", "1")
	s.MustRun("transfer", "2", "3", "5")
	s.Prune(logtest.Must(s.Client("admin").Barrier(s.Context())).MinIndex, s.Voters[:2]...)
	s.Await(func() error { // A starved voter can miss its time.
		_, err := s.Client("admin").History(s.Context(), client.HistoryQuery{Account: 2, SkipArchive: true}, client.Freshness{Barrier: true})
		return err
	})
}
