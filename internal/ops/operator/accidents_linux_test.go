//go:build slow

package operator_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

var (
	accidentSeed  = flag.Uint64("accidents.seed", 1, "chooses the accidents of TestNoAccidentLosesAReceipt")
	accidentCount = flag.Int("accidents", 8, "how many accidents TestNoAccidentLosesAReceipt has")
)

// accidents harms a cluster under load. Under an odd seed it has no witness, so only notaries and peers can find a voter out.
// Under an even one it has a learner, which must veto no true start.
type accidents struct {
	*testcluster.Cluster
	t      *testing.T
	random *rand.Rand
	load   *testcluster.Load
	made   int                            // nodes
	images map[*testcluster.Node][]func() // each puts back an earlier disk
}

// Every accident is within the fault model, and is followed only by what the runbooks ask for.
func TestNoAccidentLosesAReceipt(t *testing.T) {
	t.Parallel()
	c := startNotarized(t, testcluster.Options{Learners: int(1 - *accidentSeed%2)})
	a := &accidents{Cluster: c, t: t, random: rand.New(rand.NewPCG(*accidentSeed, 0)), images: map[*testcluster.Node][]func(){}}
	a.load = a.StartLoad()
	kinds := []func(){
		a.powerCut, a.powerCutsDuringTheStart, a.restoreVoters, a.restoreVoters, a.revertVoters, a.wipeVoters, a.restoreRegion,
		a.restoreNotary, a.resetNotary, a.pauseNotaries, a.replaceNotary, a.replaceNotaryInAPowerCut, a.swapVoter,
		a.swapVoterInAPowerCut, a.moveVoter, a.restartALostVoter,
	}
	for range *accidentCount {
		kinds[a.random.IntN(len(kinds))]()
		a.load.AwaitProgress()
		a.MustRun("status", "--wait")
	}
	a.load.Finish(slices.Concat(a.Voters, a.Learners)...)
}

func (a *accidents) note(what string, nodes ...*testcluster.Node) {
	each(nodes, func(n *testcluster.Node) { what += " " + n.Name })
	a.t.Log(time.Now().Format(time.TimeOnly), what)
}

// some returns one or more of the nodes, in any order.
func (a *accidents) some(nodes []*testcluster.Node) []*testcluster.Node {
	nodes = slices.Clone(nodes)
	a.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:1+a.random.IntN(len(nodes))]
}

func (a *accidents) dawdle(most time.Duration) {
	time.Sleep(time.Duration(a.random.Int64N(int64(most))))
}

// perhapsCutPower takes everything down before the cluster has got over an accident.
func (a *accidents) perhapsCutPower() (cut bool) {
	if cut = a.random.IntN(2) == 0; cut {
		a.dawdle(time.Second)
		a.note("  and a power cut")
		cutPower(a.t, votersAndNotaries(a.Cluster))
	}
	return cut
}

// What status says of a seat that R17 cannot account for.
const (
	lostVotes  = "so the voters do not go on by themselves"
	lostRecord = "its notary has no record of its listed key"
)

// perhapsCutPowerAmidLoss is for an accident that leaves a voter with no notary's word until it is readmitted.
func (a *accidents) perhapsCutPowerAmidLoss(cause string) {
	if a.perhapsCutPower() {
		a.resumeIfAsked(cause)
	}
}

// resumeIfAsked follows the runbook "A power cut", if status names that cause. The word is true.
func (a *accidents) resumeIfAsked(cause string) {
	a.Await(func() error {
		out := a.Run("status")
		if strings.Contains(out.Stdout, "resume_needed") && strings.Contains(out.Stdout, cause) {
			a.note("  and a resume")
			out = a.Run(resume("--no-witnesses", "--old-host-off")...)
		}
		return checkHealthy(out)
	})
}

func (a *accidents) powerCut() {
	nodes := a.some(votersAndNotaries(a.Cluster))
	a.note("power cut of", nodes...)
	cutPower(a.t, nodes)
}

func (a *accidents) powerCutsDuringTheStart() {
	a.note("repeated power cuts")
	cutPower(a.t, votersAndNotaries(a.Cluster))
	for range 3 {
		time.Sleep(2 * time.Second) // The voters wait that long for witnesses.
		a.dawdle(time.Second)
		cutPower(a.t, a.some(votersAndNotaries(a.Cluster)))
	}
}

// goOn runs the nodes until each has voted beyond any copy of it.
func (a *accidents) goOn(nodes []*testcluster.Node) {
	each(nodes, start)
	a.MustRun("status", "--wait")
	a.load.AwaitProgress()
}

// lose runs voters on what harm leaves them. If that stops the log, an operator's word is false, and the true disks come back.
func (a *accidents) lose(voters []*testcluster.Node, harm func(int, *testcluster.Node)) {
	each(voters, (*testcluster.Node).Kill)
	var current []func()
	for i, n := range voters {
		current = append(current, testcluster.RawCopy(a.t, n.DataDir))
		harm(i, n)
	}
	each(voters, start)
	if len(voters) == 1 {
		a.perhapsCutPowerAmidLoss(lostVotes)
		return
	}
	forget(a.t, a.Cluster)
	if out := a.Run(resume("--no-witnesses", "--old-host-off", "--timeout", "5s")...); out.Code == 0 {
		a.t.Errorf("a false word was taken: %s", out.Stdout)
	}
	time.Sleep(stoppedFor)
	for i, n := range voters {
		n.Kill()
		current[i]()
		reboot(a.t, n)
	}
	each(voters, start)
}

