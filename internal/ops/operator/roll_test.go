package operator_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/kit/testprogram"
)

// beforeLearnersReported is the third release, whose learners show their certificates only to a caller.
const beforeLearnersReported = "9bca2f6"

// apart copies the admin's folder to where it knows no learner, as the timer's is, and returns the flags that use it.
func apart(t *testing.T, c *testcluster.Cluster) []string {
	t.Helper()
	dir := filepath.Join(t.TempDir(), "timer")
	testkit.Must(t, os.CopyFS(dir, os.DirFS(c.UserDir("admin"))))
	for _, name := range []string{"witness.json", "permits.json", "learners.json"} {
		testkit.Must(t, os.RemoveAll(filepath.Join(dir, name)))
	}
	return []string{"--connection", dir}
}

// dialOnly is the flags with which nothing answers at a node's address, as behind a firewall.
func dialOnly(n *testcluster.Node) []string {
	return []string{"--listen", testcluster.Loopback() + n.Address[strings.LastIndex(n.Address, ":"):]}
}

// awaitReport waits until a learner has reported to a voter that it holds an index.
func awaitReport(c *testcluster.Cluster, n *testcluster.Node, index uint64) {
	c.Await(func() error {
		cluster, err := c.Operator.Survey(c.Context())
		for _, learner := range cluster.Learners {
			if learner.Name == n.Name && learner.VerifiedIndex > index {
				return nil
			}
		}
		return errors.Join(err, errors.New(n.Name+" is behind"))
	})
}

// awaitRefusal runs tally resume until it refuses with one of the texts, and fails the test if it ever passes.
func awaitRefusal(t *testing.T, c *testcluster.Cluster, flags []string, texts ...string) {
	t.Helper()
	c.Await(func() error {
		out := c.Run(resume(append(flags[:len(flags):len(flags)], "--timeout", "6s")...)...)
		if out.Code == 0 {
			t.Fatalf("it resumed:\n%s", out.Stdout)
		}
		for _, text := range texts {
			if out.Code == exitVetoed && strings.Contains(out.Stderr, text) {
				return nil
			}
		}
		return fmt.Errorf("%+v", out)
	})
}

// awaitCaller waits until a dry run refuses, which shows that the voters have heard the learner.
func awaitCaller(c *testcluster.Cluster, folder []string) {
	c.Await(func() error {
		if out := c.Run(append([]string{"resume", "--dry-run", "--no-witnesses", "--timeout", "6s"}, folder...)...); out.Code != exitVetoed {
			return fmt.Errorf("%+v", out)
		}
		return nil
	})
}

func TestALearnerOfAnyKindThatIsAheadStopsEveryResume(t *testing.T) {
	t.Parallel()
	for seed, kind := range []string{"new", "invited", "dials out", "new and dials out", "of a later epoch", "of the third release"} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			random, program := rand.New(rand.NewPCG(uint64(seed), 0)), ""
			if kind == "of the third release" {
				program = testprogram.Release(t, beforeLearnersReported)
			}
			c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1, SecondRules: program != ""})
			site, timer, other := c.Learners[0], apart(t, c), apart(t, c)
			var branch *testcluster.Node
			switch kind {
			case "invited":
				c.MustRun("credentials", "delegate", "--dir", c.Dir)
			case "dials out":
				branch = c.AddNode("branch", pki.Learner)
				branch.Start(dialOnly(branch)...)
				awaitReport(c, branch, mustSave(t, c, "open").Index)
			}
			mustSave(t, c, "open", site)
			site.Stop() // It shares the voters' backups.
			rollBack := copyVoters(t, c)
			c.AwaitVoting()

			stop := func() { branch.Kill() }
			switch kind {
			case "invited":
				branch = c.JoinNode("branch", pki.Learner)
				branch.Start()
			case "new", "of a later epoch":
				branch = c.AddNode("branch", pki.Learner)
				branch.Start()
				c.Await(func() error { // With a row in its own log, it no longer asks the voters for one.
					if !branch.Status().GetFeed().GetListed() {
						return errors.New("the branch has no row yet")
					}
					return nil
				})
			case "new and dials out":
				branch = c.AddNode("branch", pki.Learner)
				branch.Start(dialOnly(branch)...)
			case "of the third release":
				branch = c.AddNode("branch", pki.Learner)
				stop = startOld(t, program, "learner", branch, dialOnly(branch)...)
			}
			if kind == "of a later epoch" {
				n := c.Voters[random.IntN(3)]
				n.Kill()
				reboot(t, n)
				n.Start()
				c.AwaitVoting()
			}
			for range random.IntN(5) {
				mustSave(t, c, "more")
			}
			awaitReport(c, branch, mustSave(t, c, "pay Alice").Index)

			rollBack()
			named, fresh := c.Voters, apart(t, c)
			if seed%2 == 1 { // Only two disks come back.
				out := random.IntN(3)
				c.Voters[out].Kill()
				named = slices.Delete(slices.Clone(named), out, out+1)
				for _, flags := range []*[]string{&timer, &other, &fresh} {
					*flags = slices.Concat(*flags, []string{"--without", c.Voters[out].Name})
				}
			}
			awaitCaller(c, timer)
			refusals := []string{"holds a certificate", "has lost data", "branch says that it holds", "branch runs, and the disks do not list its key"}
			awaitRefusal(t, c, append(timer, "--no-witnesses"), refusals...)
			if program == "" { // Even a learner that the voters refuse gets its certificate to them.
				awaitRefusal(t, c, append(timer, "--no-witnesses"), refusals[0])
			}
			stop()
			site.Start()
			awaitRefusal(t, c, other, refusals...) // The voters remember for a folder that saw nothing.
			each(named, func(n *testcluster.Node) { n.Kill(); n.Start() })
			awaitRefusal(t, c, timer, refusals...)
			if program == "" { // A certificate outlasts the voters' restart too, and no flag passes it.
				awaitRefusal(t, c, append(fresh, "--without-learner", "branch"), refusals[:2]...)
			} else {
				c.MustRun(resume(append(timer, "--dry-run", "--no-witnesses", "--without-learner", "branch")...)...)
			}
		})
	}
}

