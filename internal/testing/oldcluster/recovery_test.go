package oldcluster_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// checkPayment expects each node to show the payment with its memo, and a resend to get the first receipt.
func (c *old) checkPayment(t *testing.T, nodes ...*testcluster.Node) {
	t.Helper()
	for _, n := range nodes {
		n.AwaitReady()
		config := c.ClientConfig("admin", n)
		reader := logtest.Must(client.NewReader(config))
		found, err := reader.Entry(c.Context(), c.receipt.Index, client.Freshness{Barrier: true})
		reader.Close()
		if err != nil || string(found.Entry.Attachment) != string(c.payment.Attachment) {
			t.Fatalf("%s shows %q: %v", n.Name, found.Entry.Attachment, err)
		}
	}
	if again, err := c.Client("admin").Submit(c.Context(), c.payment); err != nil || again.Index != c.receipt.Index {
		t.Fatalf("the resend got index %d, want %d: %v", again.Index, c.receipt.Index, err)
	}
}

func TestAWipedVoterReturnsAfterTwoReplacements(t *testing.T) {
	c := startOld(t, 0)
	c.Prune(1, c.Voters...)
	a, b2, c2 := c.Voters[0], c.replace("b", c.Voters[1], "b2"), c.replace("c", c.Voters[2], "c2")
	a.Kill()
	a.Wipe()
	a.Start("--peer", b2.Address)
	c.checkPayment(t, a, b2, c2)
}

func TestAVoterMendsALostIndexAndADamagedSnapshot(t *testing.T) {
	c := startOld(t, 0)
	c.Prune(1, c.Voters...)
	a := c.Voters[0]
	a.Stop()
	testkit.Must(t, os.RemoveAll(filepath.Join(a.DataDir, "index")))
	for _, name := range logtest.Must(filepath.Glob(filepath.Join(a.DataDir, "snapshots", "*.snap"))) {
		data := logtest.Must(os.ReadFile(name))
		data[len(data)/2] ^= 1
		testkit.Must(t, os.WriteFile(name, data, 0o600))
	}
	a.Start() // It has only its own note of where the archive is.
	c.checkPayment(t, a)
}

// fence returns the arguments that found a successor on stopped nodes.
func (c *old) fence(t *testing.T, survivors []*testcluster.Node, voters ...*testcluster.Node) []string {
	args := []string{"successor", "found", c.Dir}
	for _, n := range survivors {
		file := filepath.Join(t.TempDir(), n.Name+".json")
		c.MustRun("successor", "fence", file, "--config", n.Dir, "--mark-dir", n.MarkDir)
		args = append(args, file)
	}
	for _, n := range voters {
		args = append(args, "--voter", n.Name+"="+n.Address)
	}
	return args
}

// succeed joins the survivors to the successor that found makes, and starts them and the new voters with no settings.
func (c *old) succeed(t *testing.T, found []string, survivors, voters []*testcluster.Node, joinFlags ...string) {
	c.MustRun(found...)
	c.Reload()
	for _, n := range survivors {
		testkit.Must(t, os.WriteFile(filepath.Join(n.Dir, "ca.pem"), logtest.Must(os.ReadFile(filepath.Join(c.Dir, "ca.pem"))), 0o600))
		c.MustRun(append([]string{"successor", "join", filepath.Join(c.Dir, config.GenesisFile), "--config", n.Dir, "--mark-dir", n.MarkDir}, joinFlags...)...)
		n.Start()
	}
	for _, n := range voters {
		n.Start()
	}
	c.Fill(1, 0)
	c.checkPayment(t, voters...)
}

func (c *old) plan(names ...string) (voters []*testcluster.Node) {
	for _, name := range names {
		voters = append(voters, c.PlanVoter(name))
	}
	return voters
}

func TestASuccessorOfAPrunedLearnerStartsOrIsRefusedByWhatIsMissing(t *testing.T) {
	c := startOld(t, 1)
	learner := c.Learners[0]
	c.Prune(1, learner)
	recent := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("remembered")}
	receipt := logtest.Must(c.Client("admin").Submit(c.Context(), recent))
	c.Prune(receipt.Index+1, learner)
	learner.Stop()
	for _, n := range c.Voters {
		n.Kill()
	}
	voters, genesis := c.plan("d", "e", "f"), logtest.Must(os.ReadFile(filepath.Join(c.Dir, config.GenesisFile)))

	head := c.firstHead()
	testkit.Must(t, os.Rename(head, head+"-away"))
	c.MustFail(1, c.fence(t, c.Learners, voters...), "nothing gives the", filepath.Base(head))
	if now := logtest.Must(os.ReadFile(filepath.Join(c.Dir, config.GenesisFile))); string(now) != string(genesis) {
		t.Fatal("the refusal changed the genesis")
	}
	testkit.Must(t, os.Rename(head+"-away", head))

	c.succeed(t, c.fence(t, c.Learners, voters...), c.Learners, voters)
	if again, err := c.Client("admin").Submit(c.Context(), recent); err != nil || again.Index != receipt.Index {
		t.Fatalf("a command from before the snapshot is now at index %d, and was at %d: %v", again.Index, receipt.Index, err)
	}
}

