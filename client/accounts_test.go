package client_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/proofpb"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func (b bank) list(r *client.Reader, query client.AccountsQuery, fresh client.Freshness) (numbers []uint64, next *uint64, _ error) {
	for page, err := range r.Accounts(b.Context(), query, fresh) {
		if err != nil {
			return numbers, nil, err
		}
		for _, a := range page.Accounts {
			numbers = append(numbers, a.Number)
		}
		next = page.Next
	}
	return numbers, next, nil
}

func TestAccountsAreListedByPagesToThoseWhoMayReadThem(t *testing.T) {
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 5, Count: 2, Owner: "alice", Asset: "EUR", Issuing: true}, "")
	b.book(b.admin, ledger.Open{Account: math.MaxUint64 - 1, Count: 2, Owner: "bob", Asset: "EUR"}, "")
	for i := range uint64(2) { // Together they pass 64 bits.
		b.book(b.alice, ledger.Transfer{From: 5 + i, To: math.MaxUint64 - i, Amount: 1 << 62}, "")
	}
	fresh := logtest.Must(b.admin.Barrier(b.Context()))
	for _, c := range []struct {
		by    *client.Client
		query client.AccountsQuery
		want  []uint64
	}{
		{b.admin, client.AccountsQuery{Limit: 3}, []uint64{1, 10, 11, 20, 5, 6, math.MaxUint64 - 1, math.MaxUint64}},
		{b.admin, client.AccountsQuery{Limit: 2, Asset: new("")}, []uint64{1, 10, 11, 20}},
		{b.admin, client.AccountsQuery{Limit: 1, Owner: "alice", Asset: new("EUR")}, []uint64{5, 6}},
		{b.admin, client.AccountsQuery{Owner: "nobody"}, nil},
		{b.admin, client.AccountsQuery{Start: math.MaxUint64}, nil},
		{b.alice, client.AccountsQuery{Limit: 1}, []uint64{10, 11, 5, 6}},
		{b.alice, client.AccountsQuery{Start: 1 << 32}, nil},
	} {
		var got []uint64
		for next := &c.query.Start; next != nil; {
			c.query.Start = *next
			page, after, err := b.list(c.by.Reader, c.query, fresh)
			if got, next = append(got, page...), after; err != nil || next != nil && len(page) != c.query.Limit {
				t.Fatalf("%+v gives %v, %v", c.query, page, err)
			}
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%+v gives %v", c.query, got)
		}
	}
	_, _, err := b.list(b.alice.Reader, client.AccountsQuery{Owner: "bob"}, fresh)
	testkit.WantError(t, err, client.ErrDenied)
	totals := logtest.Must(b.admin.Totals(b.Context(), client.AccountsQuery{}, barrier)).Totals
	if got := fmt.Sprint(totals); got != "[{ 4 300 300 0} {EUR 4 9223372036854775808 9223372036854775808 0}]" {
		t.Errorf("the totals are %s", got)
	}
}

func TestALongListIsOfOneIndexWhileTheLedgerMoves(t *testing.T) {
	b := startBank(t)
	const count = 2*proofpb.MaxListed + 7
	b.book(b.admin, ledger.Open{Account: 100, Count: count, Owner: "alice", Amount: 1, From: 1}, "")
	for r, want := range map[*client.Client][2]int64{b.admin: {count + 4, 0}, b.alice: {count + 2, count + 200}} {
		var got [2]int64
		for page, err := range r.Accounts(b.Context(), client.AccountsQuery{}, barrier) {
			testkit.Must(t, err)
			for _, a := range page.Accounts {
				got = [2]int64{got[0] + 1, got[1] + a.Balance}
			}
			if page.Next != nil {
				b.book(b.alice, ledger.Transfer{From: 10, To: 100 + count - 1, Amount: 1}, "")
				logtest.Must(r.ProvedBalance(b.Context(), 10, barrier))
			}
		}
		if got != want {
			t.Errorf("the count and the sum are %v, want %v", got, want)
		}
	}
}

