package node_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tally/internal/node"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

const exitFailed, exitUnavailable, exitUnhealthy = 1, 3, 6

func TestEveryReceiptOutlivesARestartOfAll(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, NoNotaries: true})
	all := append(c.Learners, c.Voters...)
	load := c.StartLoad()
	restart := func(end func(*testcluster.Node)) {
		for _, n := range all {
			end(n)
		}
		for _, n := range all {
			n.Start()
		}
	}
	cutPower := func(flags ...string) {
		restart(func(n *testcluster.Node) { n.Kill(); n.LoseMark() })
		c.AwaitAlarm("", "resume_needed")
		c.MustRun(append([]string{"resume", "--never-restored", "--old-host-off"}, flags...)...)
	}
	restart((*testcluster.Node).Stop)
	load.AwaitProgress()
	restart((*testcluster.Node).Kill)
	load.AwaitProgress()
	cutPower("--no-witnesses") // The learner may have seen nothing since the stop (ledgerbook-5). It can still object.
	load.AwaitProgress()
	c.Learners[0].AwaitWitness()
	cutPower()
	load.Finish(all...)
}

// failingDisk fails one sync once it is armed. Later ones succeed, as they do on Linux.
type failingDisk struct {
	disk.OS
	armed atomic.Bool
}

type failingFile struct {
	disk.File
	disk *failingDisk
}

func (d *failingDisk) OpenFile(name string, flag int) (disk.File, error) {
	file, err := d.OS.OpenFile(name, flag)
	if err != nil || filepath.Base(filepath.Dir(name)) != "log" {
		return file, err
	}
	return failingFile{file, d}, nil
}

func (f failingFile) Sync() error {
	if f.disk.armed.CompareAndSwap(true, false) {
		return syscall.EIO
	}
	return f.File.Sync()
}

func generationOf(n *testcluster.Node, seat int) uint64 {
	memberships := n.Status().GetMemberships()
	return memberships[len(memberships)-1].GetSeats()[seat].GetGeneration()
}

func TestAFailedSyncEndsTheVoterAndARestartHealsIt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	a := c.Voters[0]
	a.Stop()
	settings, err := config.ReadNode(a.Dir)
	if err != nil {
		t.Fatal(err)
	}
	settings.MarkDir = a.MarkDir
	faulty, ended := new(failingDisk), make(chan error, 1)
	go func() {
		ended <- node.Run(c.Context(), node.Config{
			Settings: settings, MachineName: ledger.Name, Machine: ledger.Factory, FS: faulty, Logger: slog.New(slog.DiscardHandler),
		})
	}()
	c.Await(func() error { return c.Operator.Probe(t.Context(), a.Address, operator.Ready) })
	load, before := c.StartLoad(), generationOf(a, 0)

	faulty.armed.Store(true)
	if err := <-ended; !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "start the node again") {
		t.Fatalf("the voter ended with: %v", err)
	}
	load.AwaitProgress()
	a.Start()
	load.Finish(c.Voters...)
	if after := generationOf(a, 0); after <= before {
		t.Errorf("it votes again under generation %d, and had %d before its sync failed", after, before)
	}
}

func TestARebootedVoterResumesWithOnePeerOnlyOnAnOperatorsWord(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	a, b := c.Voters[0], c.Voters[1]
	load := c.StartLoad()
	c.Voters[2].Kill()
	load.AwaitProgress()
	b.Kill()
	b.LoseMark()
	b.Start()
	c.AwaitAlarm("b", "voter_unproven")
	c.MustFail(exitUnhealthy, []string{"status"}, "tally resume --never-restored --without", "no_quorum")
	c.MustFail(exitUnhealthy, []string{"health", b.Address}, "new generation")
	c.MustRun("health", "--config", b.Dir, "--live")

	c.MustFail(2, []string{"resume"}, "--never-restored")
	c.MustFail(exitUnavailable, []string{"resume", "--never-restored", "--timeout", "2s"}, "--without c")
	c.Resume("--without", "c")
	load.Finish(a, b)
}

func TestAWrongStartIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	c, other := testcluster.Start(t, testcluster.Options{Learners: 1}), testcluster.New(t, testcluster.Options{})
	a, idle := c.Voters[0], other.Voters[0]
	a.Stop()
	misspelt := filepath.Join(t.TempDir(), "node.json")
	if err := os.WriteFile(misspelt, []byte("{\n\"version\": 1,\n\"adress\": \"x:1\"}"), 0o600); err != nil {
		t.Fatal(err)
	}
	start := func(args ...string) []string {
		return append([]string{"voter", "--config", idle.Dir, "--mark-dir", idle.MarkDir}, args...)
	}
	c.MustFail(exitFailed, start("--config", misspelt), `line 3: unknown field "adress"`)
	c.MustFail(exitFailed, start("--config", c.Learners[0].Dir), "cannot run as a voter")
	c.MustFail(exitFailed, start("--config", c.Voters[1].Dir), "running already")
	c.MustFail(exitFailed, start("--retain", "1GiB"), `"retain" needs "archive"`)
	c.MustFail(exitFailed, start("--address", "0.0.0.0:7400"), "not an address that others can dial")
	c.MustFail(exitFailed, start("--data", a.DataDir), c.Genesis.ID().String(), other.Genesis.ID().String())
	c.MustFail(exitUnavailable, []string{"health", idle.Address}, "connection refused")

	a.Start()
	a.AwaitReady()
}
