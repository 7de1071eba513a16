// Package calibrate measures what the lab's network adds to a figure beyond the delay asked for.
//
// It sends an open-loop stream to an echo server in this process, over each way of connecting, and
// compares every round trip with the nominal one. The same stream over a bare socket shows how much
// of the difference is the machine's own. It needs an otherwise quiet machine.
package calibrate

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/proxy"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/process"
	"tally/internal/testing/lab/scenario"
)

// Path is a way of connecting.
type Path string

// The paths: no lab at all, a client's, and a node's.
const (
	Bare   Path = "bare"
	Dialer Path = "dialer"
	Proxy  Path = "proxy"
)

// Trial is one stream of messages, spread over some connections.
type Trial struct {
	Path                          Path
	RTT                           time.Duration
	Connections, PerSecond, Bytes int
}

// Trials resemble the traffic of the reference scenarios: clients, an idle link, a voter's lane and a catch-up.
var Trials = []Trial{
	{Bare, 0, 300, 40_000, 1000},
	{Dialer, 0, 300, 40_000, 1000},
	{Dialer, 12 * time.Millisecond, 300, 40_000, 1000},
	{Bare, 0, 1, 100, 100},
	{Proxy, 12 * time.Millisecond, 1, 100, 100},
	{Bare, 0, 1, 1000, 40_000},
	{Proxy, 12 * time.Millisecond, 1, 1000, 40_000},
	{Proxy, 28 * time.Millisecond, 1, 1000, 200_000},
	{Proxy, time.Second, 1, 1000, 40_000},
	{Proxy, 10 * time.Millisecond, 1, 2000, 250_000},
}

// Result gives the round trips less the nominal one, and the cores that the whole trial kept busy.
type Result struct {
	Least, P50, P99, P999 time.Duration
	Cores                 float64
}

// Run carries out the trial.
func (t Trial) Run(ctx context.Context, length time.Duration) (Result, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, err := t.connect(ctx)
	if err != nil {
		return Result{}, err
	}
	each := max(int(length.Seconds()*float64(t.PerSecond))/t.Connections, 1)
	excess := make([]time.Duration, each*t.Connections)
	start, before := time.Now(), process.OwnUsage()
	var group errgroup.Group
	for i, conn := range conns {
		group.Go(func() error { return t.receive(conn, start, excess[i*each:][:each]) })
	}
	if err := t.send(conns, start, len(excess)); err != nil {
		return Result{}, err
	}
	if err := group.Wait(); err != nil {
		return Result{}, err
	}
	slices.Sort(excess)
	return Result{
		Least: excess[0], P50: excess[len(excess)/2], P99: excess[len(excess)*99/100], P999: excess[len(excess)*999/1000],
		Cores: (process.OwnUsage().CPUSeconds - before.CPUSeconds) / length.Seconds(),
	}, nil
}

func (t Trial) send(conns []net.Conn, start time.Time, count int) error {
	message := make([]byte, t.Bytes)
	for i := range count {
		if early := time.Duration(i)*time.Second/time.Duration(t.PerSecond) - time.Since(start); early > 0 {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(early))), nil) // waking early only bunches the stream
		}
		binary.BigEndian.PutUint64(message, uint64(time.Since(start)))
		if _, err := conns[i%len(conns)].Write(message); err != nil {
			return err
		}
	}
	return nil
}

func (t Trial) receive(conn net.Conn, start time.Time, excess []time.Duration) error {
	message := make([]byte, t.Bytes)
	for i := range excess {
		if _, err := io.ReadFull(conn, message); err != nil {
			return err
		}
		excess[i] = time.Since(start) - time.Duration(binary.BigEndian.Uint64(message)) - t.RTT
	}
	return nil
}

// connect returns connections to an echo server. They all close when ctx ends.
func (t Trial) connect(ctx context.Context) ([]net.Conn, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	dial, err := t.dialer(ctx, listener.Addr().String())
	if err != nil {
		return nil, err
	}
	var conns []net.Conn
	for range t.Connections {
		near, err := dial(ctx, "tcp", listener.Addr().String())
		if err != nil {
			return nil, err
		}
		far, err := listener.Accept()
		if err != nil {
			return nil, errors.Join(err, near.Close())
		}
		context.AfterFunc(ctx, func() { _, _ = near.Close(), far.Close() })
		go func() { _, _ = io.Copy(far, far) }()
		conns = append(conns, near)
	}
	return conns, nil
}

func (t Trial) dialer(ctx context.Context, server string) (network.DialFunc, error) {
	if t.Path == Bare {
		return new(net.Dialer).DialContext, nil
	}
	links, err := network.New(scenario.Network{RTT: map[string]scenario.Duration{"a-b": scenario.Duration(t.RTT)}})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, links.Close)
	sender := &network.Host{Name: "sender"}
	links.Place(sender, "a")
	links.Place(&network.Host{Name: "echo", Address: server}, "b")
	if t.Path == Dialer {
		return links.Dialer(sender), nil
	}
	url, err := links.Proxy(sender)
	if err != nil {
		return nil, err
	}
	socks, err := proxy.SOCKS5("tcp", strings.TrimPrefix(url, "socks5://"), nil, proxy.Direct)
	if err != nil {
		return nil, err
	}
	return socks.(proxy.ContextDialer).DialContext, nil
}
