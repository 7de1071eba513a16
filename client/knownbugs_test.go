//go:build knownbugs

package client_test

import (
	"errors"
	"testing"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/knownbugs"
)

func TestAnAccountIsFollowedPastAHiddenEntryWhileNoVoterAnswers(t *testing.T) {
	b := startBank(t)
	r, hidden, _ := cutOffAfterHiddenEntry(b)
	for _, err := range r.Movements(b.Context(), []uint64{10}, hidden) {
		if errors.Is(err, client.ErrUnavailable) {
			knownbugs.Show(t, "the stream ends at the hidden entry: %v", err)
			return
		}
		testkit.Must(t, err)
		break
	}
}
