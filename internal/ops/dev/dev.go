// Package dev runs a whole cluster on this machine, one process for each node, with real TLS and disks.
// Its folder is one that tally init could have made, and keeps its data from one run to the next.
package dev

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"tally/internal/base/child"
	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/storage/disk"
)

// MaxLearners keeps a slip of the finger from starting thousands of processes.
const MaxLearners = 64

// restartDelay is long enough to watch the cluster carry on without a killed node.
const restartDelay = 3 * time.Second

// Create makes a cluster in dir, unless one is there. Its nodes take consecutive ports from first.
func Create(dir string, first netip.AddrPort, learners int) (created bool, err error) {
	if _, err := os.Stat(filepath.Join(dir, config.GenesisFile)); err == nil {
		return false, nil
	}
	names := []string{"a", "b", "c"}
	for i := range learners {
		names = append(names, fmt.Sprintf("learner-%d", i+1))
	}
	names = append(names, names[:3]...) // the voters' notaries
	var nodes []site.Node
	for i, name := range names {
		address := net.JoinHostPort(first.Addr().String(), fmt.Sprint(int(first.Port())+i))
		if err := checkFree(address); err != nil {
			return false, fmt.Errorf("%w; choose other ports with --listen", err)
		}
		nodes = append(nodes, site.Node{Name: name, Address: address})
	}
	plan := site.Plan{Voters: nodes[:3], Learners: nodes[3 : 3+learners], Notaries: site.Notaries{}, Clients: []string{"alice"}}
	for _, node := range nodes[3+learners:] {
		plan.Notaries[node.Name] = node.Address
	}
	_, err = site.Init(dir, plan)
	return true, err
}

func checkFree(address string) error {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

const lockFile = "dev.lock"

// Lock claims the cluster in dir for this process.
func Lock(dir string) (io.Closer, error) {
	lock, err := disk.OS{}.Lock(filepath.Join(dir, lockFile))
	if errors.Is(err, disk.ErrLocked) {
		return nil, fmt.Errorf("tally dev is running already in %s", dir)
	}
	return lock, err
}

// Running reports whether some process has claimed the cluster in dir.
func Running(dir string) bool {
	path := filepath.Join(dir, lockFile)
	if _, err := os.Stat(path); err != nil {
		return false
	}
	lock, err := disk.OS{}.Lock(path)
	if err == nil {
		_ = lock.Close()
	}
	return errors.Is(err, disk.ErrLocked)
}

// Node is one node of the cluster.
type Node struct {
	Name    string `json:"name"`
	Role    string `json:"role"`
	Address string `json:"address"`
	Log     string `json:"log"`
	PID     int    `json:"pid"` // of its first process

	folder string
}

// Nodes reads every node's folder under dir, and checks that none of them is running.
func Nodes(dir string) ([]Node, error) {
	entries, err := os.ReadDir(site.NodeDir(dir, ""))
	if err != nil {
		return nil, err
	}
	var nodes []Node
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		folder := site.NodeDir(dir, entry.Name())
		settings, err := config.ReadNode(folder)
		if err != nil {
			return nil, err
		}
		credentials, err := pki.Load(settings.Credential, settings.CA)
		if errors.Is(err, pki.ErrRevoked) {
			continue // a voter that was replaced
		}
		if err != nil {
			return nil, err
		}
		if err := checkFree(settings.Local()); err != nil {
			return nil, fmt.Errorf("node %s: %w; stop whatever uses that port", entry.Name(), err)
		}
		nodes = append(nodes, Node{Name: entry.Name(), Role: credentials.Identity().Roles.String(), Address: settings.Address,
			Log: filepath.Join(folder, "node.log"), folder: folder})
	}
	return nodes, nil
}

func (n Node) start() (*child.Process, error) {
	return child.Start(n.Log, n.Role, "--config", n.folder, "--one-clock")
}

// Run starts the nodes and calls use, then stops them all. If a node exits before use calls ready, that ends
// use's context, and is Run's error. From then on a node that exits is reported to exited and started again.
func Run(ctx context.Context, nodes []Node, exited func(Node, error), use func(ctx context.Context, ready func()) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	s := supervisor{ready: make(chan struct{}), exited: exited}
	var tasks sync.WaitGroup
	failures := make([]error, len(nodes))
	for i := range nodes {
		process, err := nodes[i].start()
		if err != nil {
			failures[i] = err
			cancel(err)
			break
		}
		nodes[i].PID = process.PID()
		tasks.Go(func() {
			if err := s.keep(ctx, nodes[i], process); err != nil {
				failures[i] = fmt.Errorf("node %s: %w", nodes[i].Name, err)
				cancel(err)
			}
		})
	}
	err := use(ctx, func() { close(s.ready) })
	if ctx.Err() != nil {
		err = nil // it was interrupted, by the user or by one of the failures
	}
	cancel(nil)
	tasks.Wait()
	return errors.Join(append(failures, err)...)
}

type supervisor struct {
	ready  chan struct{}
	exited func(Node, error)
}

func (s supervisor) keep(ctx context.Context, n Node, process *child.Process) (err error) {
	for err == nil {
		select {
		case <-ctx.Done():
			return process.Stop()
		case <-process.Done():
		}
		select {
		case <-s.ready:
			s.exited(n, process.Wait())
		default:
			return errors.Join(errors.New("it exited while starting"), process.Wait())
		}
		if !wait.Sleep(ctx, restartDelay) {
			return nil
		}
		process, err = n.start()
	}
	return err
}
