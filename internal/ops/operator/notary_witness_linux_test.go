package operator_test

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// awaitNotaryProblem waits until a voter says why its notary is of no use.
func awaitNotaryProblem(c *testcluster.Cluster, voter *testcluster.Node, words string) {
	awaitAlarmSaying(c, voter, "notary_unreachable", words)
}

func awaitAlarmSaying(c *testcluster.Cluster, voter *testcluster.Node, code, words string) {
	c.Await(func() error {
		if problem := voter.AwaitOwnAlarm(code).GetDetail(); !strings.Contains(problem, words) {
			return errors.New(problem)
		}
		return nil
	})
}

// crossNotaries has each of the first two listen at the other's address, and returns what puts that right.
func crossNotaries(c *testcluster.Cluster) (mend func()) {
	two := c.Notaries[:2]
	each(two, (*testcluster.Node).Kill)
	two[0].Start("--address", two[1].Address)
	two[1].Start("--address", two[0].Address)
	return func() {
		each(c.Voters[:2], func(n *testcluster.Node) { awaitNotaryProblem(c, n, "is not this voter's notary") })
		each(two, (*testcluster.Node).Kill)
		each(two, start)
	}
}

func TestCrossedNotariesCostNoKey(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	key := c.Voters[0].Status().GetVoter().GetKey()
	crossNotaries(c)()
	c.MustRun("status", "--wait")
	if !slices.Equal(key, c.Voters[0].Status().GetVoter().GetKey()) {
		t.Error("it has given up its key on a stranger's word")
	}
}

func TestRestoredVotersThatFirstMeetTheWrongNotaryAreFoundOut(t *testing.T) {
	t.Parallel()
	for name, mislead := range map[string]func(*testing.T, *testcluster.Cluster) (mend func()){
		"another's": func(_ *testing.T, c *testcluster.Cluster) func() { return crossNotaries(c) },
		"their own, on an empty folder": func(t *testing.T, c *testcluster.Cluster) func() {
			putBack := copyStoppedDisks(t, c.Notaries)
			each(c.Notaries, func(n *testcluster.Node) { n.Start(); resetNotary(t, c, n) })
			return func() {
				each(c.Voters, func(n *testcluster.Node) { n.AwaitOwnAlarm("voter_unproven") })
				each(votersAndNotaries(c), (*testcluster.Node).Kill)
				putBack()
				each(votersAndNotaries(c), start)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{})
			restore := copyStoppedDisks(t, c.Voters)
			each(c.Voters, start)
			mustSave(t, c, "pay Alice")
			each(c.Voters, (*testcluster.Node).Kill)
			restore()
			mend := mislead(t, c)
			each(c.Voters, start)
			mend()
			each(c.Voters, func(n *testcluster.Node) { awaitLoss(c, n) })
			forget(t, c)
			c.MustFail(exitVetoed, resume("--no-witnesses", "--old-host-off"), "nothing was resumed")
		})
	}
}

func awaitLoss(c *testcluster.Cluster, voter *testcluster.Node) {
	c.Await(func() error {
		if !strings.Contains(voter.Log(), "has recorded votes that its data folder lacks") {
			return errors.New(voter.Name + " passes for current")
		}
		return nil
	})
}

func TestANotaryThatSucceedsAnotherAtItsAddressMustBeAppointed(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	next := c.AddNode("b-notary-2", pki.Notary)
	c.Notaries[1].Kill()
	next.Address = c.Notaries[1].Address
	next.Start("--address", next.Address)
	awaitNotaryProblem(c, c.Voters[1], "is not this voter's notary")
	c.MustRun("notary", "replace", "b", "--with", next.Address)
	mustUse(t, c.Voters[1], next)
}

func TestNotariesThatMoveInAPowerCutNeedNoWord(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	each(c.Notaries[:2], (*testcluster.Node).Kill)
	cutPower(t, c.Voters)
	for i, n := range c.Notaries[:2] {
		n.Address = c.PlanVoter("elsewhere-" + n.Name).Address
		n.Start("--address", n.Address)
		c.MustRun(replaceNotary(c.Voters[i].Name, n)...)
	}
	mustSave(t, c, "pay Alice")
}

