package client_test

import (
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	testkit "tally/internal/testing/kit"
	"tally/ledger"
)

func TestACopyLeavesANodeThatKeepsStartingItAgain(t *testing.T) {
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 1000, Count: 1500, Owner: "alice"}, "") // more than one update proves
	first := b.followVoter(new(tallyv1.FollowRequest))()
	l := (&liar{stream: slices.Repeat([]*tallyv1.FollowResponse{first}, 8)}).serve(t, b.Cluster, "liar")
	copies := 0
	for u, err := range readerAt(t, b.Cluster, "alice", l.address, b.Voters[0].Address).FollowOwner(b.Context(), client.OwnerQuery{}) {
		if testkit.Must(t, err); u.Whole != nil {
			break
		} else if u.Afresh {
			copies++
		}
	}
	if copies >= len(l.stream) {
		t.Errorf("it has begun %d copies", copies)
	}
}

func TestACopyLeavesANodeThatSendsOldStatesUnderNewCertificates(t *testing.T) {
	testkit.Slow(t)
	b := startBank(t)
	l := &liar{sending: func(part *tallyv1.FollowResponse) {
		wait.Sleep(t.Context(), 4*time.Second)
		if newest, err := b.alice.Certificate(t.Context(), client.Freshness{}); err == nil {
			part.Certificate = string(newest.Note())
		}
	}}
	for next := b.followVoter(new(tallyv1.FollowRequest)); len(l.stream) < 7; {
		if part := next(); part.GetState() != nil {
			l.stream = append(l.stream, part)
			b.book(b.alice, ledger.Transfer{From: 10, To: 11, Amount: 1}, "")
		}
	}
	last, updates := l.stream[len(l.stream)-1].GetState().GetSize(), 0
	r := readerAt(t, b.Cluster, "alice", l.serve(t, b.Cluster, "liar").address, b.Voters[0].Address)
	for u, err := range r.FollowOwner(t.Context(), client.OwnerQuery{}) {
		testkit.Must(t, err)
		if updates++; u.Verified.Index >= last {
			break
		}
	}
	if updates >= len(l.stream) {
		t.Errorf("it has waited for all %d states of the node that lags", updates)
	}
}
