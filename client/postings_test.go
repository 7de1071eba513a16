package client_test

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func describePostings(e client.PostedEntry) string {
	text := ledger.ReferenceOf(e.Command)
	for _, p := range e.Postings {
		text += fmt.Sprintf(" [%d+%d %+d%s with %d: %d/%d]", p.Account, p.More, p.Amount, p.Asset, *cmp.Or(p.Counterparty, new(uint64)), p.Balance, p.Held)
	}
	return strings.TrimSpace(text)
}

func TestPostingsShowWhatEachKindOfEntryDid(t *testing.T) {
	b := startBank(t)
	hold := func(name string, timeout time.Duration) {
		b.book(b.alice, ledger.Referenced{Reference: ledger.Reference{Text: name}, Command: ledger.Hold{From: 30, To: 40, Amount: 9, Timeout: timeout}}, "")
	}
	b.book(b.admin, ledger.Open{Account: 2, Issuing: true, Asset: "EUR"}, "")
	from := b.book(b.admin, ledger.Open{Account: 40, Owner: "bob", Asset: "EUR"}, "") + 1 // So those two assets must be fetched.
	book := func() {
		b.book(b.admin, ledger.Open{Account: 30, Count: 2, Owner: "alice", Asset: "EUR", Amount: 50, From: 2}, "")
		hold("posted", time.Hour)
		b.book(b.alice, ledger.Post{Hold: ledger.HoldID{Reference: "posted"}, Amount: 4}, "")
		hold("expires", time.Millisecond)
		b.Await(func() error {
			if logtest.Must(b.alice.Balance(b.Context(), 30, barrier)).Held != 0 {
				return errors.New("the hold stands")
			}
			return nil
		})
		logtest.Must(b.bob.Book(b.Context(), ledger.Transfer{From: 40, To: 30, Amount: 99}, "refused"))
		b.book(b.bob, ledger.Legs{{From: 40, To: 30, Amount: 1}, {From: 40, To: 30, Amount: 2}, {From: 20, To: 1, Amount: 5}}, "")
	}
	own := []string{
		"[30+1 +50EUR with 2: 50/0]", "posted [30+0 +0EUR with 40: 50/9]", "posted [30+0 -4EUR with 40: 46/0]",
		"expires [30+0 +0EUR with 40: 46/9]", "[30+0 +0EUR with 0: 46/0]", "[30+0 +3EUR with 0: 49/0]",
	}
	all := []string{
		"[2+0 -100EUR with 0: -100/0] " + own[0], own[1] + " [40+0 +0EUR with 30: 0/0]", own[2] + " [40+0 +4EUR with 30: 4/0]", own[3] + " [40+0 +0EUR with 30: 4/0]", own[4],
		"[40+0 -1EUR with 30: 1/0] [30+0 +1EUR with 40: 49/0] [40+0 -2EUR with 30: 1/0] [30+0 +2EUR with 40: 49/0] [20+0 -5 with 1: 95/0] [1+0 +5 with 20: -295/0]",
	}
	check := func(name string, r *client.Reader, want []string, meanwhile func()) {
		var got []string
		for batch, err := range r.Postings(b.Context(), client.TailQuery{From: from}) {
			if testkit.Must(t, err); meanwhile != nil {
				meanwhile()
				meanwhile = nil
			}
			for _, e := range batch.Entries {
				if len(e.Postings) > 0 {
					got = append(got, describePostings(e))
				}
			}
			if len(got) >= len(want) {
				break
			}
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s gives\n%s", name, strings.Join(got, "\n"))
		}
	}
	check("the owner's chain", b.alice.Reader, own, book)
	check("the owner's histories", b.alice.Reader, own, nil)
	check("the log", b.admin.Reader, all, nil)
	l := &liar{edit: func(m proto.Message) {
		if page, lists := m.(*tallyv1.ListAccountsResponse); lists {
			page.Tables = nil
		}
	}}
	check("a learner that holds back assets", readerAt(t, b.Cluster, "admin", l.serve(t, b.Cluster, "liar").address, b.Voters[1].Address), all, nil)

	var others []uint64
	for _, m := range logtest.Must(b.alice.History(b.Context(), client.HistoryQuery{Account: 30}, barrier)).Movements {
		others = append(others, *cmp.Or(m.Counterparty, new(uint64)))
	}
	if !slices.Equal(others, []uint64{0, 0, 40, 40, 40, 2}) {
		t.Errorf("the history's counterparties are %v", others)
	}
}

func TestAnOwnersPostingsTakeAboutOneReadForEachAccountThatHasMoved(t *testing.T) {
	const opened, moved, rounds = 1000, 40, 20
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 100, Count: opened, Owner: "alice"}, "")
	b.bookMany(moved*rounds, func(i int) client.Command {
		return client.LedgerCommand(ledger.Transfer{From: 1, To: 100 + uint64(i%moved), Amount: 1}, "")
	})
	var reads sync.Map // A starved reader may repeat one.
	l := &liar{edit: func(m proto.Message) {
		if page, _ := m.(*tallyv1.GetHistoryResponse); len(page.GetEntries()) > 0 {
			reads.Store([2]uint64{page.GetAccount().GetNumber(), page.GetEntries()[0].GetIndex()}, true)
		}
	}}
	end, postings, pages := logtest.Must(b.Client("alice", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier)).Verified.Index, 0, 0
	l.stream = append(l.stream, b.followVoter(&tallyv1.FollowRequest{MinIndex: end})())
	config := b.ClientConfig("alice")
	config.Nodes, config.Patience = []string{l.serve(t, b.Cluster, "learner").address}, testcluster.Patience
	r := logtest.Must(client.NewReader(config))
	defer r.Close()
	for batch, err := range r.Postings(b.Context(), client.TailQuery{Until: &end}) {
		testkit.Must(t, err)
		for _, e := range batch.Entries {
			for _, p := range e.Postings {
				if p.Account >= 100 {
					postings += int(p.More) + 1
				}
			}
		}
	}
	for range reads.Range {
		pages++
	}
	if postings != opened+moved*rounds || pages > 2*moved {
		t.Errorf("%d postings took %d pages of history", postings, pages)
	}
}
