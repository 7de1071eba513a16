package voter_test

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// These tests give each voter only the addresses that the runbooks give it.

func replace(c *testcluster.Cluster, seat, name string) *testcluster.Node {
	newcomer := c.AddNode(name, pki.Voter)
	newcomer.Start()
	c.MustRun("replace", seat, "--with", newcomer.Address)
	newcomer.AwaitReady()
	return newcomer
}

func elsewhere(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort(testcluster.Loopback(), port)
}

// standby copies a stopped voter's folder to another host.
func standby(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) *testcluster.Node {
	copied := c.PlanVoter("standby")
	testkit.Must(t, os.CopyFS(copied.Dir, os.DirFS(n.Dir)))
	testkit.Must(t, errors.Join(os.Chmod(filepath.Join(copied.Dir, "credential.pem"), 0o600), os.Remove(filepath.Join(copied.Dir, "node.log"))))
	return copied
}

func mustSaveWithout(t *testing.T, c *testcluster.Cluster, lost, readFrom *testcluster.Node) {
	t.Helper()
	lost.Kill()
	_, err := c.Client("admin", readFrom).Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("a payment")})
	testkit.Must(t, err)
}

func TestAWipedVoterRejoinsPeersThatWereBothReplaced(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	a, b2 := c.Voters[0], replace(c, "b", "b2")
	c.Voters[1].Kill()
	replace(c, "c", "c2")
	c.Voters[2].Kill()
	a.Stop()
	a.Wipe()
	a.Start()
	a.AwaitReady()
	mustSaveWithout(t, c, b2, a)
}

func TestANewcomerThatIsRebuiltAtAnotherAddressRejoins(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	b2 := replace(c, "b", "b2")
	c.Voters[1].Kill()
	b2.Kill()
	b2.Wipe()
	b2.LoseMark()
	b2.Address = elsewhere(b2.Address)
	b2.Start("--address", b2.Address)
	b2.AwaitReady()
	c.MustRun("move", "b="+b2.Address)
	mustSaveWithout(t, c, c.Voters[0], b2)
}

func TestASeatsHolderRejoinsBesideItsDisplacedProcess(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	holder := restartBesideTheOldHost(t, c, "voter_displaced")
	holder.AwaitReady()
	mustSaveWithout(t, c, c.Voters[0], holder)
}

// restartBesideTheOldHost moves seat c to a standby, starts its old process again until that raises an alarm, and restarts the standby.
func restartBesideTheOldHost(t *testing.T, c *testcluster.Cluster, alarm string) *testcluster.Node {
	old := c.Voters[2]
	old.Stop()
	holder := standby(t, c, old)
	holder.Start("--address", holder.Address)
	holder.AwaitReady()
	c.MustRun("move", "c="+holder.Address)
	old.Start()
	old.AwaitOwnAlarm(alarm)
	holder.Stop()
	time.Sleep(time.Second) // Its peers look for it at the other address meanwhile.
	holder.Start("--address", holder.Address)
	return holder
}

func TestAfterAPowerCutTheProcessAtTheListedAddressGetsTheSeat(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, b, old := c.Voters[0], c.Voters[1], c.Voters[2]
	old.Stop()
	holder := standby(t, c, old)
	holder.Start("--address", holder.Address)
	holder.AwaitReady()
	c.MustRun("move", "c="+holder.Address)
	c.MustRun("status", "--wait")
	for _, n := range []*testcluster.Node{a, b, holder} {
		n.Kill()
	}
	for _, n := range []*testcluster.Node{a, b, holder, old} {
		n.LoseMark()
	}
	for _, n := range []*testcluster.Node{a, b, old} {
		n.Start()
	}
	c.Await(func() error { // The links have turned to the old host once it hears both peers.
		links := old.Status().GetVoter().GetLinks()
		if len(links) < 2 || !links[0].GetUp() || !links[1].GetUp() {
			return errors.New("the old host does not hear both peers")
		}
		return nil
	})
	holder.Start("--address", holder.Address)
	c.MustRun("resume", "--never-restored", "--no-witnesses", "--old-host-off")
	holder.AwaitReady()
	mustSaveWithout(t, c, a, holder)
}

func TestAVoterThatFailsBackToItsFirstDiskRejoins(t *testing.T) {
	t.Parallel()
	t.Run("with notaries", func(t *testing.T) { failBack(t, testcluster.Options{}) })
	t.Run("without", func(t *testing.T) { failBack(t, testcluster.Options{NoNotaries: true}) })
}

func failBack(t *testing.T, options testcluster.Options) {
	t.Parallel()
	c := testcluster.Start(t, options)
	first := c.Voters[2]
	first.Stop()
	second := standby(t, c, first)
	second.Address = first.Address
	second.Start()
	second.AwaitReady()
	second.Kill()
	first.Start()
	if options.NoNotaries { // A notary tells it at once that its disk is out of date.
		first.AwaitOwnAlarm("voter_displaced")
	}
	first.AwaitReady()
	mustSaveWithout(t, c, c.Voters[0], first)
}

func TestARetiredVoterKeepsNoOtherFromItsSnapshot(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	wiped, a2 := c.Voters[1], replace(c, "a", "a2")
	c.Prune(a2.Status().GetVerifiedIndex()+1000, a2, wiped, c.Voters[2])
	wiped.Stop()
	wiped.Wipe()
	wiped.Start()
	wiped.AwaitReady()
}