func TestAListIsNeverOlderThanAnEarlierAnswerOfItsNode(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		b := startBank(t)
		r := readerAt(t, b.Cluster, "alice", b.Voters[0].Address)
		_, alice := b.Party("alice")
		web := alice.Transport(nil).HTTPClient()
		defer web.CloseIdleConnections()
		raw := tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+b.Voters[0].Address)))
		logtest.Must(r.ProvedBalance(b.Context(), 10, barrier))
		for range 3 {
			paid := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 1}, "")
			shown := logtest.Must(r.Balance(b.Context(), 10, client.Freshness{MinIndex: paid + 1}))
			if page := logtest.Must(raw.ListAccounts(b.Context(), &tallyv1.ListAccountsRequest{Prove: true})); page.GetVerified().GetIndex() < shown.Verified.Index {
				t.Errorf("after a balance at %d, a proved page states %d", shown.Verified.Index, page.GetVerified().GetIndex())
			}
			for page, err := range r.Accounts(b.Context(), client.AccountsQuery{}, client.Freshness{}) {
				if testkit.Must(t, err); page.Verified.Index < shown.Verified.Index || page.Accounts[0] != shown.Account {
					t.Errorf("after %+v at %d, the list has %+v at %d", shown.Account, shown.Verified.Index, page.Accounts[0], page.Verified.Index)
				}
			}
		}
	})
}

func TestTotalsNameANodeOnWhoseWordAnEarlierPageRests(t *testing.T) {
	b := startBank(t)
	b.book(b.admin, ledger.Open{Account: 100, Count: proofpb.MaxListed, Owner: "alice"}, "")
	fresh := logtest.Must(b.admin.Barrier(b.Context()))
	// No voter can be dialled until the first page has been taken on the learner's word.
	l, settings := new(liar).serve(t, b.Cluster, "learner"), b.ClientConfig("alice")
	var words atomic.Int32
	settings.Nodes, settings.Unconfirmed = []string{l.address}, func(string) { words.Add(1) }
	settings.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if address != l.address && words.Load() < 2 { // A long list reads its first page twice.
			return nil, errors.New("no route")
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	r := logtest.Must(client.NewReader(settings))
	defer r.Close()
	if got, err := r.Totals(b.Context(), client.AccountsQuery{}, fresh); err != nil || got.Verified.Unconfirmed != l.address {
		t.Errorf("after %d pages on a node's word, the totals are of %+v: %v", words.Load(), got.Verified, err)
	}
}

// The liar answers another request, so all its proofs are sound.
func TestALearnerCannotDropOrAddAnAccount(t *testing.T) {
	b := startBank(t)
	fresh := logtest.Must(b.admin.Barrier(b.Context()))
	var instead atomic.Pointer[tallyv1.ListAccountsRequest]
	l := new(liar)
	l.heed = func(_ protoreflect.Message, response proto.Message) error {
		page, lists := response.(*tallyv1.ListAccountsResponse)
		if !lists {
			return nil
		}
		other, err := tallyv1connect.NewLedgerServiceClient(l.upstream).ListAccounts(b.Context(), instead.Load())
		page.Certificate, page.Verified, page.State, page.Tables = other.GetCertificate(), other.GetVerified(), other.GetState(), other.GetTables()
		return err
	}
	l.serve(t, b.Cluster, "liar")
	for _, lie := range []*tallyv1.ListAccountsRequest{
		{Limit: 3}, {Start: 1}, {Start: 4}, {Numbers: []uint64{1, 10, 20}}, {Owner: "bob"}, {Owner: "alice", Limit: 1}, {Owner: "alice", Start: 2},
	} {
		lie.Prove, lie.Freshness = true, &tallyv1.Freshness{MinIndex: fresh.MinIndex}
		instead.Store(lie)
		for user, want := range map[string][]uint64{"admin": {1, 10, 11, 20}, "alice": {10, 11}} {
			if got, _, err := b.list(readerAt(t, b.Cluster, user, l.address), client.AccountsQuery{}, fresh); got != nil || !errors.Is(err, client.ErrUnverified) {
				t.Errorf("with %v, %s is told %v, %v", lie, user, got, err)
			}
			if got, _, err := b.list(readerAt(t, b.Cluster, user, l.address, b.Voters[1].Address), client.AccountsQuery{}, fresh); !slices.Equal(got, want) {
				t.Errorf("with %v and an honest node, %s is told %v, %v", lie, user, got, err)
			}
		}
	}
}
