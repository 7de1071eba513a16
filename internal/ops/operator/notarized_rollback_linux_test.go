package operator_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tally/client"
	"tally/internal/consensus"
	"tally/internal/credentials/pki"
	"tally/internal/storage/archive/s3test"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// revertBesideAPeerThatWasAway returns a receipt of voters a and b. Then b is down, and a has gone back to before it.
func revertBesideAPeerThatWasAway(t *testing.T, c *testcluster.Cluster) client.Receipt {
	t.Helper()
	a, b, away := c.Voters[0], c.Voters[1], c.Voters[2]
	away.Stop()
	a.Stop()
	revert := a.CopyWithMemory()
	a.Start()
	receipt := mustSave(t, c, "pay Alice")
	a.Kill()
	b.Kill()
	revert()
	a.Start()
	away.Start()
	return receipt
}

// Only the voter that is down holds the receipt's entry, so the log must wait for it.
func TestAVoterThatGoesBackWithItsMemoryForksNothingBesideAPeerThatWasAway(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	a, b, receipt := c.Voters[0], c.Voters[1], revertBesideAPeerThatWasAway(t, c)
	a.AwaitOwnAlarm("voter_unproven")
	mustStayStopped(t, c)
	c.AwaitFailure(exitVetoed, resume("--no-witnesses", "--without", "b", "--timeout", "3s"), "nothing was resumed")
	b.Start()
	c.AwaitVoting()
	mustSave(t, c, "pay Bob")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

// No voter holds the receipt's entry until the true disks are back, so the log must wait for those.
func TestAFalseWordForksNothingWhileTheWitnessIsOff(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{Learners: 1})
	old := copyStoppedDisks(t, c.Voters)
	each(c.Voters, start)
	receipt := mustSave(t, c, "pay Alice", c.Learners[0])
	c.Learners[0].Stop()
	current := copyStoppedDisks(t, c.Voters)
	old()
	forget(t, c)
	each(c.Voters, start)
	c.MustFail(exitVetoed, resume("--no-witnesses", "--old-host-off"), "nothing was resumed", "a: it has lost data", "b: it has lost data", "c: it has lost data")
	mustStayStopped(t, c)

	each(c.Voters, (*testcluster.Node).Kill)
	current()
	each(c.Voters, start)
	mustSave(t, c, "pay Bob")
	each(c.Voters, func(n *testcluster.Node) { mustHold(t, c, n, receipt) })
}

// copyStoppedDisks kills the nodes, and returns what gives them those disks again, after a reboot.
func copyStoppedDisks(t *testing.T, nodes []*testcluster.Node) (putBack func()) {
	t.Helper()
	each(nodes, (*testcluster.Node).Kill)
	var copies []func()
	each(nodes, func(n *testcluster.Node) { copies = append(copies, testcluster.RawCopy(t, n.DataDir)) })
	return func() {
		for i, n := range nodes {
			copies[i]()
			reboot(t, n)
		}
	}
}

func TestALearnerThatARetiredVoterNeverKnewKeepsItFromGoingOn(t *testing.T) {
	t.Parallel()
	mustMakeNoSecondHistory(t, func(*testcluster.Node) []string { return nil })
}

func TestALearnerThatGreetsLateKeepsTwoRetiredVotersFromGoingOn(t *testing.T) {
	t.Parallel()
	mustMakeNoSecondHistory(t, func(learner *testcluster.Node) []string {
		return []string{"--peer", slowWayTo(t, learner.Address, 4*time.Second)}
	})
}

// mustMakeNoSecondHistory starts two retired voters with some flags, one of them from a snapshot of its memory.
func mustMakeNoSecondHistory(t *testing.T, flags func(learner *testcluster.Node) []string) {
	testkit.Slow(t)
	c := startNotarized(t, testcluster.Options{})
	a, away := c.Voters[0], c.Voters[2]
	away.Stop()
	a.Stop()
	revert := a.CopyWithMemory()
	a.Start()
	learner := c.AddNode("later", pki.Learner)
	learner.Start()
	replaceAll(t, c, learner)
	revert()
	before := learner.Status().GetLogTimeMs()
	a.Start(flags(learner)...)
	away.Start(flags(learner)...)
	for deadline := time.Now().Add(15 * time.Second); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if away.Status().GetLogTimeMs() > before {
			t.Fatal("two retired voters certify a second history")
		}
	}
}