// The old notaries' records stand where the voters' copies do, and they never hear that they were replaced.
func TestTheThirdNotaryVetoesWhatTwoReplacedOnesVouchFor(t *testing.T) {
	t.Parallel()
	mustHeedTheThirdNotary(t, startNotarized(t, testcluster.Options{}))
}

func TestTheThirdNotaryVetoesBeforeAnUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	mustHeedTheThirdNotary(t, startNotarized(t, testcluster.Options{FourthRules: true}))
}

// forgetHandovers leaves a notary only its certificate to object with, as if the voters had stopped before it next asked them.
func forgetHandovers(t *testing.T, notary *testcluster.Node) {
	t.Helper()
	notary.Kill()
	testkit.Must(t, os.RemoveAll(filepath.Join(notary.DataDir, "handovers.json")))
	notary.Start()
	notary.AwaitReady()
}

func mustHeedTheThirdNotary(t *testing.T, c *testcluster.Cluster) {
	old := c.Notaries[:2]
	each(old, (*testcluster.Node).Kill)
	restore := copyStoppedDisks(t, c.Voters)
	each(c.Voters, start)
	c.MustRun(replaceTwo(c)...)
	c.MustRun("status", "--wait")
	mustSave(t, c, "pay Alice")
	each(c.Voters, (*testcluster.Node).Kill)
	forgetHandovers(t, c.Notaries[2])
	restore()
	each(slices.Concat(old, c.Voters), start)
	forget(t, c)
	word := resume("--no-witnesses", "--old-host-off")
	c.MustFail(exitVetoed, word, "c-notary holds a certificate")
	c.Voters[2].Kill()
	forget(t, c)
	c.MustFail(exitVetoed, append(word, "--without", "c"), "c-notary holds a certificate")
	c.Voters[2].Start()
	mustStayStopped(t, c)
}

func TestAWipedVoterOpensNoRecordAtItsReplacedNotary(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	b, next := c.Voters[1], spareNotary(c, "b-notary-2")
	c.MustRun("notary", "replace", "b", "--with", next.Address)
	mustSave(t, c, "pay Alice", c.Voters...)
	b.Kill()
	b.Wipe()
	b.Start()
	c.MustRun("status", "--wait")
	mustUse(t, b, next)
	if records, err := os.ReadDir(filepath.Join(c.Notaries[1].DataDir, "records")); len(records) != 1 {
		t.Errorf("the old notary has the records %v, %v", records, err)
	}
}

// No voter reaches its notary, so only the operator can hear what those keep.
func TestNotariesThatAResumeReplacesStillVeto(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	old := c.Notaries[:3]
	restore := copyStoppedDisks(t, c.Voters)
	each(c.Voters, start)
	mustSave(t, c, "pay Alice")
	mustSave(t, c, "pay Carol")
	each(votersAndNotaries(c), (*testcluster.Node).Kill)
	restore()
	word := resume("--no-witnesses", "--old-host-off")
	for i, n := range old {
		n.Start("--address", old[(i+1)%3].Address)
		word = append(word, "--notary", c.Voters[i].Name+"="+spareNotary(c, n.Name+"-2").Address)
	}
	each(c.Voters, start)
	each(c.Voters, func(n *testcluster.Node) { awaitNotaryProblem(c, n, "is not this voter's notary") })
	forget(t, c)
	c.MustFail(exitVetoed, word, "-notary holds a certificate")
	for i, n := range c.Voters {
		if calls := n.Status().GetVoter().GetNotary().GetAddress(); calls != old[i].Address {
			t.Errorf("the refused command has given %s the notary at %s", n.Name, calls)
		}
	}
	each(slices.Concat(old, c.Voters), (*testcluster.Node).Kill)
	each(c.Voters, start)
	c.MustFail(exitVetoed, word, "-notary holds a certificate")
	forget(t, c)
	c.MustFail(exitVetoed, word, "has heard holds a certificate")
}

