package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tally/bench/peer"
	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/report"
	"tally/internal/testing/lab/scenario"
)

// system is one of the logs under comparison.
type system struct {
	name, title string
	// source is the package of its program, and module the folder to build that in.
	source, module string
	// peer is nil for Tally. batch is the peer's best; see journal/peer-settings.md.
	peer  func(binary string) peer.System
	batch time.Duration
}

// baseline is an older Tally, built and run from a checkout of its own.
const baseline = "baseline"

// withLedger ends the name of a library that has Tally's ledger as its state machine. Otherwise it has none.
const withLedger = "+ledger"

var systems = []system{
	{name: "tally", title: "Tally", source: "tally/cmd/tally-lab", module: ".."},
	{name: baseline, title: "Tally's baseline", source: "tally/cmd/tally-lab"},
	{"etcd", "etcd", "go.etcd.io/etcd/server/v3", ".", peer.Etcd, time.Millisecond},
	{"nats", "NATS JetStream", "github.com/nats-io/nats-server/v2", ".", peer.JetStream, 5 * time.Millisecond},
	{"raft", "hashicorp/raft", "tally/bench", ".", peer.Raft, 4 * time.Millisecond},
	{"dragonboat", "Dragonboat", "tally/bench", ".", peer.Dragonboat, time.Millisecond},
	{"raft" + withLedger, "hashicorp/raft with the ledger", "tally/bench", ".", peer.Raft, 4 * time.Millisecond},
	{"dragonboat" + withLedger, "Dragonboat with the ledger", "tally/bench", ".", peer.Dragonboat, time.Millisecond},
}

func systemNamed(name string) (system, bool) {
	i := slices.IndexFunc(systems, func(s system) bool { return s.name == name })
	return systems[max(i, 0)], i >= 0
}

func checkSystem(name string) error {
	if _, known := systemNamed(name); !known {
		return fmt.Errorf("unknown system %q: use tally, baseline, etcd, nats, raft, dragonboat, raft+ledger or dragonboat+ledger", name)
	}
	return nil
}

// run carries out one scenario on fresh nodes, and deletes their data.
func (b *bench) run(ctx context.Context, name string, sc *scenario.Scenario) (*report.Report, error) {
	s, _ := systemNamed(name)
	if name == baseline {
		s.module = b.baseline
	}
	binary, err := b.build(ctx, s)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(b.dir, s.name)
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	// What the last trial left in the page cache must not be written during this one.
	syscall.Sync()
	if s.peer == nil {
		return b.runLab(ctx, binary, s.module, dir, sc)
	}
	processors, err := cluster.SetApart(b.cores, 0)
	if err != nil {
		return nil, err
	}
	defer process.Unconfine()
	options := peer.Options{Dir: dir, Batch: cmp.Or(b.batch, s.batch), MemoryCap: b.memoryGiB << 30, Processors: processors.Regions}
	if strings.HasSuffix(name, withLedger) {
		options.Accounts = sc.Load.Accounts
	}
	return peer.Run(ctx, s.peer(binary), sc, options)
}

func (b *bench) build(ctx context.Context, s system) (string, error) {
	if s.name == "etcd" && b.etcd != "" {
		return b.etcd, nil
	}
	binary, err := filepath.Abs(filepath.Join(cmp.Or(b.programs, b.dir), strings.TrimSuffix(s.name, withLedger)+"-"+path.Base(s.source)))
	if _, missing := os.Stat(binary); err != nil || missing == nil {
		return binary, err
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-C", s.module, "-o", binary, s.source).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s (run this from the bench folder): %w\n%s", s.source, err, output)
	}
	return binary, nil
}

// runLab runs Tally as anyone would, through tally-lab, with all its checks.
func (b *bench) runLab(ctx context.Context, lab, module, dir string, sc *scenario.Scenario) (*report.Report, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	input, output := filepath.Join(dir, "scenario.json"), filepath.Join(dir, "report.json")
	if err := writeJSON(input, sc); err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, lab, "run", input, "--report", output, "--dir", dir, "--voter-cores", strconv.Itoa(b.cores))
	command.Dir = module
	command.Cancel = func() error { return command.Process.Signal(os.Interrupt) }
	log, runErr := command.CombinedOutput()
	var r report.Report
	if err := readJSON(output, &r); err != nil {
		return nil, fmt.Errorf("tally-lab: %w\n%s", errors.Join(runErr, err), log)
	}
	return &r, nil
}

func writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(data, '\n'), 0o600)
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}