func TestALearnerIsNoWitnessOfWhatItCopiedFromTheSuspects(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 3})
	stale, wiped, current := c.Learners[0], c.Learners[1], c.Learners[2]
	mustSave(t, c, "open", c.Learners...)
	left := stale.Status().GetLogTimeMs()
	stale.Stop()
	wiped.Stop()
	wiped.Wipe()
	c.Await(func() error {
		if current.Status().GetLogTimeMs() < left+10_000 {
			return errors.New("the log has not yet left the stale learner behind")
		}
		return nil
	})
	mustSave(t, c, "pay Alice", current)
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	current.Stop()
	each(c.Voters, start)
	for range 2 { // A restart does not make the copy their own.
		for _, n := range c.Learners[:2] {
			n.Start()
			c.Await(func() error {
				if n.Status().GetLogTimeMs() < left+10_000 {
					return errors.New(n.Name + " has not copied the log")
				}
				return nil
			})
		}
		awaitRefusal(t, c, nil, "shows nothing: learner-1, learner-2")
		each(c.Learners[:2], (*testcluster.Node).Stop)
	}
	current.Start(dialOnly(current)...) // A true word needs neither every learner, nor a way to call one.
	if out := c.MustRun(resume()...); !strings.Contains(out, "1 of 3 learners") {
		t.Errorf("it says %q", out)
	}
	mustSave(t, c, "pay Bob")
}

func TestAnUpgradeMakesNoWitnessOfALearnerThatHasCopiedFromTheSuspects(t *testing.T) {
	t.Parallel()
	program := testprogram.Release(t, beforeLearnersReported)
	c := testcluster.Start(t, testcluster.Options{Learners: 2, SecondRules: true})
	never, wentBack := c.Learners[0], c.Learners[1]
	mustSave(t, c, "open", c.Learners...)
	each(c.Learners, (*testcluster.Node).Kill)
	testkit.Must(t, os.Remove(filepath.Join(never.DataDir, "held"))) // Only this build writes it.
	awaitLogTime := func(n *testcluster.Node, ms int64) {
		c.Await(func() error {
			if n.Status().GetLogTimeMs() < ms {
				return errors.New(n.Name + "'s log has not come that far")
			}
			return nil
		})
	}
	end := c.Voters[0].Status().GetLogTimeMs() + 10_000
	awaitLogTime(c.Voters[0], end)
	mustSave(t, c, "pay Alice", c.Voters...)
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
	each(c.Voters, start)
	for _, n := range []*testcluster.Node{never, wentBack} {
		stop := startOld(t, program, "learner", n)
		awaitReport(c, n, c.Voters[0].Status().GetVerifiedIndex()-1)
		stop()
		n.Start()
		awaitLogTime(n, end)
	}
	awaitRefusal(t, c, nil, "shows nothing: learner-1, learner-2")
}

