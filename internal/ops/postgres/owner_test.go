//go:build linux

package postgres_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tally/client"
	"tally/internal/base/child"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// trade sends every kind of command among accounts that it keeps opening. Some are refused.
type trade struct {
	office
	random   *rand.Rand
	accounts map[string][]uint64 // by owner
	steps    uint64
}

const mint = math.MaxUint64

func (o office) startTrade(seed uint64) *trade {
	o.book(o.admin, ledger.Open{Account: mint, Issuing: true, Asset: "EUR"}, "")
	// A copy of so many accounts takes several updates, between which others are opened.
	o.book(o.admin, ledger.Open{Account: 0, Count: 2100, Owner: "alice", Asset: "EUR", Amount: 100, From: mint}, "")
	o.book(o.admin, ledger.Open{Account: 1 << 63, Owner: "bob", Asset: "EUR", Amount: 1 << 62, From: mint}, "")
	return &trade{office: o, random: rand.New(rand.NewPCG(seed, 0)), accounts: map[string][]uint64{"alice": {0, 1500, 2099}, "bob": {1 << 63}}}
}

func (d *trade) pick(owner *client.Client) uint64 {
	return d.accounts[owner.Name()][d.random.IntN(len(d.accounts[owner.Name()]))]
}

func (d *trade) send(by *client.Client, c ledger.Command) {
	memos := []string{"", "plain", "\x00\xff", "=1+1,\"\r\n\\.\n"}
	logtest.Must(by.Submit(d.Context(), client.LedgerCommand(c, memos[d.random.IntN(len(memos))])))
}

func (d *trade) step() {
	d.steps++
	payer, payee := d.alice, d.bob
	if d.random.IntN(2) == 0 {
		payer, payee = payee, payer
	}
	from, to, amount, reference, fresh := d.pick(payer), d.pick(payee), 2+d.random.Int64N(60), fmt.Sprint("r", d.steps), 10_000+3*d.steps
	pay, hold := ledger.Transfer{From: from, To: to, Amount: amount}, ledger.Hold{From: from, To: to, Amount: amount, Timeout: time.Hour}
	switch d.steps % 9 {
	case 0:
		d.send(payer, ledger.Open{Account: fresh, Asset: "EUR", Amount: amount, From: from})
		d.send(d.admin, ledger.Open{Account: fresh + 1, Count: 2, Owner: payer.Name(), Asset: "EUR", Amount: 100, From: mint})
		d.accounts[payer.Name()] = append(d.accounts[payer.Name()], fresh+1, fresh+2)
	case 1:
		d.send(payer, named(reference, hold))
		d.send(payer, ledger.Post{Hold: ledger.HoldID{Reference: reference}, Amount: amount - 1})
	case 2:
		d.send(payer, named(reference, hold))
		d.send(payee, ledger.Void{Hold: ledger.HoldID{Reference: reference, Placer: payer.Name()}})
	case 3:
		hold.Timeout = time.Millisecond
		d.send(payer, named(reference, hold))
	case 4:
		d.send(payee, ledger.Mandate{Account: to, Name: payer.Name(), Limit: 50})
		d.send(payer, ledger.Legs{pay, pay, {From: to, To: d.pick(payer), Amount: 1}, {From: from, To: mint, Amount: 1}})
	case 5:
		d.send(payer, named(reference, pay))
		d.send(payer, named(reference, pay))
		d.send(payee, ledger.Return{Payment: ledger.Payment{Submitter: payer.Name(), Reference: ledger.Reference{Text: reference}, From: from, To: to, Amount: amount}, Amount: 1})
	case 6:
		d.send(d.admin, ledger.Limit{Account: from, Credit: amount})
		d.send(d.admin, ledger.Freeze{Account: to, Frozen: d.random.IntN(4) == 0})
	case 7:
		d.send(payer, ledger.Open{Account: fresh, Asset: "USD"})
		d.send(d.admin, ledger.Close{Account: fresh})
	default:
		d.send(payer, pay)
	}
}

// awaitExpiries waits for the holds that were left to expire.
func (d *trade) awaitExpiries() {
	d.Await(func() error {
		all, err := d.admin.Totals(d.Context(), client.AccountsQuery{Asset: new("EUR")}, client.Freshness{Barrier: true})
		if err == nil && all.Totals[0].Held.Sign() != 0 {
			err = fmt.Errorf("%v is held", all.Totals[0].Held)
		}
		return err
	})
}

// wantAlicesPart holds a schema of alice's against the auditor's, of which she sees bob's legs only as sums.
func (o office) wantAlicesPart(schema string) {
	o.t.Helper()
	o.wantWhole(schema, o.alice)
	const hers = ` FROM %[1]s.postings p JOIN %[1]s.entries e USING (entry, time) JOIN tally.accounts a USING (account, asset) WHERE owner = 'alice' `
	for _, query := range []string{
		`SELECT entry, time, account, sum(p.amount), balance, held` + hers + `GROUP BY 1, 2, 3, 5, 6`,
		`SELECT p::text, e::text` + hers + `AND kind NOT IN ('hidden', 'facts') AND (kind, submitter, '%[1]s') <> ('legs', 'bob', 'tally')`,
	} {
		o.want(fmt.Sprintf(`(%s EXCEPT %s) UNION ALL (%[2]s EXCEPT %[1]s) LIMIT 5`, fmt.Sprintf(query, "tally"), fmt.Sprintf(query, schema)), "[]")
	}
	o.want(`SELECT entry FROM `+schema+`.entries EXCEPT SELECT entry FROM tally.postings JOIN tally.accounts USING (account) WHERE owner = 'alice'`, "[]")
}

func TestAnOwnersExportIsItsPartOfTheAuditorsWhileAccountsAreOpened(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	d := o.startTrade(1)
	for range 3 {
		log := filepath.Join(o.Dir, "export.log")
		export := logtest.Must(child.Start(log, o.export("alice", "--schema", "live")...))
		t.Cleanup(func() { _ = export.Stop() })
		for range 2 { // It catches up, and then follows.
			query := fmt.Sprint(`SELECT next_entry > `, logtest.Must(o.admin.Barrier(o.Context())).MinIndex, ` FROM live.export_position`)
			o.Await(func() error {
				for range 9 {
					d.step()
				}
				if got := o.ask(query); got != "[[t]]" {
					return fmt.Errorf("%s gives %s; the export says %s", query, got, child.LogTail(log, 3))
				}
				return nil
			})
		}
		export.Signal(syscall.SIGKILL)
		testkit.WantMessage(t, export.Wait(), "killed")
		o.Await(func() error {
			if locks := o.ask(`SELECT pid FROM pg_locks WHERE locktype = 'advisory'`); locks != "[]" {
				return fmt.Errorf("%s has the lock", locks)
			}
			return nil
		})
	}
	d.awaitExpiries()
	o.MustRun(o.export("admin", "--until", "now")...)
	o.wantWhole("tally", o.admin)
	for _, schema := range []string{"live", "late"} {
		o.MustRun(o.export("alice", "--until", "now", "--schema", schema)...)
		o.wantAlicesPart(schema)
	}
}
