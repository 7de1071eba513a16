package successor_test

import (
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/successor"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/verify"
)

// drill is a cluster whose operator follows docs/successor.md.
type drill struct {
	*testcluster.Cluster
	t     *testing.T
	files []string
}

func (d *drill) submit(command client.Command, seenBy ...*testcluster.Node) client.Receipt {
	d.t.Helper()
	admin := d.Client("admin")
	defer admin.Close()
	receipt, err := admin.Submit(d.Context(), command)
	testkit.Must(d.t, err)
	for _, n := range seenBy {
		d.balance(n, receipt)
	}
	return receipt
}

func (d *drill) balance(n *testcluster.Node, after client.Receipt) (balance int64) {
	d.t.Helper()
	settings := d.ClientConfig("admin", n)
	settings.Unproved = !d.Genesis.BornSwitched() // Rules 1 prove no balance.
	reader := logtest.Must(client.NewReader(settings))
	defer reader.Close()
	d.Await(func() error {
		b, err := reader.Balance(d.Context(), 1, after.Fresh())
		balance = b.Balance
		return err
	})
	return balance
}

func pay(amount int64) client.Command {
	return client.LedgerCommand(ledger.Transfer{To: 1, Amount: amount}, "memo")
}

func (d *drill) fence(nodes ...*testcluster.Node) {
	for _, n := range nodes {
		d.files = append(d.files, filepath.Join(d.t.TempDir(), n.Name+".json"))
		d.MustRun("successor", "fence", d.files[len(d.files)-1], "--config", n.Dir)
	}
}

func (d *drill) found(voters ...*testcluster.Node) []string {
	args := append([]string{"successor", "found", d.Dir}, d.files...)
	for _, n := range voters {
		args = append(args, "--voter", n.Name+"="+n.Address)
	}
	return args
}

func (d *drill) join(n *testcluster.Node, flags ...string) []string {
	return append([]string{"successor", "join", filepath.Join(d.Dir, config.GenesisFile), "--config", n.Dir, "--mark-dir", n.MarkDir}, flags...)
}

func TestSuccessorInheritsTheLongestPrefix(t *testing.T) {
	t.Parallel()
	d := &drill{Cluster: testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 3}), t: t}
	a, longest, ahead, rebooted := d.Voters[0], d.Learners[0], d.Learners[1], d.Learners[2]
	d.submit(client.LedgerCommand(ledger.Open{Issuing: true}, ""))
	d.submit(client.LedgerCommand(ledger.Open{Account: 1}, ""), a, rebooted)
	a.Stop()
	rebooted.Stop()
	rebooted.LoseMark()
	kept := pay(10)
	keptReceipt := d.submit(kept, longest)
	longest.Stop()
	d.submit(pay(200), ahead) // Only a learner that the operator does not hear from has this one.
	ahead.Stop()
	d.Voters[1].Kill()
	d.Voters[2].Kill()

	old, newD, newE := d.Genesis, d.PlanVoter("d"), d.PlanVoter("e")
	d.fence(a, longest)
	d.MustFail(1, d.found(newD), "2 new voters are needed")
	d.MustFail(1, d.found(newD, d.Voters[1]), "has been used")
	d.MustRun(append(d.found(newD, newE), "--dry-run")...)
	d.MustFail(1, d.join(a), "no successor")
	d.MustRun(d.found(newD, newE)...)
	d.Reload()

	d.MustRun(d.join(a)...)
	d.MustRun(d.join(longest)...)
	for n, why := range map[*testcluster.Node]string{ahead: "inherits", rebooted: "lost the mark"} {
		d.MustFail(4, d.join(n), why, "--override")
		// Handing it the genesis by hand is no way around that.
		path := filepath.Join(n.Dir, config.GenesisFile)
		testkit.Must(d.t, jsonfile.Write(path, d.Genesis, 0o644))
		if n.Start(); n.Wait() == nil {
			t.Errorf("%s followed the successor with no override", n.Name)
		}
		d.MustRun(d.join(n, "--override")...)
	}
	nodes := []*testcluster.Node{a, newD, newE, longest, ahead, rebooted}
	for _, n := range nodes {
		n.Start()
	}

	if again := d.submit(kept); again.Index != keptReceipt.Index || again.Certificate.Cluster == old.ID() {
		t.Errorf("a resend of the entry at index %d got index %d from cluster %v", keptReceipt.Index, again.Index, again.Certificate.Cluster)
	}
	for _, n := range nodes {
		n.AwaitReady()
	}
	a.Kill() // The new voters must be a quorum by themselves.
	last := d.submit(pay(3000))
	for _, n := range nodes[1:] {
		if got := d.balance(n, last); got != 3010 {
			t.Errorf("%s has the balance %d", n.Name, got)
		}
	}
	if abandoned, _ := filepath.Glob(filepath.Join(ahead.DataDir, "abandoned-*", "log")); len(abandoned) != 1 {
		t.Error("the dropped entries were not kept")
	}
}