func (c *old) firstHead() string {
	return logtest.Must(filepath.Glob(filepath.Join(c.archive, "*", "packs", "*", fmt.Sprintf("%020d.head", 0))))[0]
}

func TestASuccessorKeepsAVoterThatIsBehindWhatTheLearnerRetains(t *testing.T) {
	c := startOld(t, 1)
	a, learner := c.Voters[0], c.Learners[0]
	behind := a.Status().GetVerifiedIndex()
	a.Stop()
	c.Prune(behind+100, learner)
	learner.Stop()
	c.Voters[1].Kill()
	c.Voters[2].Kill()
	survivors, voters := []*testcluster.Node{a, learner}, c.plan("d", "e")
	found := c.fence(t, survivors, voters...)
	asked := regexp.MustCompile(`--prove \d+`).FindString(c.Run(found...).Stderr)
	if asked == "" {
		t.Fatal("found asks for no proof that the learner's log continues the voter's")
	}
	c.MustRun(append([]string{"successor", "fence", found[4], "--config", learner.Dir, "--mark-dir", learner.MarkDir}, strings.Fields(asked)...)...)
	c.succeed(t, found, survivors, voters)
}

func TestALearnerThatIsThinOnlyByItsFlagIsNoSourceOfASuccessor(t *testing.T) {
	c := startOld(t, 0)
	a, thin := c.Voters[0], c.AddNode("thin", pki.Learner)
	thin.Start("--thin")
	logtest.Must(c.Client("admin", a).Entry(c.Context(), c.receipt.Index, c.receipt.Fresh()))
	a.Stop()
	c.Fill(5, 100)
	c.Await(func() error {
		_, err := c.Client("admin", thin).Certificate(c.Context(), client.Freshness{Barrier: true})
		return err
	})
	thin.Stop()
	c.Voters[1].Kill()
	c.Voters[2].Kill()
	voters := c.plan("d", "e", "f")
	c.MustFail(4, c.fence(t, []*testcluster.Node{thin}, voters...), "no survivor has the attachment")
	survivors := []*testcluster.Node{a, thin}
	found := append(c.fence(t, survivors, voters[:2]...), "--without-archive") // It is too new to be sure of a label.
	refusal := c.Run(found...)
	_, lacking, _ := strings.Cut(refusal.Stderr, "--give-up ")
	if !strings.Contains(refusal.Stderr, "no survivor has the attachment") {
		t.Fatalf("found did not miss the attachments: %+v", refusal)
	}
	c.succeed(t, append(found, "--give-up", strings.TrimSpace(lacking)), survivors, voters[:2], "--override")
}

// The voters seal what is left of the archive just before they are lost, so no seal was written near the gap's own time.
func TestASuccessorVotesThoughAnOldGapWasGivenUpLately(t *testing.T) {
	testkit.Slow(t)
	c := startOld(t, 1)
	learner, user := c.Learners[0], c.Client("admin")
	c.Prune(20000, c.Voters[0], c.Voters[1], c.Voters[2], learner)
	pay := func() { // The successor must show the last of these, and know its id.
		c.payment.ID = client.NewID()
		c.receipt = logtest.Must(user.Submit(c.Context(), c.payment))
	}
	for range 30 { // Six horizons.
		pay()
		time.Sleep(time.Second)
	}
	start := slices.Max(firstIndexes(c.Voters[0], c.Voters[1], c.Voters[2], learner))
	start -= start % archive.PackSize // A node that has taken a peer's snapshot starts inside a pack, which the others hold.
	testkit.Must(t, errors.Join(os.RemoveAll(c.archive), os.Mkdir(c.archive, 0o700)))
	c.MustRun("archive", "init", c.archive)
	c.MustRun("archive", "give-up", c.archive, "--from", "0", "--to", fmt.Sprint(start))
	c.Await(func() error {
		if len(c.glob("*/seals/*/[0-9]*")) == 0 { // Not one that is still being written.
			return errors.New("nothing is sealed")
		}
		return nil
	})
	pay()
	c.MustRun("status", "--wait", "--timeout", "60s")
	for _, n := range c.Voters {
		n.Kill()
	}
	learner.Stop()
	voters := c.plan("d", "e", "f")
	c.succeed(t, c.fence(t, c.Learners, voters...), c.Learners, voters)
}
