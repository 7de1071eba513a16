package successor_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/client"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/ledgerfields"
	"tally/internal/ops/convert"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

func TestAPostOfAVoidHoldPaysNoOtherHold(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true})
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
		post := client.LedgerCommand(ledger.Post{Hold: id, Amount: 7}, "")
		post.ReadIn = d.Genesis.ID() // So it reaches the ledger.
		if d.balance(d.Voters[0], d.submit(post)) != 0 {
			t.Fatalf("the post of hold %v, which was for account 2, has paid account 1", id)
		}
	}
	if post := d.submit(client.LedgerCommand(ledger.Post{Hold: ledger.HoldID{Reference: text}, Amount: 7}, "")); d.balance(d.Voters[0], post) != 7 {
		t.Error("the successor's own hold is not posted")
	}

	payment := fmt.Sprint(d.submit(under("paid", ledger.Transfer{To: 1, Amount: 5})).Index)
	if out := d.Run("return", "1", payment, "2", "--by-index"); out.Code == 0 || !strings.Contains(out.Stderr, "may be another payment") {
		t.Errorf("a return by an index that the first cluster may have had too: exit %d, %s", out.Code, out.Stderr)
	}
	d.MustRun("return", "1", payment, "2", "--by-index", "--read-in", admin.Trust().History().Cluster().String())
	d.MustRun("return", "1", "paid", "3", "--submitter", "admin")
}

func TestTheCommandApprovesNothingByAnIndexThatALostEntryMayHaveHad(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{NoNotaries: true, Clients: []string{"carol"}})
	wait := func(text string, voters ...*testcluster.Node) []string {
		issue := ledger.Referenced{Reference: ledger.Reference{Text: text}, Command: ledger.Transfer{To: 1, Amount: 7}}
		return []string{"approve", fmt.Sprint(d.submit(client.LedgerCommand(issue, ""), voters...).Index), "--connection", d.UserDir("carol")}
	}
	d.MustRun("approver", "0", "carol", "--over", "5")
	inherited := wait("inherited", d.Voters...)
	d.Voters[0].Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)

	own := wait("the successor's")
	d.MustFail(1, own, "may be another command")
	d.MustRun(inherited...)
	d.MustRun(append(own, "--read-in", d.Genesis.ID().String())...)
	if got := d.balance(d.Voters[0], d.submit(pay(1))); got != 15 {
		t.Errorf("account 1 has %d", got)
	}
}

// reuseAHoldsIndex loses a hold for account 2 under rules 3, and has the successor place one for account 1 at that index.
// It also returns the index of a hold for account 2 that is inherited.
func reuseAHoldsIndex(t *testing.T) (d *drill, kept, reused uint64) {
	d = newDrill(t, testcluster.Options{NoNotaries: true, ThirdRules: true})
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
	for _, args := range [][]string{{"post", index, "7", "--by-index"}, {"void", index, "--by-index"}, {"post", index, "7", "--by-index", "--read-in", eras[0].Cluster.String()}} {
		if out := d.Run(args...); out.Code == 0 || !strings.Contains(out.Stderr, "may be another hold") {
			t.Fatalf("%v: exit %d, %s", args, out.Code, out.Stderr)
		}
	}
	d.MustRun("post", fmt.Sprint(kept), "7", "--by-index")
	d.MustRun("post", index, "3", "--by-index", "--read-in", d.Genesis.ID().String())
	if got := d.balance(d.Voters[0], d.submit(pay(1))); got != 4 {
		t.Errorf("account 1 has %d", got)
	}
}

// A holdSender gives nil once the ledger has judged the command, and otherwise its refusal of a bad request.
type holdSender func(c ledger.Command, readIn verify.ClusterID) error

func (d *drill) byGoClient(c ledger.Command, readIn verify.ClusterID) error {
	admin, command := d.Client("admin"), client.LedgerCommand(c, "")
	defer admin.Close()
	command.ReadIn = readIn
	_, err := admin.Submit(d.Context(), command)
	if !errors.Is(err, client.ErrInvalid) {
		testkit.Must(d.t, err)
	}
	return err
}

