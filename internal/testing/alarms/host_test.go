package alarms_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/node"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/machine"
)

// host runs one node of a cluster in the test's own process, where its disk and clock can be made to misbehave.
type host struct {
	*testcluster.Node
	t        *testing.T
	cluster  *testcluster.Cluster
	settings config.Node
	disk     *disktest.Faulty
	machine  machine.Factory
	free     atomic.Uint64 // what the disk reports, of 100 GiB
	ahead    atomic.Int64  // of the true time
	oneClock bool
	role     pki.Roles // needed only for a notary
	stop     func()
}

// newHost takes over a node that is not running.
func newHost(t *testing.T, c *testcluster.Cluster, n *testcluster.Node) *host {
	h := &host{Node: n, t: t, cluster: c, settings: logtest.Must(config.ReadNode(n.Dir)), disk: disktest.Wrap(disk.OS{}), machine: ledger.Factory}
	h.free.Store(roomy)
	h.settings.MarkDir = n.MarkDir
	return h
}

const roomy = 90 << 30

type hostDisk struct {
	*disktest.Faulty
	free *atomic.Uint64
}

// Space does not depend on what else fills the machine that runs the test.
func (d hostDisk) Space(string) (disk.Space, error) {
	return disk.Space{Free: d.free.Load(), Total: 100 << 30}, nil
}

func (h *host) start() {
	h.AwaitVacant()
	log := logtest.Must(os.OpenFile(filepath.Join(h.Dir, "node.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	logger := slog.New(slog.NewTextHandler(log, nil))
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() {
		err := node.Run(ctx, node.Config{
			Role: h.role, Settings: h.settings, MachineName: ledger.Name, Machine: h.machine, Logger: logger, FS: hostDisk{h.disk, &h.free},
			Clock: func() time.Time { return time.Now().Add(time.Duration(h.ahead.Load())) }, OneClock: h.oneClock,
		})
		logger.Warn("ended", "error", err)
	})
	h.stop = func() {
		cancel()
		running.Wait()
		_ = log.Close()
	}
	h.t.Cleanup(h.stop)
}

func (h *host) awaitReady() {
	h.t.Helper()
	h.cluster.Await(func() error { return h.cluster.Operator.Probe(h.t.Context(), h.Address, operator.Ready) })
}

// fail has an operation give an error on the files whose paths hold a text.
func (h *host) fail(operation, within string, err error) {
	h.disk.Set(func(op, name string) error {
		if op == operation && strings.Contains(strings.TrimPrefix(name, h.DataDir), within) {
			return err
		}
		return nil
	})
}

func (h *host) slow(operation string, by time.Duration) {
	h.disk.Set(func(op, _ string) error {
		if op == operation {
			time.Sleep(by)
		}
		return nil
	})
}

// hostVoter starts a cluster, and moves its first voter into the test's process.
func hostVoter(t *testing.T) (*testcluster.Cluster, *host) {
	return hostVoterOf(t, testcluster.Options{})
}

func hostVoterOf(t *testing.T, options testcluster.Options) (*testcluster.Cluster, *host) {
	t.Parallel()
	c := testcluster.Start(t, options)
	c.Voters[0].Stop()
	a := newHost(t, c, c.Voters[0])
	a.start()
	a.awaitReady()
	return c, a
}
