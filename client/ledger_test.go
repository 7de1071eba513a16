package client_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

var barrier = client.Freshness{Barrier: true}

// bank is a cluster with the issuing account 1, and 100 in each of alice's accounts 10 and 11 and bob's 20.
type bank struct {
	*testcluster.Cluster
	t                 *testing.T
	admin, alice, bob *client.Client
}

func startBank(t *testing.T) bank { return startBankWith(t, testcluster.Options{}) }

func startBankWith(t *testing.T, options testcluster.Options) bank {
	testcluster.Parallel(t)
	options.Clients = []string{"alice", "bob"}
	c := testcluster.Start(t, options)
	b := bank{c, t, c.Client("admin"), c.Client("alice"), c.Client("bob")}
	b.book(b.admin, ledger.Open{Account: 1, Issuing: true}, "")
	b.book(b.admin, ledger.Open{Account: 10, Count: 2, Owner: "alice", Amount: 100, From: 1}, "")
	b.book(b.admin, ledger.Open{Account: 20, Owner: "bob", Amount: 100, From: 1}, "")
	return b
}

func (b bank) book(by *client.Client, command ledger.Command, memo string) uint64 {
	b.t.Helper()
	booking, err := by.Book(b.Context(), command, memo)
	if err != nil || booking.Outcome.Code != ledger.OK {
		b.t.Fatalf("%s: %v, %v", ledger.Describe(command), booking.Outcome.Code, err)
	}
	return booking.Index
}

// statement reads a statement, and checks that its file proves the same.
func (b bank) statement(r *client.Reader, query client.StatementQuery, fresh client.Freshness) (client.StatementSummary, []string, error) {
	var file bytes.Buffer
	var read, checked []string
	note := func(lines *[]string) func(client.Movement) error {
		return func(m client.Movement) error {
			*lines = append(*lines, fmt.Sprint(m.Index, m.Step.Change, m.Balance, m.Held, m.Time, len(m.Entry.Attachment)))
			return nil
		}
	}
	query.Proof, query.Patience = &file, testcluster.Patience
	summary, err := r.Statement(b.Context(), query, fresh, note(&read))
	if err != nil {
		return summary, nil, err
	}
	if again, err := client.CheckStatement(b.Genesis, &file, note(&checked)); err != nil || again != summary || !slices.Equal(read, checked) {
		b.t.Errorf("the statement %+v has a file that proves %+v: %v", summary, again, err)
	}
	return summary, read, nil
}

func TestConsecutiveStatementsNeitherRepeatNorSkip(t *testing.T) {
	b := startBank(t)
	const payments = 2600
	done := make(chan error, payments)
	for i := range payments {
		memo := ""
		if i%400 < 3 {
			memo = strings.Repeat("m", 900_000) // so that pages are cut short
		}
		command := client.LedgerCommand(ledger.Transfer{From: 1, To: uint64(10 + i%8/7), Amount: 1}, memo)
		go func() {
			_, err := b.admin.Submit(b.Context(), command)
			done <- err
		}()
	}
	for range payments {
		if err := <-done; err != nil {
			t.Fatal(err)
		}
	}
	whole, lines, err := b.statement(b.alice.Reader, client.StatementQuery{Account: 10}, barrier)
	if want := payments / 8 * 7; err != nil || !whole.Proved || whole.Closing != int64(100+want) || len(lines) != 1+want {
		t.Fatalf("%+v: %v", whole, err)
	}
	var parts []string
	var before client.StatementSummary
	for _, until := range []uint64{0, 3, whole.Until / 7, whole.Until/7 + 1, whole.Until / 7 * 6, whole.Until, whole.Until} {
		part, lines, err := b.statement(b.alice.Reader, client.StatementQuery{Account: 10, Since: client.Point{Index: before.Until}, Until: &client.Point{Index: until}}, client.Freshness{})
		if err != nil || part.Opening != before.Closing {
			t.Fatalf("%+v follows %+v: %v", part, before, err)
		}
		before, parts = part, append(parts, lines...)
	}
	if !slices.Equal(parts, lines) {
		t.Errorf("the parts have %d lines, and the whole %d", len(parts), len(lines))
	}
}