// Two voters are proven by their marks, and vouched for by notaries that never heard that they were replaced.
func TestTheThirdNotaryStopsTwoVotersThatGoBackWithTheirMemory(t *testing.T) {
	t.Parallel()
	for name, thirdRuns := range map[string]bool{"beside its restored voter": true, "while its voter is off": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startNotarized(t, testcluster.Options{})
			old, two, third := c.Notaries[:2], c.Voters[:2], c.Voters[2:]
			each(old, (*testcluster.Node).Kill)
			each(two, (*testcluster.Node).Stop)
			goBack := []func(){copyStoppedDisks(t, third), two[0].CopyWithMemory(), two[1].CopyWithMemory()}
			each(c.Voters, start)
			c.MustRun(replaceTwo(c)...)
			c.MustRun("status", "--wait")
			mustSave(t, c, "pay Alice")
			each(c.Voters, (*testcluster.Node).Kill)
			forgetHandovers(t, c.Notaries[2])
			for _, back := range goBack {
				back()
			}
			if each(slices.Concat(old, two), start); thirdRuns {
				each(third, start)
			}
			each(two, func(n *testcluster.Node) { awaitAlarmSaying(c, n, "no_quorum", "takes no part in epoch") })
			mustStayStopped(t, c)

			if c.Notaries[2].Kill(); thirdRuns { // No witness is left to tell them again.
				each(third, (*testcluster.Node).Kill)
			}
			each(two, (*testcluster.Node).Kill)
			each(two, start)
			each(two, func(n *testcluster.Node) { awaitAlarmSaying(c, n, "no_quorum", "takes no part in epoch") })
		})
	}
}

func TestAReplacedNotaryThatHasHeardOfItStopsItsOwnVoter(t *testing.T) {
	t.Parallel()
	mustStopTheirOwnVoters(t, func(address string) string { return address })
}

func TestAReplacedNotaryStopsItsOwnVoterByTheirLinkAlone(t *testing.T) {
	t.Parallel()
	// If the two new keys take a handover each, the last need not bear a signature that either voter knows, and only vetoes.
	mustStopTheirOwnVoters(t, func(address string) string { return wayWithoutJoins(t, address) }, "takes no part in epoch")
}

// wayWithoutJoins leads to an address, but drops the connections on which a voter asks for handovers.
func wayWithoutJoins(t *testing.T, address string) string {
	t.Helper()
	host, _, _ := net.SplitHostPort(address)
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	testkit.Must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	relay := func(caller net.Conn) {
		defer caller.Close()
		hello := make([]byte, 64<<10)
		n, _ := caller.Read(hello)
		if bytes.Contains(hello[:n], []byte(transport.Join)) {
			return
		}
		node, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer node.Close()
		go func() { _, _ = io.Copy(caller, node) }()
		_, _ = io.Copy(node, io.MultiReader(bytes.NewReader(hello[:n]), caller))
	}
	go func() {
		for caller, err := listener.Accept(); err == nil; caller, err = listener.Accept() {
			go relay(caller)
		}
	}()
	return listener.Addr().String()
}

// mustStopTheirOwnVoters has each old notary run beside the cluster, and come back by a way that only its own voter knows.
func mustStopTheirOwnVoters(t *testing.T, wayTo func(address string) string, otherSigns ...string) {
	c := startNotarized(t, testcluster.Options{})
	old, two := c.Notaries[:2], c.Voters[:2]
	each(old, (*testcluster.Node).Kill)
	each(two, (*testcluster.Node).Stop)
	goBack := []func(){two[0].CopyWithMemory(), two[1].CopyWithMemory()}
	each(two, start)
	c.MustRun(replaceTwo(c)...)
	c.MustRun("status", "--wait")
	epoch := mustSave(t, c, "pay Alice").Certificate.Epoch
	first, err := verify.NewHistory(c.Genesis)
	testkit.Must(t, err)
	signedByItsVoter := false
	for seat, n := range old {
		n.Start()
		c.Await(func() error {
			_, history, err := enrol.AskMemberships(c.Context(), nil, n.Address, first)
			if err == nil && history.Membership().Epoch < epoch {
				return errors.New(n.Name + " has not heard of the new keys")
			} else if err == nil {
				for _, h := range history.Handovers() {
					own := func(s verify.Signature) bool { return int(s.Seat) == seat }
					signedByItsVoter = signedByItsVoter || h.Certificate.Epoch == epoch-1 && slices.ContainsFunc(h.Certificate.Signatures[:], own)
				}
			}
			return err
		})
	}
	each(old, (*testcluster.Node).Stop)
	each(slices.Concat(c.Voters, c.Notaries[2:3]), (*testcluster.Node).Kill)
	for i, n := range old {
		goBack[i]()
		n.Address = c.PlanVoter("elsewhere-" + n.Name).Address
		n.Start("--address", n.Address)
		n.AwaitReady()
		direct := n.Address
		n.Address = wayTo(direct)
		appoint(t, two[i], n)
		n.Address = direct
	}
	// A voter can tell that it has gone back only by its own signature. Without one it looks merely behind, and must still save nothing.
	if !signedByItsVoter {
		t.Log("each notary has learned the handover without its own voter's signature")
		otherSigns = append(otherSigns, "out of touch")
	}
	mustBeFoundOut(t, c, two, old[0], func() {
		if each(two, start); !signedByItsVoter {
			mustStayStopped(t, c)
		}
	}, otherSigns...)
}

