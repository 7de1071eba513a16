//go:build knownbugs

package client_test

import (
	"errors"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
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

func TestAStreamOfManyAccountsYieldsBeforeItHasReadThemAll(t *testing.T) {
	const accounts, rounds = 100, 30
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 100, Count: accounts}, "")
	var followed []uint64
	var legs ledger.Legs
	for account := uint64(100); account < 100+accounts; account++ {
		followed, legs = append(followed, account), append(legs, ledger.Transfer{From: 1, To: account, Amount: 1})
	}
	for range rounds {
		b.book(b.admin, legs, "")
	}
	logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 100, barrier))
	var read atomic.Int64
	l := &liar{edit: func(m proto.Message) {
		page, _ := m.(*tallyv1.GetHistoryResponse)
		read.Add(int64(len(page.GetEntries())))
	}}
	for _, err := range readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "learner").address).Movements(b.Context(), followed, 0) {
		testkit.Must(t, err)
		break
	}
	if read.Load() >= accounts*rounds {
		knownbugs.Show(t, "it holds %d movements at its first posting", read.Load())
	}
}