func TestFoundRefusesFilesThatProveNothing(t *testing.T) {
	t.Parallel()
	d := &drill{Cluster: testcluster.Start(t, testcluster.Options{NoNotaries: true}), t: t}
	d.submit(client.LedgerCommand(ledger.Open{Account: 1}, ""), d.Voters[0])
	d.MustFail(1, []string{"successor", "fence", filepath.Join(t.TempDir(), "a.json"), "--config", d.Voters[0].Dir}, "stop that node first")
	d.Voters[0].Stop()
	d.fence(d.Voters[0])
	whole, args := logtest.Must(os.ReadFile(d.files[0])), d.found(d.PlanVoter("d"), d.PlanVoter("e"))
	for want, spoil := range map[string]func(*successor.Survivor){
		"not certified":            func(s *successor.Survivor) { s.Certificate.Size++ },
		"unknown membership epoch": func(s *successor.Survivor) { s.Handovers = nil },
		"another cluster":          func(s *successor.Survivor) { s.Cluster[0]++ },
		"with its attachments":     func(s *successor.Survivor) { s.Thin, s.Stretch = true, nil }, // It may have held a vote.
	} {
		var s successor.Survivor
		testkit.Must(d.t, jsonfile.Decode(whole, &s))
		spoil(&s)
		testkit.Must(d.t, jsonfile.Write(d.files[0], s, 0o644))
		d.MustFail(1, args, want)
	}
	if genesis := logtest.Must(config.ReadGenesis(filepath.Join(d.Dir, config.GenesisFile))); genesis.ID() != d.Genesis.ID() {
		t.Error("a refusal changed the genesis")
	}
}

func TestEvidenceCommand(t *testing.T) {
	t.Parallel()
	d := &drill{Cluster: testcluster.New(t, testcluster.Options{NoNotaries: true}), t: t}
	log := logtest.New("evidence")
	fork := log.Fork()
	longer := log.Fill(5).Certificate
	genesis, file := filepath.Join(t.TempDir(), "genesis.json"), filepath.Join(t.TempDir(), "conflict.json")
	testkit.Must(d.t, jsonfile.Write(genesis, log.Genesis, 0o644))
	testkit.Must(d.t, jsonfile.Write(file, verify.Conflict{
		Version: verify.ConflictVersion, Shorter: fork.Append(logtest.Entry(9)).Certificate, Longer: longer,
		Root: log.Tree.Frontier(1).Root(), Proof: log.Tree.Consistency(1, 5),
	}, 0o644))
	d.MustRun("evidence", file, "--genesis", genesis)
	d.MustFail(6, []string{"evidence", file, "--genesis", filepath.Join(d.Dir, config.GenesisFile)}, "proves no conflict")
}

func TestASuccessorIsBornUnderItsAncestorsRules(t *testing.T) {
	t.Parallel()
	for name, unswitched := range map[string]bool{"new": false, "of the second release": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := newDrill(t, testcluster.Options{NoNotaries: true, Unswitched: unswitched})
			born := d.Genesis.BirthRules()
			d.Voters[0].Stop()
			d.fence(d.Voters[0])
			if f := d.mustFound(d.found(d.PlanVoter("d"), d.PlanVoter("e")), "--without-archive"); f.Genesis.BirthRules() != born {
				t.Errorf("a cluster born under rules %d has a successor born under rules %d", born, f.Genesis.BirthRules())
			}
		})
	}
}

func TestFenceReadsAFinishedUpgradeFromTheLog(t *testing.T) {
	t.Parallel()
	d := newDrill(t, testcluster.Options{Unswitched: true})
	d.MustRun("upgrade", "finish")
	d.submit(pay(1), d.Voters[0])
	d.fenceAnew(d.Voters[0])
	if s := logtest.Must(successor.ReadSurvivor(d.files[0])); s.Rules != verify.Rules {
		t.Errorf("the file has rules %d", s.Rules)
	}
	d.MustRun(append(d.found(d.planVoters("d", "e")...), "--dry-run")...) // Under rules 1 it would ask for the archive.
}
