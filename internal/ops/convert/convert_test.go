package convert_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/storage/archive"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

var finish = []string{"upgrade", "finish"}

type bank struct {
	*testcluster.Cluster
	t *testing.T
}

// startBank runs version 4 of the ledger, which keeps nothing of a reference that it forgets.
func startBank(t *testing.T, args ...string) bank {
	t.Parallel()
	b := bank{testcluster.Start(t, testcluster.Options{FourthRules: true, Clients: []string{"ann"}, Horizon: 5 * time.Second, Args: args}), t}
	b.MustRun("bounds", "references=128")
	return b
}

func note(text string, date time.Time) ledger.Command {
	return ledger.Referenced{Reference: ledger.Reference{Text: text, Date: date.Truncate(time.Millisecond)}, Command: ledger.Note("")}
}

func (b bank) want(code ledger.Code, user string, command ledger.Command) {
	b.t.Helper()
	sender := b.Client(user)
	defer sender.Close()
	if got := logtest.Must(sender.Book(b.Context(), command, "")).Outcome.Code; got != code {
		b.t.Errorf("%s's %v is %v, not %v", user, command, got, code)
	}
}

// forget books a text, and so many after it that the ledger forgets it.
func (b bank) forget(user, text string) {
	sender, first := b.Client(user), time.Now()
	defer sender.Close()
	for i := range 200 {
		booking := logtest.Must(sender.Book(b.Context(), note(fmt.Sprint(text, "-", i), first.Add(time.Duration(i)*time.Millisecond)), ""))
		if booking.Outcome.Code != ledger.OK {
			b.t.Fatalf("reference %d is %v", i, booking.Outcome.Code)
		}
	}
}

func later() time.Time { return time.Now().Add(time.Second) }

func TestEveryOwnersBookedTextsAreSpentAndNoOthers(t *testing.T) {
	t.Parallel()
	b := bank{testcluster.Start(t, testcluster.Options{FifthRules: true, Clients: []string{"ann"}}), t}
	b.MustRun("bounds", "references=128", "dated=0") // Version 5 then keeps nothing either.
	b.AddUser("ann+till", pki.Client)
	b.want(ledger.NoAccount, "ann", ledger.Referenced{Reference: ledger.Reference{Text: "refused", Date: time.Now().Truncate(time.Second)}, Command: ledger.Transfer{From: 8, To: 9, Amount: 1}})
	b.forget("ann+till", "bill")
	b.forget("admin", "fee")
	b.MustFail(4, append(finish, "--dry-run"), "the bound dated is 0")
	b.MustFail(4, finish, "tally bounds dated=", "--keep-forgetting")
	b.MustRun(append(finish, "--dry-run", "--keep-forgetting")...)
	b.MustRun("bounds", "dated=100000")
	b.MustRun(append(finish, "--dry-run")...)
	b.MustRun(finish...)
	for user, own := range map[string]string{"ann": "bill-0", "admin": "fee-0"} {
		b.want(ledger.TooOld, user, note(own, later()))
		b.want(ledger.TooOld, user, note(own, time.Time{}))
		b.want(ledger.OK, user, note("refused", later()))
	}
	b.want(ledger.OK, "ann", note("fee-0", time.Time{}))
}

func TestOnlyTheIssuerLogsTextsAndNothingChangesWithoutIt(t *testing.T) {
	b := startBank(t)
	b.AddUser("operator", pki.Admin|pki.Reader|pki.Client)
	b.forget("ann", "bill")
	asOperator := append(finish, "--connection", b.UserDir("operator"))
	b.MustFail(4, asOperator, "--issuer", "Nothing was changed")
	b.MustFail(4, append(asOperator, "--issuer", b.UserDir("ann")), "issuer, admin")
	if version := b.Voters[0].Status().GetState().GetMachineVersion(); version != 4 {
		t.Errorf("the ledger has version %d", version)
	}
	b.MustRun(append(asOperator, "--issuer", b.UserDir("admin"))...)
	b.want(ledger.TooOld, "ann", note("bill-0", later()))
	b.want(ledger.OK, "ann", note("new", later()))
}

func TestAHoleInTheArchiveNeedsAWaiverThatCoversIt(t *testing.T) {
	packs := t.TempDir()
	b := startBank(t, "--archive", packs, "--retain", "1MiB")
	b.forget("ann", "before")
	b.Fill(archive.PackSize, 0)
	b.forget("ann", "inside")
	b.Fill(archive.PackSize, 0)
	b.forget("ann", "after")
	b.Prune(3*archive.PackSize, b.Voters...)
	for _, n := range b.Voters {
		n.Stop() // A node may have the pack in its cache.
	}
	for _, object := range logtest.Must(filepath.Glob(filepath.Join(packs, fmt.Sprintf("*/packs/*/%020d.*", archive.PackSize)))) {
		testkit.Must(t, os.Remove(object))
	}
	for _, n := range b.Voters {
		n.Start()
	}
	b.AwaitVoting()

	b.AwaitFailure(4, append(finish, "--timeout", "3s"), "--without-entries 4096-8191")
	b.AwaitFailure(4, append(finish, "--timeout", "3s", "--without-entries", "4096-8190"), "--without-entries 4096-8191")
	b.MustFail(2, append(finish, "--without-entries", "all"), "such as 0-4095")
	b.Await(func() error {
		if out := b.Run(append(finish, "--timeout", "3s", "--without-entries", "4096-8191")...); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	b.want(ledger.TooOld, "ann", note("before-0", later()))
	b.want(ledger.TooOld, "ann", note("after-0", later()))
	b.want(ledger.OK, "ann", note("inside-0", later())) // That is what was waived.
}

func TestNoHoldThatIsPlacedDuringAnUpgradeIsStranded(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ThirdRules: true})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	admin, ended := c.Client("admin"), make(chan error, 1)
	go func() { ended <- placeAndVoid(c, admin) }()
	c.Await(func() error {
		if out := c.Run(finish...); out.Code != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
	testkit.Must(t, <-ended)
}

// placeAndVoid goes on until the ledger takes no more holds without a reference.
func placeAndVoid(c *testcluster.Cluster, admin *client.Client) error {
	for {
		placed, err := admin.Book(c.Context(), ledger.Hold{From: 1, To: 2, Amount: 5, Timeout: time.Hour}, "")
		if err != nil || placed.Outcome.Code != ledger.OK {
			return err
		}
		if voided, err := admin.Book(c.Context(), ledger.Void{Hold: ledger.HoldID{Index: placed.Index}}, ""); err != nil || voided.Outcome.Code != ledger.OK {
			return errors.Join(err, fmt.Errorf("the void of hold %d is %v", placed.Index, voided.Outcome.Code))
		}
	}
}