func (a *accidents) restoreVoters() {
	voters := a.some(a.Voters)
	a.note("restore of", voters...)
	each(voters, (*testcluster.Node).Kill)
	each(voters, func(n *testcluster.Node) { a.images[n] = append(a.images[n], testcluster.RawCopy(a.t, n.DataDir)) })
	a.goOn(voters)
	a.lose(voters, func(_ int, n *testcluster.Node) {
		a.images[n][a.random.IntN(len(a.images[n]))]()
		reboot(a.t, n)
	})
}

func (a *accidents) revertVoters() {
	voters := a.some(a.Voters)
	a.note("memory snapshot of", voters...)
	each(voters, (*testcluster.Node).Kill)
	var reverts []func()
	each(voters, func(n *testcluster.Node) { reverts = append(reverts, n.CopyWithMemory()) })
	a.goOn(voters)
	a.lose(voters, func(i int, _ *testcluster.Node) { reverts[i]() })
}

func (a *accidents) wipeVoters() {
	voters := a.some(a.Voters)
	a.note("wipe of", voters...)
	a.lose(voters, func(_ int, n *testcluster.Node) { n.Wipe(); reboot(a.t, n) })
}

func (a *accidents) restore(nodes ...*testcluster.Node) {
	a.note("restore of", nodes...)
	putBack := copyStoppedDisks(a.t, nodes)
	a.goOn(nodes)
	each(nodes, (*testcluster.Node).Kill)
	putBack()
	each(nodes, start)
}

func (a *accidents) restoreRegion() {
	seat := a.random.IntN(len(a.Voters))
	a.restore(a.Voters[seat], a.Notaries[seat])
	a.perhapsCutPowerAmidLoss(lostVotes)
}

func (a *accidents) restoreNotary() {
	a.restore(a.some(a.Notaries)[0])
	a.perhapsCutPowerAmidLoss(lostRecord)
}

func (a *accidents) resetNotary() {
	n := a.some(a.Notaries)[0]
	a.note("reset of", n)
	resetNotary(a.t, a.Cluster, n)
	a.perhapsCutPowerAmidLoss(lostRecord)
}

func (a *accidents) pauseNotaries() {
	paused := a.some(a.Notaries)
	a.note("pause of", paused...)
	each(paused, (*testcluster.Node).Pause)
	a.dawdle(3 * time.Second)
	cutPower(a.t, a.some(a.Voters))
	a.dawdle(3 * time.Second)
	each(paused, (*testcluster.Node).Resume)
}

func (a *accidents) newName(kind string) string {
	a.made++
	return fmt.Sprint(kind, a.made)
}

func seatOf(i int) string { return string(rune('a' + i)) }

func (a *accidents) replaceNotary() {
	seat := a.random.IntN(len(a.Notaries))
	a.note("replacement of", a.Notaries[seat])
	a.Notaries[seat].Kill()
	a.Notaries[seat] = spareNotary(a.Cluster, a.newName("notary-"))
	a.MustRun("notary", "replace", seatOf(seat), "--with", a.Notaries[seat].Address)
	a.perhapsCutPower()
}

func (a *accidents) replaceNotaryInAPowerCut() {
	seat := a.random.IntN(len(a.Notaries))
	a.note("power cut in the replacement of", a.Notaries[seat])
	old, next := a.Notaries[seat], spareNotary(a.Cluster, a.newName("notary-"))
	replace := []string{"notary", "replace", seatOf(seat), "--with", next.Address}
	var command sync.WaitGroup
	command.Go(func() { a.Run(replace...) })
	a.dawdle(500 * time.Millisecond)
	cutPower(a.t, append(votersAndNotaries(a.Cluster), next))
	command.Wait()
	a.MustRun(replace...)
	old.Kill()
	a.Notaries[seat] = next
}

func (a *accidents) moveVoter() {
	seat := a.random.IntN(len(a.Voters))
	voter := a.Voters[seat]
	a.note("move of", voter)
	voter.Kill()
	voter.Address = a.PlanVoter(a.newName("place-")).Address
	settings := filepath.Join(voter.Dir, config.NodeFile)
	var node config.Node
	testkit.Must(a.t, jsonfile.Read(settings, &node))
	node.Address = voter.Address
	testkit.Must(a.t, jsonfile.Write(settings, node, 0o644))
	voter.Start()
	a.MustRun("move", seatOf(seat)+"="+voter.Address)
	a.perhapsCutPower()
}

func (a *accidents) restartALostVoter() {
	voter := a.some(a.Voters)[0]
	a.note("repeated restarts after a wipe of", voter)
	voter.Kill()
	voter.Wipe()
	for range 6 {
		voter.Start()
		a.dawdle(400 * time.Millisecond)
		voter.Kill()
	}
	voter.Start()
	a.perhapsCutPowerAmidLoss(lostVotes)
}

func (a *accidents) swapVoter() {
	seat := a.random.IntN(len(a.Voters))
	a.note("swap of", a.Voters[seat])
	outgoing := a.Voters[seat]
	a.Voters[seat] = candidate(a.Cluster, a.newName("voter-"))
	a.MustRun("replace", seatOf(seat), "--with", a.Voters[seat].Address)
	outgoing.Kill()
	a.perhapsCutPower()
}

func (a *accidents) swapVoterInAPowerCut() {
	seat := a.random.IntN(len(a.Voters))
	a.note("power cut in the swap of", a.Voters[seat])
	outgoing, next := a.Voters[seat], candidate(a.Cluster, a.newName("voter-"))
	replace := []string{"replace", seatOf(seat), "--with", next.Address}
	var command sync.WaitGroup
	command.Go(func() { a.Run(replace...) })
	a.dawdle(time.Second)
	cutPower(a.t, append(votersAndNotaries(a.Cluster), next))
	command.Wait()
	a.MustRun(replace...)
	outgoing.Kill()
	a.Voters[seat] = next
}
