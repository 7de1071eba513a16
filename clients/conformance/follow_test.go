package conformance_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// moveInEveryWay touches alice's account, and some that it opens for her, with each kind of entry. It returns the last index.
func (b *bank) moveInEveryWay(round string, opened uint64) uint64 {
	hold := func(name string, timeout time.Duration) ledger.HoldID {
		b.book("alice", referenced(name+round, ledger.Hold{From: alices, To: bobs, Amount: 9, Timeout: timeout}))
		return ledger.HoldID{Reference: name + round}
	}
	b.book("admin", ledger.Open{Account: opened, Count: 2, Owner: "alice", From: mint, Amount: 50})
	b.book("bob", ledger.Transfer{From: bobs, To: alices, Amount: 1})
	b.book("bob", referenced("é"+round, ledger.Transfer{From: bobs, To: alices, Amount: 7, Payee: "alice"}))
	b.book("alice", ledger.Return{Payment: ledger.Payment{Submitter: "bob", Reference: ledger.Reference{Text: "é" + round}, From: bobs, To: alices, Amount: 7}, Amount: 3})
	b.book("alice", referenced("own"+round, ledger.Legs{{From: alices, To: opened, Amount: 2}, {From: alices, To: bobs, Amount: 3}}))
	b.book("bob", referenced("hidden"+round, ledger.Legs{{From: bobs, To: alices, Amount: 2}, {From: bobs, To: opened + 1, Amount: 3}}))
	b.book("admin", ledger.Open{Account: opened + 3, Owner: "alice", ToBeInvited: true, From: mint, Amount: 4})
	b.book("admin", ledger.Open{Account: opened + 4, Owner: "alice", Asset: "EUR", Issuing: true})
	b.book("admin", ledger.Open{Account: opened + 5, Owner: "bob", Asset: "EUR"})
	euros := ledger.Transfer{From: opened + 4, To: opened + 5, Amount: 6, Asset: "EUR"}
	refusal := b.reference().pay(payment{From: euros.From, To: euros.To, Amount: 6, Asset: "USD", Reference: "retried" + round})
	b.book("alice", ledger.Referenced{Reference: ledger.Reference{Text: "retried" + round}, After: refusal.Index, Command: euros})
	b.book("alice", ledger.Legs{euros, euros})
	b.book("alice", referenced("euros"+round, ledger.Hold{From: euros.From, To: euros.To, Amount: 9, Timeout: time.Hour, Asset: "EUR"}))
	b.book("alice", ledger.Post{Hold: ledger.HoldID{Reference: "euros" + round}, Amount: 4, Asset: "EUR"})
	b.book("alice", ledger.Post{Hold: hold("posted", time.Hour), Amount: 4})
	b.book("bob", ledger.Void{Hold: ledger.HoldID{Reference: hold("voided", time.Hour).Reference, Placer: "alice"}})
	hold("expired", time.Millisecond)
	alice := b.reference()
	defer alice.close()
	b.Await(func() error {
		if a := alice.balance(alices); a.Error != "" || a.Account.Held != 0 {
			return errors.New("the hold has not expired")
		}
		return nil
	})
	file := filepath.Join(b.t.TempDir(), "batch.csv")
	testkit.Must(b.t, os.WriteFile(file, []byte("from,to,amount,reference\n2,3,11,line"+round+"\n"), 0o600))
	b.MustRun("bulk", file, "--batch", round, "--total", "11", "--connection", b.UserDir("alice"))
	return b.book("alice", ledger.Mandate{Account: alices, Name: "bob", Limit: 5})
}

// firstFrom gives the first posting of alice's account. A client may refuse the cursor at once, or when that is asked for.
func (h handle) firstFrom(cursor string) answer {
	a := h.do(request{Op: "follow", Accounts: []string{strconv.Itoa(alices)}, Cursor: cursor})
	if a.Error != "" {
		return a
	}
	return handle{h.driver, a.ID}.next()
}

func TestMovementsComeOnceAndInOrder(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{Learners: 2})
		accounts := []uint64{21, 20, 23, 24, alices, 10, 11, 11, 13, 14, 99}
		past := b.postings(b.moveInEveryWay("past", 10), accounts...)
		alice := d.connect(b.UserDir("alice"))
		follower := alice.follow("", accounts...)
		follower.wantPostings("the past", past)
		all := b.postings(b.moveInEveryWay("live", 20), accounts...)
		follower.wantPostings("as they happen", all[len(past):])

		resumed := d.connect(b.UserDir("alice")).follow(all[4].Text, accounts...)
		resumed.wantPostings("from a cursor", all[5:])
		resumed.close()
		d.wantError("another's account", alice.follow("", alices, bobs).next(), refused, "denied")
		d.wantError("another cluster's cursor", alice.firstFrom(strings.Repeat("1", 64)+":5"), invalid, "")
		for _, index := range []string{"5.0", "1e1", "+5", "1_0", "５"} {
			d.wantError("a cursor at "+index, alice.firstFrom(b.Genesis.ID().String()+":"+index), invalid, "")
		}

		for i, learner := range b.Learners { // One of them is the follower's.
			learner.Pause()
			given := len(all)
			all = b.postings(b.book("bob", ledger.Transfer{From: bobs, To: alices, Amount: int64(i + 1)}), accounts...)
			follower.wantPostings("with a learner frozen", all[given:])
			d.must(alice.balance(alices))
			learner.Resume()
		}
	})
}

// A node proves 1,024 accounts in an update, and 1,000 movements in a page.
func TestManyAccountsAndALongBacklog(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		alice := d.connect(b.UserDir("alice"))
		if slices.Contains(d.must(alice.do(request{Op: "load", payment: rent("load-"), Count: 2100, Window: 200})).WaitsUS, -1) {
			t.Fatal("a payment has failed")
		}
		accounts := []uint64{alices}
		for number := range uint64(1100) {
			accounts = append(accounts, 1000+number)
		}
		b.book("admin", ledger.Open{Account: 1000, Count: 20, Owner: "alice"})
		b.book("admin", ledger.Open{Account: 2080, Count: 20, Owner: "alice"})
		follower := alice.follow("", accounts...)
		follower.wantPostings("a backlog", b.postings(b.book("alice", ledger.Transfer{From: alices, To: 2099, Amount: 1}), accounts...))
	})
}
