package successor_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAPostOfAVoidHoldPaysNoOtherHold(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{})
	d.submit(client.LedgerCommand(ledger.Open{Account: 2}, ""), d.Voters...)
	under := func(text string, c ledger.Command) client.Command {
		return client.LedgerCommand(ledger.Referenced{Reference: ledger.Reference{Text: text}, Command: c}, "")
	}
	hold := func(text string, to uint64) client.Command {
		return under(text, ledger.Hold{To: to, Amount: 7, Timeout: time.Hour})
	}
	d.Voters[0].Stop()
	d.Fill(200, 0)
	void := d.submit(hold("void", 2)).Index
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)
	admin, next, text := d.Client("admin"), uint64(0), ""
	for next < void {
		text = fmt.Sprint("after ", next)
		next = logtest.Must(admin.Submit(d.Context(), hold(text, 1))).Index
	}
	// The last index is a hold's even if a time has taken the void one's.
	for _, id := range []ledger.HoldID{{Index: void}, {Index: next}, {Reference: "void"}} {
		post := d.submit(client.LedgerCommand(ledger.Post{Hold: id, Amount: 7}, ""))
		if d.balance(d.Voters[0], post) != 0 {
			t.Fatalf("the post of hold %v, which was for account 2, has paid account 1", id)
		}
	}
	if post := d.submit(client.LedgerCommand(ledger.Post{Hold: ledger.HoldID{Reference: text}, Amount: 7}, "")); d.balance(d.Voters[0], post) != 7 {
		t.Error("the successor's own hold is not posted")
	}

	payment := fmt.Sprint(d.submit(under("paid", ledger.Transfer{To: 1, Amount: 5})).Index)
	if out := d.Run("return", "1", payment, "2"); out.Code == 0 || !strings.Contains(out.Stderr, "may be another payment") {
		t.Errorf("a return by an index that the first cluster may have had too: exit %d, %s", out.Code, out.Stderr)
	}
	d.MustRun("return", "1", payment, "2", "--read-in", admin.Trust().History().Cluster().String())
	d.MustRun("return", "1", "paid", "3", "--submitter", "admin")
}

// reuseAHoldsIndex loses a hold for account 2 under rules 3, and has the successor place one for account 1 at that index.
// It also returns the index of a hold for account 2 that is inherited.
func reuseAHoldsIndex(t *testing.T) (d *drill, kept, reused uint64) {
	d = newDrill(t, testcluster.Options{ThirdRules: true})
	hold := func(to uint64) client.Command {
		return client.LedgerCommand(ledger.Hold{To: to, Amount: 7, Timeout: time.Hour}, "")
	}
	d.submit(client.LedgerCommand(ledger.Open{Account: 2}, ""))
	kept = d.submit(hold(2), d.Voters...).Index
	d.Voters[0].Stop()
	d.Fill(200, 0)
	lost, last := map[uint64]bool{}, uint64(0)
	for range 20 { // The voters' own entries take some indexes.
		last = d.submit(hold(2)).Index
		lost[last] = true
	}
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)
	for admin := d.Client("admin"); !lost[reused]; {
		if reused = logtest.Must(admin.Submit(d.Context(), hold(1))).Index; reused > last {
			t.Fatal("no new hold has got a lost one's index")
		}
	}
	return d, kept, reused
}

func TestTheCommandEndsNoOlderHoldByAnIndexThatALostOneMayHaveHad(t *testing.T) {
	t.Parallel()
	d, kept, reused := reuseAHoldsIndex(t)
	index, eras := fmt.Sprint(reused), d.Client("admin").Trust().History().Eras()
	for _, args := range [][]string{{"post", index, "7"}, {"void", index}, {"post", index, "7", "--read-in", eras[0].Cluster.String()}} {
		if out := d.Run(args...); out.Code == 0 || !strings.Contains(out.Stderr, "may be another hold") {
			t.Fatalf("%v: exit %d, %s", args, out.Code, out.Stderr)
		}
	}
	d.MustRun("post", fmt.Sprint(kept), "7")
	d.MustRun("post", index, "3", "--read-in", d.Genesis.ID().String())
	if got := d.balance(d.Voters[0], d.submit(pay(1))); got != 4 {
		t.Errorf("account 1 has %d", got)
	}
}
