package peer

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"tally/internal/base/wait"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/scenario"
)

// cluster is a peer's three processes on the lab's network.
type cluster struct {
	system  System
	options Options
	network *network.Network
	nodes   [regions]node
	clients [regions]*network.Host
}

type node struct {
	// api and link are the node's two ports: for clients, and for the other nodes.
	api, link *network.Host
	// door is the address that the node advertises to the others; it leads to link.
	door net.Listener

	mu      sync.Mutex
	process *exec.Cmd
	// spent is the processor time of its processes that have ended.
	spent time.Duration
}

func (c *cluster) start(ctx context.Context) error {
	if err := c.place(); err != nil {
		return err
	}
	for i := range c.nodes {
		if err := c.launch(i); err != nil {
			return err
		}
	}
	if err := eventually(ctx, "start the cluster", func(ctx context.Context) error { return c.system.connect(ctx, c) }); err != nil {
		log, _ := os.ReadFile(c.path(0, "log"))
		return fmt.Errorf("%w; node a's log ends with %q", err, log[max(0, len(log)-1000):])
	}
	return nil
}

// place gives the nodes their ports and puts them and the clients on the network.
func (c *cluster) place() (err error) {
	for i, region := range scenario.Regions {
		n := &c.nodes[i]
		c.clients[i], n.api, n.link = &network.Host{}, &network.Host{}, &network.Host{}
		for _, host := range []*network.Host{n.api, n.link} {
			reserved, err := listen()
			if err != nil {
				return err
			}
			// All are held until all are chosen, so that none is chosen twice.
			defer func() { _ = reserved.Close() }()
			host.Address = reserved.Addr().String()
			c.network.Place(host, region)
		}
		c.network.Place(c.clients[i], region)
		if n.door, err = listen(); err != nil {
			return err
		}
		go c.serveDoor(n)
	}
	return nil
}

func (c *cluster) path(node int, suffix string) string {
	return filepath.Join(c.options.Dir, string(scenario.Regions[node])+"."+suffix)
}

// dial connects a region's clients to a node.
func (c *cluster) dial(ctx context.Context, region, node int) (net.Conn, error) {
	return c.network.Dialer(c.clients[region])(ctx, "tcp", c.nodes[node].api.Address)
}

func (c *cluster) launch(i int) error {
	argv, err := c.system.command(c, i)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(c.path(i, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	process := exec.Command(argv[0], argv[1:]...)
	process.Stdout, process.Stderr = log, log
	process.Env = append(os.Environ(), "GOGC=400", fmt.Sprint("GOMEMLIMIT=", c.options.MemoryCap/4*3))
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	n := &c.nodes[i]
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := process.Start(); err != nil {
		return err
	}
	n.process = process
	return unix.Prlimit(process.Process.Pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: c.options.MemoryCap, Max: c.options.MemoryCap}, nil)
}

// pid is zero while the node is down.
func (n *node) pid() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return 0
	}
	return n.process.Process.Pid
}

func (n *node) signal(signal syscall.Signal) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.process == nil {
		return
	}
	_ = n.process.Process.Signal(signal) // it may have died of its memory cap
	if signal == syscall.SIGKILL {
		_ = n.process.Wait()
		n.spent += n.process.ProcessState.UserTime() + n.process.ProcessState.SystemTime()
		n.process = nil
	}
}

func (c *cluster) stop() {
	for i := range c.nodes {
		c.nodes[i].signal(syscall.SIGKILL)
		if door := c.nodes[i].door; door != nil {
			_ = door.Close()
		}
	}
}

func (c *cluster) cpuSeconds() (seconds [regions]float64) {
	for i := range c.nodes {
		seconds[i] = c.nodes[i].spent.Seconds()
		if process, err := procfs.NewProc(c.nodes[i].pid()); err == nil {
			if stat, err := process.Stat(); err == nil {
				seconds[i] += stat.CPUTime()
			}
		}
	}
	return seconds
}

// serveDoor puts the other nodes' connections on the network. These peers advertise one address
// to all, so the delay to apply follows from which process holds the connection's other end.
func (c *cluster) serveDoor(to *node) {
	for {
		conn, err := to.door.Accept()
		if err != nil {
			return
		}
		go func() {
			defer func() { _ = conn.Close() }()
			from := c.dialler(conn)
			if from == nil {
				return
			}
			onward, err := c.network.Dialer(from.link)(context.Background(), "tcp", to.link.Address)
			if err != nil {
				return
			}
			go func() {
				_, _ = io.Copy(onward, conn)
				_ = onward.Close()
			}()
			_, _ = io.Copy(conn, onward)
		}()
	}
}

// dialler finds the node that opened a connection, or nil.
func (c *cluster) dialler(conn net.Conn) *node {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	sockets, _ := proc.NetTCP() //nolint:staticcheck // its replacement is a raw netlink library, too much for one table
	for _, socket := range sockets {
		if int(socket.LocalPort) != conn.RemoteAddr().(*net.TCPAddr).Port || int(socket.RemPort) != conn.LocalAddr().(*net.TCPAddr).Port {
			continue
		}
		for i := range c.nodes {
			if process, err := proc.Proc(c.nodes[i].pid()); err == nil {
				if files, _ := process.FileDescriptorTargets(); slices.Contains(files, fmt.Sprintf("socket:[%d]", socket.Inode)) {
					return &c.nodes[i]
				}
			}
		}
	}
	return nil
}

// carryOut waits for an event's time, and returns when it is over.
func (c *cluster) carryOut(ctx context.Context, event scenario.Event, start time.Time) error {
	if !wait.Sleep(ctx, time.Until(start.Add(event.At.D()))) {
		return ctx.Err()
	}
	target := event.Target.Region.Index()
	if event.Target.Kind == scenario.Fastest {
		err := eventually(ctx, "find the leader", func(ctx context.Context) (err error) {
			target, err = c.system.leader(ctx)
			return err
		})
		if err != nil {
			return err
		}
	} else if event.Target.Kind != scenario.Seat {
		return fmt.Errorf("%s: on a peer, the target must be one voter", event)
	}
	n := &c.nodes[target]
	switch event.Do {
	case scenario.Kill:
		n.signal(syscall.SIGKILL)
		wait.Sleep(ctx, event.For.D())
		return c.launch(target)
	case scenario.Pause:
		n.signal(syscall.SIGSTOP)
		defer n.signal(syscall.SIGCONT)
	case scenario.Slow:
		links := func(from, to *network.Host) bool {
			return from == n.api || from == n.link || to == n.api || to == n.link
		}
		defer c.network.Impose(network.Fault{Links: links, Delay: event.Delay.D()})()
	default:
		return fmt.Errorf("%s: on a peer, the action must be kill, pause or slow", event)
	}
	wait.Sleep(ctx, event.For.D())
	return nil
}