func TestBeforeTheSwitchALearnerThatWasCurrentIsAWitnessAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, SecondRules: true})
	n := c.Learners[0]
	mustSave(t, c, "open", n)
	began := n.Status().GetLogTimeMs()
	var held int64
	c.Await(func() error { // The record ends with its bound.
		record, err := os.ReadFile(filepath.Join(n.DataDir, "held"))
		if err != nil || len(record) < 8 {
			return errors.Join(err, errors.New("it has no record"))
		}
		if held = int64(binary.BigEndian.Uint64(record[len(record)-8:])); held < began+6000 {
			return errors.New("its record does not follow its log")
		}
		return nil
	})
	all := append(slices.Clone(c.Voters), n)
	each(all, (*testcluster.Node).Kill)
	each(all, func(n *testcluster.Node) { reboot(t, n); n.Start() })
	if out := c.MustRun(resume()...); !strings.Contains(out, "1 of 1 learners") {
		t.Errorf("with a bound of %d it says %q", held, out)
	}
}

func TestTheFolderVetoesDisksFromBeforeAChangeThatHidesLearnersFromThem(t *testing.T) {
	t.Parallel()
	for _, change := range []string{"delegate", "invite", "move"} {
		t.Run(change, func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
			if change == "invite" {
				c.MustRun("credentials", "delegate", "--dir", c.Dir)
			}
			rollBack := copyVoters(t, c)
			c.AwaitVoting()
			mustSave(t, c, "pay Alice", c.Voters...)
			folder := apart(t, c)
			switch n := c.Voters[2]; change {
			case "delegate":
				c.MustRun(append([]string{"credentials", "delegate", "--dir", c.Dir}, folder...)...)
			case "invite":
				c.MustRun(append([]string{"credentials", "invite", "alice", "--role", "client"}, folder...)...)
			case "move":
				listed := n.Address
				n.Stop()
				n.Address = dialOnly(n)[1]
				n.Start("--address", n.Address)
				n.AwaitReady()
				c.MustRun(append([]string{"move", "c=" + n.Address}, folder...)...)
				n.Address = listed
			}
			rollBack()
			awaitRefusal(t, c, append(folder, "--no-witnesses"), "the operator's folder holds a certificate")
		})
	}
}

func TestALearnerOfACAThatTheDisksDoNotKnowStopsAResumeFromAnyFolder(t *testing.T) {
	t.Parallel()
	for _, epochs := range []int{0, 8} { // The handovers of that many do not fit in a stranger's request.
		t.Run(fmt.Sprint(epochs, " later epochs"), func(t *testing.T) {
			t.Parallel()
			c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
			folder := append(apart(t, c), "--no-witnesses")
			var putBacks []func()
			for _, n := range c.Voters {
				n.Kill()
				putBacks = append(putBacks, testcluster.RawCopy(t, n.Dir), testcluster.RawCopy(t, n.DataDir))
			}
			each(c.Voters, start)
			c.AwaitVoting()
			for range epochs {
				n := c.Voters[0]
				n.Kill()
				reboot(t, n)
				n.Start()
				c.AwaitVoting()
			}
			c.MustRun("credentials", "delegate", "--dir", c.Dir)
			branch := c.JoinNode("branch", pki.Learner)
			branch.Start(dialOnly(branch)...)
			awaitReport(c, branch, mustSave(t, c, "pay Alice").Index)
			each(c.Voters, (*testcluster.Node).Kill)
			for _, putBack := range putBacks {
				putBack()
			}
			each(c.Voters, func(n *testcluster.Node) { reboot(t, n); n.Start() })
			awaitCaller(c, folder)
			awaitRefusal(t, c, folder, "holds a certificate")
		})
	}
}

func TestTheFolderKeepsALearnersClaimBesideAnotherObjection(t *testing.T) {
	t.Parallel()
	program := testprogram.Release(t, beforeLearnersReported)
	c := testcluster.Start(t, testcluster.Options{SecondRules: true})
	folder := append(apart(t, c), "--no-witnesses")
	rollBack := copyVoters(t, c)
	c.AwaitVoting()
	branch := c.AddNode("branch", pki.Learner)
	stop := startOld(t, program, "learner", branch, dialOnly(branch)...)
	awaitReport(c, branch, mustSave(t, c, "pay Alice").Index)
	rollBack()
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); n.LoseMark(); n.Start() }) // With no reboot, that is another host.
	c.Await(func() error {
		out := c.Run(append([]string{"resume", "--dry-run", "--json"}, folder...)...)
		if !strings.Contains(out.Stderr, "--old-host-off") || !strings.Contains(out.Stdout, `"unheard"`) {
			return fmt.Errorf("%+v", out)
		}
		return nil
	})
	stop()
	each(c.Voters, func(n *testcluster.Node) { n.Kill(); n.Start() })
	awaitRefusal(t, c, append(folder, "--old-host-off"), "branch says that it holds")
}
