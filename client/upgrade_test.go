//go:build slow

package client_test

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
	"tally/ledger"
)

func TestReadsAreBelievedThroughARollingUpgrade(t *testing.T) {
	t.Parallel()
	old := testprogram.Release(t, testprogram.Release5)
	c := testcluster.New(t, testcluster.Options{Learners: 1, NoNotaries: true, Unattended: true})
	learner, args := c.Learners[0], []string{"init", c.Dir}
	nodes := map[*testcluster.Node]string{learner: "learner", c.Voters[0]: "voter", c.Voters[1]: "voter", c.Voters[2]: "voter"}
	for _, n := range append(c.Voters[:3:3], learner) {
		args = append(args, "--"+nodes[n], n.Name+"="+n.Address)
	}
	testkit.Must(t, errors.Join(os.RemoveAll(c.Dir), exec.CommandContext(t.Context(), old, args...).Run()))
	c.Reload()
	running := map[*testcluster.Node]*exec.Cmd{}
	for n, role := range nodes {
		running[n] = exec.CommandContext(t.Context(), old, role, "--config", n.Dir, "--mark-dir", n.MarkDir)
		testkit.Must(t, running[n].Start())
	}
	runOld := func(args ...string) error {
		out, err := exec.CommandContext(t.Context(), old, append(args, "--connection", c.UserDir("admin"))...).CombinedOutput()
		if err != nil {
			return errors.New(string(out))
		}
		return nil
	}
	c.Await(func() error { return runOld("resume", "--never-restored", "--old-host-off", "--no-witnesses") })
	c.Await(func() error { return runOld("status", "--wait") })

	b := bank{Cluster: c, t: t, admin: c.Client("admin", learner)}
	order := ledger.Reference{Text: "ORDER", Date: time.Now()}
	b.book(b.admin, ledger.Open{Account: 1, Issuing: true}, "")
	b.book(b.admin, ledger.Open{Account: 10}, "")
	b.book(b.admin, ledger.Mandate{Account: 10, Name: "bob", Limit: 7}, "")
	b.book(b.admin, ledger.Referenced{Reference: order, Command: ledger.Hold{From: 1, To: 10, Amount: 3, Timeout: time.Hour}}, "")
	load := c.StartLoad() // so that no two voters are at one index by chance

	var paid int64
	readAll := func(when string) {
		t.Helper()
		ctx, payment := c.Context(), rent(when, time.Now())
		booked := logtest.Must(b.admin.Book(ctx, payment, ""))
		paid += 5
		fresh := booked.Fresh()
		check := func(what string, right bool, at client.Verified, err error) {
			t.Helper()
			if !right || at.Index < fresh.MinIndex || at.Unconfirmed != "" {
				t.Errorf("%s, %s at %+v: %v", when, what, at, err)
			}
		}
		found, err := b.admin.Lookup(ctx, booked.ID, fresh)
		check("the id", found.Index == booked.Index && found.Confirmed, found.Verified, err)
		found, err = b.admin.FindReference(ctx, "", payment.Reference, fresh)
		check("the reference", found.Index == booked.Index && found.Confirmed, found.Verified, err)
		found, err = b.admin.Lookup(ctx, client.NewID(), fresh)
		check("an id that is absent", errors.Is(err, client.ErrNotFound), found.Verified, err)
		hold, at, err := b.admin.Hold(ctx, ledger.HoldID{Reference: order.Text}, fresh)
		check("the hold", hold.Amount == 3, at, err)
		mandate, at, err := b.admin.Mandate(ctx, 10, "bob", fresh)
		check("the mandate", mandate.Left == 7, at, err)
		page, err := b.admin.History(ctx, client.HistoryQuery{Account: 10}, fresh)
		check("the history", err == nil && page.Movements[0].Index == booked.Index && page.Movements[0].Proved, page.Verified, err)
		balance, err := b.admin.Balance(ctx, 10, barrier)
		check("the balance", balance.Balance == paid && balance.AllProved(), balance.Verified, err)

		// With no freshness, a payment that no proof has passed is left out of both.
		b.book(b.admin, payment.Command, "")
		paid += 5
		page, err = b.admin.History(ctx, client.HistoryQuery{Account: 10}, client.Freshness{})
		check("the newest history", err == nil && page.Movements[0].Proved && page.Movements[0].Balance == page.Account.Balance, page.Verified, err)

		for _, read := range [][]string{{"balance", "10"}, {"balance", "10", "--stale"}, {"history", "10"}, {"statement", "10"}, {"find", "mandate", "10", "bob"}, {"lookup", booked.ID.String()}} {
			if err := runOld(read...); err != nil {
				t.Errorf("%s, the previous release's %v: %v", when, read, err)
			}
		}
	}
	readAll("before the upgrade")
	for _, n := range []*testcluster.Node{c.Voters[0], learner, c.Voters[1], c.Voters[2]} {
		testkit.Must(t, running[n].Process.Kill())
		_ = running[n].Wait() // It was killed.
		n.Start()
		n.AwaitReady()
		readAll("with " + n.Name + " upgraded")
	}
	c.MustRun("upgrade", "finish")
	readAll("under the new rules")
	load.Finish()
}
