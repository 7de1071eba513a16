package operator_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// beginChange takes the first step of tally notary replace, with none of the checks that come before it.
func beginChange(t *testing.T, c *testcluster.Cluster, voter, next *testcluster.Node) {
	t.Helper()
	_, admin := c.Party("admin")
	web := admin.Transport(nil).HTTPClient()
	defer web.CloseIdleConnections()
	answer, err := web.Post("https://"+voter.Address+"/tally.v1.AdminService/AppointNotary", "application/json", strings.NewReader(`{"address": "`+next.Address+`"}`))
	testkit.Must(t, err)
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		t.Fatal(answer.Status)
	}
}

func awaitUse(c *testcluster.Cluster, voter, notary *testcluster.Node) {
	c.Await(func() error {
		if link := voter.Status().GetVoter().GetNotary(); link.GetAddress() != notary.Address || !link.GetVouches() {
			return errors.New(link.String())
		}
		return nil
	})
}

func TestAVoterTakesItsNextNotaryBesideOnePeer(t *testing.T) {
	t.Parallel()
	for name, notaries := range map[string]bool{"another": true, "its first": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NoNotaries: !notaries})
			c.MustRun("status", "--wait")
			load, next := c.StartLoad(), spareNotary(c, "b-notary-2")
			c.Voters[2].Kill()
			beginChange(t, c, c.Voters[1], next)
			awaitUse(c, c.Voters[1], next)
			if notaries {
				c.Notaries[1].Kill()
			}
			load.AwaitProgress()
			load.Finish(c.Voters[:2]...)
		})
	}
}

func TestAFaultBeforeTheNextKeyIsListedNeedsNoResume(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(*testing.T, *testcluster.Cluster){
		"a power cut":           func(t *testing.T, c *testcluster.Cluster) { cutPower(t, votersAndNotaries(c)) },
		"another notary's loss": func(t *testing.T, c *testcluster.Cluster) { resetNotary(t, c, c.Notaries[2]) },
		"the old notary's loss": func(_ *testing.T, c *testcluster.Cluster) { c.Notaries[1].Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{})
			receipt, next := mustSave(t, c, "pay Alice"), spareNotary(c, "b-notary-2")
			peers := []*testcluster.Node{c.Voters[0], c.Voters[2]}
			each(peers, (*testcluster.Node).Pause)
			beginChange(t, c, c.Voters[1], next)
			c.Await(func() error {
				if records, _ := os.ReadDir(filepath.Join(next.DataDir, "records")); len(records) == 0 {
					return errors.New("the next notary has no record")
				}
				return nil
			})
			fault(t, c)
			each(peers, (*testcluster.Node).Resume)
			mustSave(t, c, "pay Bob")
			c.MustRun(replaceNotary("b", next)...)
			c.Notaries[1].Kill()
			c.MustRun("status", "--wait")
			each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
		})
	}
}

// Each copy has its original's id, and is behind it.
func TestCopiesOfRunningNotariesAreAppointedAtOnce(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	var copies []*testcluster.Node
	for _, old := range c.Notaries {
		next := c.AddNode(old.Name+"-2", pki.Notary)
		old.Kill()
		testkit.Must(t, errors.Join(os.RemoveAll(next.DataDir), os.CopyFS(next.DataDir, os.DirFS(old.DataDir))))
		old.Start()
		next.Start()
		copies = append(copies, next)
	}
	mustSave(t, c, "pay Alice", c.Voters...)
	var commands sync.WaitGroup
	for i, voter := range c.Voters {
		commands.Go(func() {
			if out := c.Run(replaceNotary(voter.Name, copies[i])...); out.Code != 0 {
				t.Errorf("seat %s: %+v", voter.Name, out)
			}
		})
	}
	commands.Wait()
	each(c.Notaries[:3], (*testcluster.Node).Kill)
	mustSave(t, c, "pay Bob")
}

func TestAWipedVoterThatReachesNoPeerOpensNoRecord(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	b, next := c.Voters[1], spareNotary(c, "b-notary-2")
	c.MustRun(replaceNotary("b", next)...)
	mustSave(t, c, "pay Alice", c.Voters...)
	each(c.Voters, (*testcluster.Node).Stop)
	b.Wipe()
	b.Start()
	b.AwaitOwnAlarm("voter_unproven")
	c.Voters[0].Start()
	c.Voters[2].Start()
	c.MustRun("status", "--wait")
	mustUse(t, b, next)
	if records, err := os.ReadDir(filepath.Join(c.Notaries[1].DataDir, "records")); len(records) != 1 {
		t.Errorf("the old notary has the records %v, %v", records, err)
	}
}

func TestASeatIsLeftOutBesideAResetNotaryWhoseVoterHasItsMark(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	c.Voters[2].Kill()
	receipt := mustSave(t, c, "pay Alice")
	resetNotary(t, c, c.Notaries[1])
	c.AwaitAlarm("b", "voter_unproven")
	c.MustRun(resume("--without", "c", "--no-witnesses")...)
	mustSave(t, c, "pay Bob")
	each(c.Voters[:2], func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

func TestANewcomerFindsTheNotaryThatItTakesOver(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	notary, b2 := c.Notaries[1], c.AddNode("b2", pki.Voter)
	notary.Kill()
	putBack := testcluster.RawCopy(t, notary.DataDir)
	notary.Start()
	b2.Start("--notary", notary.Address)
	c.MustRun("replace", "b", "--with", b2.Address)
	c.Voters[1].Kill()
	c.MustRun("status", "--wait")

	b2.Kill()
	b2.Wipe()
	notary.Kill()
	putBack()
	notary.Start()
	b2.Start()
	c.MustRun("status", "--wait")
	mustUse(t, b2, notary)
}

// stallChange gives b a next notary that can open no record.
func stallChange(t *testing.T, c *testcluster.Cluster) (next *testcluster.Node, mend func()) {
	t.Helper()
	next = spareNotary(c, "b-notary-2")
	records := filepath.Join(next.DataDir, "records")
	testkit.Must(t, errors.Join(os.RemoveAll(records), os.WriteFile(records, nil, 0o600)))
	beginChange(t, c, c.Voters[1], next)
	_ = next.Wait() // It exits when a write fails.
	return next, func() {
		testkit.Must(t, errors.Join(os.Remove(records), os.Mkdir(records, 0o700)))
		next.Start()
	}
}

func TestAChangeThatCannotBeginIsNotLoggedAndIsTakenBack(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	stallChange(t, c)
	c.AwaitUnsettled("1s", "keeps the notary")
	if logged := c.Voters[0].Status().GetNotaries()["b"]; logged != c.Notaries[1].Address {
		t.Errorf("the log lists %s, which knows nothing of the listed key", logged)
	}
	c.MustRun(replaceNotary("b", c.Notaries[1])...)
	c.MustRun("status", "--wait")
}

func TestADiskFromAmidAChangeRejoinsOnceTheOldNotaryIsGone(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	next, mend := stallChange(t, c)
	b := c.Voters[1]
	restore := copyStoppedDisks(t, c.Voters[1:2])
	mend()
	b.Start()
	c.MustRun(replaceNotary("b", next)...)
	c.Notaries[1].Kill()
	b.Kill()
	restore()
	b.Start()
	c.MustRun("status", "--wait")
	mustUse(t, b, next)
}
