package rig

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/process"
)

// firstBranch numbers the branches' addresses, below the notaries'.
const firstBranch = 190

// addBranches gives alice a branch, and bob one without memos. The supervisor then starts them.
func (r *Rig) addBranches() error {
	for i, owner := range []string{"alice", "bob"} {
		n := &node{Target: record.Target{Name: owner + "-branch", Address: r.address(firstBranch + i), Owner: owner, Thin: i > 0}}
		n.folder, n.host = r.bank("branches", owner), &network.Host{Name: n.Name, Address: n.Address}
		n.service = &process.Service{Program: r.plan.Binary, Start: n.host.Start, Log: filepath.Join(r.Dir, n.Name+".log"), Crashed: func(err error) { n.exit.Store(&err) }}
		err := errors.Join(r.network.Add(n.host, ""), os.MkdirAll(n.folder, 0o700))
		if err == nil && !r.plan.Packets {
			n.proxy, err = r.network.Proxy(n.host)
		}
		if err != nil {
			return err
		}
		r.branches = append(r.branches, n)
	}
	return nil
}

// Branches never changes.
func (r *Rig) Branches() []record.Target { return targets(r.branches) }

// branchArguments gives a branch its owner's present settings, which after a disaster are the successor's.
func (r *Rig) branchArguments(n *node) []string {
	var settings map[string]any
	user := r.bank("users", n.Owner)
	raw, err := os.ReadFile(filepath.Join(user, "connection.json"))
	if r.must(errors.Join(err, json.Unmarshal(raw, &settings))) {
		for _, file := range []string{"genesis", "credential", "ca"} {
			settings[file] = filepath.Join("..", "..", "users", n.Owner, settings[file].(string))
		}
		settings["proxy"] = n.proxy
		raw, err = json.Marshal(settings)
		r.must(errors.Join(err, os.WriteFile(filepath.Join(n.folder, "connection.json"), raw, 0o600)))
	}
	args := []string{"branch", "--connection", n.folder, "--data", n.data(), "--listen", n.Address}
	if n.Thin {
		args = append(args, "--no-memos")
	}
	return args
}

// restartBranches is what their owners do for a successor.
func (r *Rig) restartBranches() {
	for _, n := range r.branches {
		n.busy.Lock()
		r.kill(n)
		n.busy.Unlock()
	}
}

var branchFaults = []struct {
	kind string
	do   func(step, *node)
}{
	{"kill of a branch", func(s step, n *node) { s.kill(n) }},
	{"stop of a branch", func(s step, n *node) { s.terminate(n) }},
	{"branch wiped", func(s step, n *node) {
		s.kill(n)
		s.must(os.RemoveAll(n.data()))
	}},
	{"branch rolled back", func(s step, n *node) {
		if s.kill(n); n.copyDir != "" {
			s.must(copyTree(n.data(), n.copyDir))
		}
	}},
	{"branch cut off", func(s step, n *node) {
		defer s.cut(linksOf(n, true, true))()
		sleep(s.ctx, 3*s.hold)
	}},
}

// harmBranches runs beside the nodes' faults, since a branch's can disturb no node.
func (s step) harmBranches(end time.Time) {
	for sleep(s.ctx, time.Second); s.ctx.Err() == nil && time.Now().Before(end); sleep(s.ctx, 2*time.Second) {
		n, fault := s.branches[s.random.IntN(len(s.branches))], branchFaults[s.random.IntN(len(branchFaults))]
		s.kind, s.hold = fault.kind, time.Duration(s.random.Int64N(int64(2*time.Second)))
		n.busy.Lock()
		if n.copyDir == "" || s.random.IntN(4) == 0 {
			s.copyDisk(n)
		}
		s.begin(n)
		fault.do(s, n)
		sleep(s.ctx, s.hold)
		n.busy.Unlock()
	}
}