func (d *drill) byExecute(c ledger.Command, readIn verify.ClusterID) (refusal error) {
	_, admin := d.Party("admin")
	web := admin.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	api := tallyv1connect.NewLedgerServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+d.Voters[0].Address)))
	m := ledgerfields.Write(c)
	if m.Id = client.NewID().String(); readIn != (verify.ClusterID{}) {
		m.ReadIn = readIn.String()
	}
	d.Await(func() error {
		_, err := api.Execute(d.Context(), m)
		if connect.CodeOf(err) == connect.CodeInvalidArgument {
			refusal, err = err, nil
		}
		return err
	})
	return refusal
}

func TestAProgramsPostOfALostOlderHoldPaysNoOtherHold(t *testing.T) {
	t.Parallel()
	d, kept, reused := reuseAHoldsIndex(t)
	wantPaid := func(when string, want int64) {
		t.Helper()
		if got := d.balance(d.Voters[0], d.submit(client.Command{ID: client.NewID(), Opaque: true, Data: []byte(when)})); got != want {
			t.Fatalf("%s account 1 has %d, not %d", when, got, want)
		}
	}
	var unnamed verify.ClusterID
	ancestor, post := d.Client("admin").Trust().History().Eras()[0].Cluster, ledger.Post{Hold: ledger.HoldID{Index: reused}, Amount: 3}
	for _, send := range []holdSender{d.byGoClient, d.byExecute} {
		for _, c := range []ledger.Command{post, ledger.Void{Hold: post.Hold}, ledger.Referenced{Reference: ledger.Reference{Text: "R", Date: time.Now().Truncate(time.Second)}, Command: post}} {
			for _, readIn := range []verify.ClusterID{unnamed, ancestor, {1}} {
				if err := send(c, readIn); err == nil || !strings.Contains(err.Error(), "may be another hold") {
					t.Fatalf("%v, read in %v: %v", c, readIn, err)
				}
			}
		}
		testkit.Must(t, send(ledger.Post{Hold: ledger.HoldID{Index: kept}, Amount: 8}, unnamed)) // It holds less, and so stays.
		own := d.submit(client.LedgerCommand(ledger.Hold{To: 1, Amount: 7, Timeout: time.Hour}, "")).Index
		testkit.Must(t, send(ledger.Post{Hold: ledger.HoldID{Index: own}, Amount: 1}, d.Genesis.ID()))
	}
	wantPaid("after the refusals", 2)
}

func TestTheRawBytesOfAPostOfALostOlderHoldPayNoOtherHold(t *testing.T) {
	t.Parallel()
	d, _, reused := reuseAHoldsIndex(t)
	named := d.submit(client.LedgerCommand(ledger.Referenced{
		Reference: ledger.Reference{Text: "R", Date: time.Now().Truncate(time.Second)}, Command: ledger.Hold{To: 1, Amount: 7, Timeout: time.Hour},
	}, "")).Index
	finish := []string{"upgrade", "finish"}
	d.AwaitFailure(4, finish, "Holds with no reference", fmt.Sprint(reused))
	nameless := logtest.Must(convert.NamelessHolds(d.Context(), convert.Options{Reader: d.Client("admin").Reader, Patience: testcluster.Patience}))
	for _, h := range nameless {
		d.MustRun("void", fmt.Sprint(h.Entry), "--by-index", "--read-in", d.Genesis.ID().String())
	}
	d.Await(func() error {
		if out := d.Run(finish...); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	post := func(id ledger.HoldID) int64 {
		return d.balance(d.Voters[0], d.submit(client.NewCommand(ledger.Post{Hold: id, Amount: 7}.Encode(), nil)))
	}
	if post(ledger.HoldID{Index: reused}) != 0 || post(ledger.HoldID{Index: named}) != 0 {
		t.Fatal("a post by an index that a lost hold may have had has paid account 1")
	}
	if post(ledger.HoldID{Reference: "R"}) != 7 {
		t.Error("the older hold is not posted by its reference")
	}
}