func TestANotaryProvesToTwoRevokedVotersThatTheirEpochIsOver(t *testing.T) {
	t.Parallel()
	mustStopTwoRevokedVoters(t, func(_ *testcluster.Cluster, sound *testcluster.Node) { sound.Start() })
}

func TestTwoRevokedVotersHearOutANotaryThatIsSlowToAnswer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	mustStopTwoRevokedVoters(t, func(c *testcluster.Cluster, sound *testcluster.Node) {
		behind := c.PlanVoter("behind").Address
		sound.Start("--listen", behind)
		slowWayAt(t, sound.Address, behind, 0)
		sound.Address = behind
	})
}

func mustStopTwoRevokedVoters(t *testing.T, startSound func(*testcluster.Cluster, *testcluster.Node)) {
	c := startNotarized(t, testcluster.Options{})
	old, two, sound := c.Notaries[:2], c.Voters[:2], c.Notaries[2]
	each(old, (*testcluster.Node).Kill)
	each(two, (*testcluster.Node).Stop)
	goBack := []func(){two[0].CopyWithMemory(), two[1].CopyWithMemory()}
	each(slices.Concat(old, two), func(n *testcluster.Node) { goBack = append(goBack, testcluster.RawCopy(t, n.Dir)) }) // with ca.pem and the log
	each(two, start)
	c.MustRun(replaceTwo(c)...)
	sitting := []*testcluster.Node{c.Voters[2]}
	for _, n := range two {
		next := c.AddNode(n.Name+"2", pki.Voter)
		next.Start()
		c.MustRun("replace", n.Name, "--with", next.Address)
		n.Kill()
		sitting = append(sitting, next)
	}
	each(two, func(n *testcluster.Node) { c.MustRun("credentials", "revoke", n.Name, "--dir", c.Dir) })
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(sound.DataDir, "handovers.json"))
		return err
	})
	each(append(sitting, sound), (*testcluster.Node).Kill)
	for _, back := range goBack {
		back()
	}
	startSound(c, sound)
	sound.AwaitReady()
	mustBeFoundOut(t, c, two, old[0], func() { each(slices.Concat(old, two), start) })
}

// mustBeFoundOut demands that two voters that have gone back certify nothing, which the notary of one would keep.
func mustBeFoundOut(t *testing.T, c *testcluster.Cluster, two []*testcluster.Node, notary *testcluster.Node, bringBack func(), otherSigns ...string) {
	t.Helper()
	signs := append([]string{"has gone back to a snapshot", "retired"}, otherSigns...)
	returned := time.Now().UnixMilli()
	bringBack()
	c.Await(func() error {
		logs := two[0].Log() + two[1].Log()
		if !slices.ContainsFunc(signs, func(sign string) bool { return strings.Contains(logs, sign) }) {
			return errors.New("both pass for current")
		}
		return nil
	})
	if newest, err := verify.ParseCertificate(notary.Status().GetNotary().GetCertificate()); err != nil || newest.Time > returned {
		t.Errorf("they have certified a second history meanwhile: %v", err)
	}
}

func TestANotaryShowsItsCertificateToAVoterWithNoCredential(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{})
	receipt := mustSave(t, c, "pay Alice")
	first, err := verify.NewHistory(c.Genesis)
	testkit.Must(t, err)
	c.Await(func() error {
		shown, _, err := enrol.AskMemberships(c.Context(), nil, c.Notaries[0].Address, first)
		if err == nil && shown.Size <= receipt.Index {
			return errors.New("it shows no certificate of the payment")
		}
		return err
	})
}
