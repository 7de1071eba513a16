package api_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAPayeeReadsOfAnEntryOnlyWhatItsHistoryShows(t *testing.T) {
	t.Parallel()
	const alices, bobs, carols = 2, 3, 4
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice", "bob", "carol"}})
	admin, alice, carol := c.Client("admin"), c.Client("alice"), c.Client("carol")
	var readable []uint64
	book := func(by *client.Client, command ledger.Command, want ledger.Code) uint64 {
		t.Helper()
		booking, err := by.Book(c.Context(), command, "a memo")
		if err != nil || booking.Outcome.Code != want {
			t.Fatalf("%s: %v, %v", ledger.Describe(command), booking.Outcome.Code, err)
		}
		return booking.Index
	}
	shown := func(by *client.Client, command ledger.Command) {
		readable = append(readable, book(by, command, ledger.OK))
	}
	secret := func(by *client.Client, command ledger.Command) { book(by, command, ledger.OK) }
	named := func(text string, c ledger.Command) ledger.Command {
		return ledger.Referenced{Reference: ledger.Reference{Text: text}, Command: c}
	}
	toBob, toCarol := ledger.Transfer{From: alices, To: bobs, Amount: 1}, ledger.Transfer{From: alices, To: carols, Amount: 2}
	secret(admin, ledger.Open{Account: 1, Issuing: true})
	secret(admin, ledger.Open{Account: alices, Owner: "alice", Amount: 500, From: 1})
	shown(admin, ledger.Open{Account: bobs, Owner: "bob"})
	secret(carol, ledger.Open{Account: carols})
	shown(alice, toBob)
	secret(alice, toCarol)
	book(alice, ledger.Transfer{From: alices, To: bobs, Amount: 9999}, ledger.Overdraft)
	secret(alice, ledger.Legs{toBob, toCarol})
	secret(alice, named("legs", ledger.Legs{toBob, toCarol}))

	pay := func(to uint64, amount int64) ledger.Transfer {
		return ledger.Transfer{From: alices, To: to, Amount: amount}
	}
	lines := []ledger.Command{named("first", pay(bobs, 11)), named("second", pay(carols, 12)), named("line", ledger.Legs{pay(bobs, 13), pay(carols, 14)})}
	secret(alice, ledger.BeginRun{Batch: "wages", Run: 7, Lines: 3, File: ledger.Digest{1}})
	for i, judge := range []func(*client.Client, ledger.Command){shown, secret, secret} {
		judge(alice, ledger.RunLine{Run: 7, Turn: uint32(i + 1), Command: lines[i]})
	}

	secret(alice, ledger.Mandate{Account: alices, Name: "carol", Limit: 50})
	shown(carol, toBob) // Whoever sends a payment is a party to it.
	secret(carol, ledger.Legs{toBob, toCarol})
	secret(alice, named("carol's", ledger.Hold{From: alices, To: carols, Amount: 3, Timeout: time.Millisecond}))
	shown(alice, named("bob's", ledger.Hold{From: alices, To: bobs, Amount: 3, Timeout: time.Millisecond}))
	c.Await(func() error {
		if logtest.Must(alice.Balance(c.Context(), alices, client.Freshness{Barrier: true})).Held != 0 {
			return errors.New("the holds have not expired")
		}
		return nil
	})
	end := logtest.Must(c.Client("admin", c.Voters[0]).ProvedBalance(c.Context(), bobs, client.Freshness{Barrier: true})).Proved.Index

	_, bob := c.Party("bob")
	web := bob.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	rpc, fresh := connect.NewClient(connecthttp.NewTransport(web, "https://"+c.Voters[0].Address)), &tallyv1.Freshness{MinIndex: end}
	log := tallyv1connect.NewLogServiceClient(rpc)
	history := logtest.Must(tallyv1connect.NewLedgerServiceClient(rpc).GetHistory(c.Context(), &tallyv1.GetHistoryRequest{Account: new(uint64(bobs)), Attachments: true, Freshness: fresh}))
	for index := range end {
		id := logtest.Must(admin.Entry(c.Context(), index, client.Freshness{MinIndex: end})).Entry.ID.String()
		byIndex, indexErr := log.GetEntry(c.Context(), &tallyv1.GetEntryRequest{Index: index, Attachment: true, Freshness: fresh})
		proved, provedErr := log.ProveResult(c.Context(), &tallyv1.ProveResultRequest{Index: index, Attachment: true, Freshness: fresh})
		byID, idErr := log.Lookup(c.Context(), &tallyv1.LookupRequest{Id: id, Attachment: true, Freshness: fresh})
		if !slices.Contains(readable, index) {
			if !denied(indexErr) || !denied(provedErr) || byID.GetEntry() != nil {
				t.Errorf("bob reads entry %d: %v, %v, %v", index, byIndex, proved, byID)
			}
			continue
		}
		at := slices.IndexFunc(history.GetEntries(), func(e *tallyv1.Entry) bool { return e.GetIndex() == index })
		if err := errors.Join(indexErr, provedErr, idErr); err != nil || at < 0 {
			t.Fatalf("entry %d is at %d in bob's history: %v", index, at, err)
		}
		for _, got := range []*tallyv1.Entry{byIndex.GetEntry(), proved.GetEntry(), byID.GetEntry()} {
			if want := history.GetEntries()[at]; !proto.Equal(withoutPaths(got), withoutPaths(want)) {
				t.Errorf("bob reads %v, and his history shows %v", got, want)
			}
		}
	}
}

func withoutPaths(e *tallyv1.Entry) *tallyv1.Entry {
	e.Proof, e.ResultProof = nil, nil
	return e
}
