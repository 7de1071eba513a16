package testcluster

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/child"
	"tally/internal/net/tcp"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit/memnet"
)

// longest is the real time after which a simulated test counts as hung, since none of its own timeouts would ever end it. Most take two seconds.
const longest = 15 * time.Minute

var networks sync.Map // of the tests that run inside Simulate

// Simulate runs a test in parallel with others, under testing/synctest. The clusters that it makes run in this process, on a network in memory and on real files.
// The clock moves only when every goroutine waits, so a busy machine makes the test slower, and no timeout earlier.
//
// Any t.Run goes around it. The test cannot pause a node, start one that it has killed, start a branch, or use a real socket: see [Cluster.Dial] and [Cluster.Listen].
// Voters talk as they do through a proxy, with no UDP, and no sweep reads a client's connection.
func Simulate(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	// Files keep their real times. From a day ahead they all look old, however long the test takes.
	SimulateFrom(t, time.Now().Add(24*time.Hour), test)
}

// SimulateFrom is Simulate for a test of pinned data, which must run at the time of that data.
func SimulateFrom(t *testing.T, begin time.Time, test func(t *testing.T)) {
	t.Helper()
	t.Parallel()
	awaitPlace(t)
	defer time.AfterFunc(longest, func() {
		debug.SetTraceback("all")
		panic(t.Name() + " hangs. If a goroutine of its bubble waits for a sync.Mutex or sync.Once whose holder waits for the clock, use a channel or a wait.Mutex there.")
	}).Stop()
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(begin))
		network := memnet.New()
		networks.Store(t, network)
		t.Cleanup(func() {
			networks.Delete(t)
			network.Close()
			time.Sleep(Patience) // The clock stops when the test ends, and a goroutine that still waits then is a panic.
		})
		test(t)
	})
}

// Parallel is t.Parallel for a helper that is also called inside Simulate, where that is forbidden.
func Parallel(t *testing.T) {
	if networkOf(t) == nil {
		t.Parallel()
	}
}

func networkOf(t testing.TB) *memnet.Network {
	if network, found := networks.Load(t); found {
		return network.(*memnet.Network)
	}
	return nil
}

// Dial is the Dial of every client and transport that a test makes by hand. Outside Simulate it is nil, which means plain TCP.
// Inside, one that lacks it finds every node refusing, which a test of refusals could take for success.
func (c *Cluster) Dial() transport.DialFunc {
	if c.network == nil {
		return nil
	}
	return c.network.Host().DialContext
}

// Narrow is as in [memnet.Network.Narrow]. It needs Simulate.
func (c *Cluster) Narrow(rate int) { c.network.Narrow(rate) }

// Listen takes a free port on the cluster's network, for a mock.
func (c *Cluster) Listen() net.Listener {
	c.t.Helper()
	listen := tcp.Listen
	if c.network != nil {
		listen = c.network.Host().Listen
	}
	listener, err := listen(c.t.Context(), "127.0.0.1:0")
	c.must(err)
	return listener
}

// Party loads the node's folder, for a mock that acts as that node.
func (n *Node) Party() config.Party {
	n.cluster.t.Helper()
	settings, err := config.ReadNode(n.Dir)
	n.cluster.must(err)
	return n.cluster.load(settings.Access)
}

func (c *Cluster) load(access config.Access) config.Party {
	c.t.Helper()
	config.SetNetwork(&access, c.newHost())
	party, err := access.Load()
	c.must(err)
	return party
}

// newHost is nil outside Simulate.
func (c *Cluster) newHost() tcp.Network {
	if c.network == nil {
		return nil
	}
	return c.network.Host()
}

func (c *Cluster) needProcesses() {
	c.t.Helper()
	if c.network != nil {
		c.t.Fatal("this step needs a real process, so the test cannot run inside testcluster.Simulate")
	}
}

// guest is a tally command that runs in the test's process.
type guest struct {
	host *memnet.Host
	stop context.CancelFunc
	done chan struct{}
	err  error
}

func startGuest(host *memnet.Host, logPath string, args []string) (*guest, error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	program, args := programFor(args)
	program.Network = host
	ctx, stop := context.WithCancel(context.Background())
	g := &guest{host: host, stop: stop, done: make(chan struct{})}
	go func() {
		defer close(g.done)
		defer log.Close()
		defer host.Close() // The kernel does the same for a process that exits.
		defer stop()
		if code := program.Main(ctx, args, strings.NewReader(""), log, log); code != 0 {
			g.err = fmt.Errorf("exit status %d; %s ends:\n%s", code, logPath, child.LogTail(logPath, 5))
		}
	}()
	return g, nil
}

func (g *guest) Done() <-chan struct{} { return g.done }

func (g *guest) Wait() error {
	<-g.done
	return g.err
}

func (g *guest) Stop() error {
	g.stop()
	select {
	case <-g.done:
		return g.err
	case <-time.After(child.StopGrace):
		return errors.New("it did not stop within " + child.StopGrace.String())
	}
}