func TestBalancesAsOfATimeAndAStreamOfMovements(t *testing.T) {
	b := startBank(t)
	ctx := b.Context()
	b.book(b.alice, ledger.Mandate{Account: 10, Name: "bob", Limit: 50}, "")
	b.book(b.alice, ledger.Mandate{Account: 11, Name: "bob", Limit: 50}, "")
	cycle := b.book(b.bob, ledger.Legs{{From: 10, To: 20, Amount: 7}, {From: 11, To: 20, Amount: 2}, {From: 20, To: 1, Amount: 99}}, "secret")
	b.book(b.alice, ledger.Referenced{Reference: ledger.Reference{Text: "held"}, Command: ledger.Hold{From: 10, To: 20, Amount: 30, Timeout: time.Second}}, "")

	var got []string
	var expiry client.Movement
	for posting, err := range b.alice.Movements(ctx, []uint64{10, 11, 12}, cycle) {
		if err != nil {
			t.Fatal(err)
		}
		expiry = posting.Movements[10]
		got = append(got, fmt.Sprint(len(posting.Movements), expiry.Hidden, expiry.Step.Change, expiry.Balance, expiry.Held, len(expiry.Entry.Command) > 0))
		if len(got) == 3 {
			break
		}
	}
	if want := []string{"2 true -7 93 0 false", "1 false 0 93 30 true", "1 true 0 93 0 false"}; !slices.Equal(got, want) {
		t.Errorf("the stream gave %q, want %q", got, want)
	}
	for at, held := range map[time.Time]int64{expiry.Time: 30, expiry.Time.Add(time.Microsecond): 0} {
		if past, err := b.alice.BalanceAt(ctx, 10, client.Point{Time: at}); err != nil || past.Balance != 93 || past.Held != held {
			t.Errorf("at %v: %+v, %v", at, past, err)
		}
	}
	if past, err := b.alice.BalanceAt(ctx, 10, client.Point{Index: cycle}); err != nil || past.Balance != 100 {
		t.Errorf("before the cycle: %+v, %v", past, err)
	}
	if page := logtest.Must(b.bob.History(ctx, client.HistoryQuery{Account: 20, Start: &cycle, Limit: 1}, barrier)); page.Movements[0].Hidden {
		t.Error("the legs are hidden from their own submitter")
	}
	if _, _, err := b.statement(b.bob.Reader, client.StatementQuery{Account: 10}, barrier); !errors.Is(err, client.ErrDenied) {
		t.Errorf("bob reads alice's statement: %v", err)
	}
}

func TestANewAccountIsProvedBeforeTheNextStateHash(t *testing.T) {
	b := startBank(t)
	for number := uint64(30); ; number++ {
		before, err := b.admin.ProvedBalance(b.Context(), number, barrier)
		if !errors.Is(err, client.ErrNotFound) || !before.AllProved() {
			t.Fatalf("an absence: %+v, %v", before, err)
		}
		opened := b.book(b.admin, ledger.Open{Account: number, Amount: 5, From: 1}, "")
		now := logtest.Must(b.admin.Balance(b.Context(), number, client.Freshness{MinIndex: opened + 1}))
		if now.Balance != 5 || !now.AllProved() || now.Proved.Index <= opened {
			t.Fatalf("account %d, opened at %d: %+v, proved %+v", number, opened, now, now.Proved)
		}
		if _, err := b.admin.ProveResult(b.Context(), opened); errors.Is(err, client.ErrUnproved) {
			break // That is the case to be seen.
		}
	}
}