func TestThreeWipedVotersBeginNoSecondLog(t *testing.T) {
	t.Parallel()
	c := testcluster.New(t, testcluster.Options{})
	var unused []func()
	each(c.Voters, func(n *testcluster.Node) { unused = append(unused, testcluster.RawCopy(t, n.DataDir)) })
	each(c.Notaries, start)
	each(c.Voters, start)
	mustSave(t, c, "pay Alice")
	c.MustRun("status", "--wait")
	for _, lose := range []func(int, *testcluster.Node){func(i int, _ *testcluster.Node) { unused[i]() }, func(_ int, n *testcluster.Node) { n.Wipe() }} {
		for i, n := range c.Voters {
			n.Kill()
			n.LoseMark()
			lose(i, n)
		}
		each(c.Voters, start)
		mustStayStopped(t, c)
	}
}

// With its notaries' disks too, nothing but a witness can tell a restored cluster from one that has lost power.
func TestAWitnessVetoesAnUnattendedStart(t *testing.T) {
	t.Parallel()
	for name, witnessed := range map[string]struct {
		options testcluster.Options
		goOn    func(*testing.T, *testcluster.Cluster)
	}{
		"a learner": {testcluster.Options{Learners: 1}, func(t *testing.T, c *testcluster.Cluster) { mustSave(t, c, "pay Alice", c.Learners...) }},
		"the archive": {
			testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}},
			func(_ *testing.T, c *testcluster.Cluster) { c.Prune(1, c.Voters[0]) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, witnessed.options)
			all := votersAndNotaries(c)
			rollBack := copyStoppedDisks(t, all)
			each(all, start)
			witnessed.goOn(t, c)
			each(all, (*testcluster.Node).Kill)
			rollBack()
			forget(t, c)
			each(all, start)
			mustStayStopped(t, c)
			c.MustFail(exitVetoed, resume("--no-witnesses"), "nothing was resumed", "successor")
		})
	}
}

func TestAnUnattendedStartHearsOutASlowArchive(t *testing.T) {
	testkit.Slow(t)
	s3test.SetKeys(t)
	var answersFrom atomic.Int64
	bucket := s3test.NewMock(t)
	slow := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		time.Sleep(time.Until(time.UnixMilli(answersFrom.Load())))
		bucket.ServeHTTP(w, r)
	}))
	t.Cleanup(slow.Close)
	c := startNotarized(t, testcluster.Options{Args: []string{"--archive", "s3://" + s3test.Bucket + "/archive?endpoint=" + slow.URL, "--retain", "1MiB"}})
	all := votersAndNotaries(c)
	rollBack := copyStoppedDisks(t, all)
	each(all, start)
	c.Prune(1, c.Voters[0])
	each(all, (*testcluster.Node).Kill)
	rollBack()
	answersFrom.Store(time.Now().Add(consensus.DefaultTiming().WitnessWait() * 2).UnixMilli())
	each(all, start)
	mustStayStopped(t, c)
}

// A paused process plays the snapshot, and a second one on a copy of its folder the machine's first life after it.
func TestALearnerThatGoesBackWithItsMemoryRefusesUntilItHasReachedTheVoters(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	n := c.Learners[0]
	early := mustSave(t, c, "open", n)
	unaware := c.Client("admin", n)
	n.Pause()
	longEnough := time.After(6 * time.Second)
	data, elsewhere := filepath.Join(t.TempDir(), "data"), dialOnly(n)
	testkit.Must(t, os.CopyFS(data, os.DirFS(n.DataDir)))
	firstLife := n.StartUnder("", nil, append(elsewhere, "--data", data, "--mark-dir", testcluster.MemoryDir(t))...)
	for range 8 { // More than the paused one's sockets hold.
		c.Fill(8, 512<<10)
	}
	late := mustSave(t, c, "pay Alice")
	index := strconv.FormatUint(late.Index, 10)
	c.MustRun("entry", index, "--node", elsewhere[1], "--min-index", strconv.FormatUint(late.Index+1, 10))
	testkit.Must(t, firstLife.Process.Kill())
	each(c.Voters, (*testcluster.Node).Kill)
	<-longEnough
	n.Resume()

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := unaware.Entry(ctx, early.Index, early.Fresh()); err == nil {
		t.Errorf("it answers from a shorter log, after it has shown index %s", index)
	}
	if n.Status().GetVerifiedIndex() > late.Index {
		t.Fatal("the learner is not behind its first life")
	}
	if reason := n.Status().GetNotReady(); !strings.Contains(reason, "suspended") {
		t.Errorf("it is not ready because %q", reason)
	}
	each(c.Voters, start)
	mustHold(t, c, n, late)
}