func TestEveryLieAboutTheLedgerIsRefused(t *testing.T) {
	b := startBank(t)
	reference := ledger.Reference{Text: "R", Date: time.Now()}
	first := b.book(b.alice, ledger.Referenced{Reference: reference, Command: ledger.Transfer{From: 10, To: 20, Amount: 5}}, "memo")
	l, r := startLiar(t, b.Cluster, b.admin.Trust())
	l.aim(-1)
	var stale *tallyv1.GetBalanceResponse
	var staleHistory *tallyv1.GetHistoryResponse
	others := map[uint64][]*tallyv1.RowProof{}
	l.lie(func(m proto.Message) {
		if balance, ok := m.(*tallyv1.GetBalanceResponse); ok {
			stale = balance
		} else if history, ok := m.(*tallyv1.GetHistoryResponse); ok {
			staleHistory = history
		}
	})
	logtest.Must(r.ProvedBalance(b.Context(), 10, barrier))
	logtest.Must(r.History(b.Context(), client.HistoryQuery{Account: 10}, barrier))
	debit := b.book(b.alice, ledger.Transfer{From: 10, To: 20, Amount: 6}, "")
	settled := logtest.Must(b.Client("admin", b.Voters[0]).ProvedBalance(b.Context(), 10, barrier))
	fresh := client.Freshness{MinIndex: settled.Verified.Index}
	for _, number := range []uint64{1, 15} {
		l.lie(func(m proto.Message) { others[number] = m.(*tallyv1.GetBalanceResponse).GetRows() })
		_, _ = r.ProvedBalance(b.Context(), number, fresh)
	}

	statement := func(query client.StatementQuery) func() (any, error) {
		return func() (any, error) {
			summary, lines, err := b.statement(r, query, fresh)
			return fmt.Sprint(summary, lines), err
		}
	}
	reads := map[string]func() (any, error){
		"balance": func() (any, error) {
			got, err := r.Balance(b.Context(), 10, fresh)
			return fmt.Sprint(got.Balance, got.Owner, got.Proved), err
		},
		"proved balance": func() (any, error) { return r.ProvedBalance(b.Context(), 10, fresh) },
		"history": func() (any, error) {
			page, err := r.History(b.Context(), client.HistoryQuery{Account: 10, Memos: true}, fresh)
			return page.Movements, err
		},
		"statement":  statement(client.StatementQuery{Account: 10}),
		"part":       statement(client.StatementQuery{Account: 10, Since: client.Point{Index: first}, Until: &client.Point{Index: first + 1}}),
		"by time":    statement(client.StatementQuery{Account: 10, Since: client.Point{Time: settled.Proved.Time}}),
		"balance at": func() (any, error) { return r.BalanceAt(b.Context(), 10, client.Point{Index: debit + 1}) },
		"reference": func() (any, error) {
			found, err := r.FindReference(b.Context(), "alice", reference, fresh)
			return found.Record, err
		},
		"absence": func() (any, error) {
			got, err := r.ProvedBalance(b.Context(), 15, fresh)
			if errors.Is(err, client.ErrNotFound) {
				return got, nil
			}
			return got, err
		},
		"stream": func() (any, error) {
			for posting, err := range r.Movements(b.Context(), []uint64{10}, debit) {
				return fmt.Sprint(posting.Index, posting.Movements[10].Step.Change, posting.Movements[10].Balance), err
			}
			return nil, errors.New("the stream has ended")
		},
	}
	type lie struct {
		account func(account **tallyv1.Account, rows *[]*tallyv1.RowProof)
		page    func(*tallyv1.GetHistoryResponse)
	}
	lies := map[string]lie{
		"nine million": {account: func(a **tallyv1.Account, _ *[]*tallyv1.RowProof) {
			*a = &tallyv1.Account{Number: (*a).GetNumber(), Owner: "alice", Balance: 9_000_000, Last: (*a).GetLast()}
		}},
		"not open":             {account: func(a **tallyv1.Account, _ *[]*tallyv1.RowProof) { *a = nil }},
		"not open, with a gap": {account: func(a **tallyv1.Account, rows *[]*tallyv1.RowProof) { *a, *rows = nil, others[15] }},
		"another's row":        {account: func(_ **tallyv1.Account, rows *[]*tallyv1.RowProof) { *rows = others[1] }},
		"no rows":              {account: func(_ **tallyv1.Account, rows *[]*tallyv1.RowProof) { *rows = nil }},
		"before the debit":     {account: func(a **tallyv1.Account, _ *[]*tallyv1.RowProof) { *a = stale.GetAccount() }},
		"its row before":       {account: func(a **tallyv1.Account, rows *[]*tallyv1.RowProof) { *a, *rows = stale.GetAccount(), stale.GetRows() }},
		"an earlier page": {page: func(p *tallyv1.GetHistoryResponse) {
			p.Entries, p.Movements = staleHistory.Entries, staleHistory.Movements
		}},
		"a line left out": {page: func(p *tallyv1.GetHistoryResponse) { p.Entries, p.Movements = p.Entries[1:], p.Movements[1:] }},
	}
	for name, read := range reads {
		l.lie(nil)
		truth, refused := logtest.Must(read()), 0
		judge := func(what string) {
			if got, err := read(); errors.Is(err, client.ErrUnverified) || errors.Is(err, client.ErrInvalid) {
				refused++
			} else if err != nil || !reflect.DeepEqual(got, truth) {
				t.Errorf("%s with the lie %q: %.300s, %v", name, what, fmt.Sprint(got), err)
			}
		}
		for what, lie := range lies {
			l.lie(func(m proto.Message) {
				page, isPage := m.(*tallyv1.GetHistoryResponse)
				switch balance, isBalance := m.(*tallyv1.GetBalanceResponse); {
				case isBalance && lie.account != nil:
					lie.account(&balance.Account, &balance.Rows)
				case isPage && lie.account != nil:
					lie.account(&page.Account, &page.Rows)
				case isPage:
					lie.page(page)
				}
			})
			judge(what)
		}
		l.lie(nil)
		for target := 0; ; target++ {
			l.aim(target)
			judge(fmt.Sprint("field ", target))
			if l.aim(-1) == "" {
				break
			}
		}
		if refused == 0 {
			t.Errorf("%s: nothing was refused", name)
		}
	}

	// A whole answer from before the debit is consistent in itself, but not as fresh as was asked.
	l.lie(func(m proto.Message) {
		if balance, ok := m.(*tallyv1.GetBalanceResponse); ok {
			balance.Account, balance.State, balance.Attestation, balance.Rows = stale.GetAccount(), stale.GetState(), nil, stale.GetRows()
		}
	})
	if got, err := r.ProvedBalance(b.Context(), 10, barrier); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("a hidden debit: %+v, %v", got, err)
	}
	if got, err := r.Balance(b.Context(), 10, fresh); !errors.Is(err, client.ErrUnverified) {
		t.Errorf("a hidden debit passes for proved: %+v, %v", got, err)
	}
}
