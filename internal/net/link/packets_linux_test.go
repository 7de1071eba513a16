package link

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/net/link/engine"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/lab/packet"
)

// wan joins two nodes by real packets of 1,500 bytes, 22 ms apart. set changes the way from the dialler.
func wan(t testing.TB) (n *nodes, set func(packet.Link)) {
	var out atomic.Pointer[packet.Link]
	out.Store(&packet.Link{})
	network, err := packet.New(packet.Config{MTU: 1500, Workers: 1, Late: func(time.Duration) {}, Link: func(from, _ netip.Addr) packet.Link {
		link := *out.Load()
		link.Delay = 11 * time.Millisecond
		if from != packet.Address(0) {
			link.Uplink = nil
		}
		return link
	}})
	if errors.Is(err, unix.EPERM) {
		t.Skip("run this as root, or under `unshare -Ur`:", err)
	}
	logtest.Must(0, err)
	t.Cleanup(network.Close)
	a, b := logtest.Must(network.Add(packet.Address(0), 0)), logtest.Must(network.Add(packet.Address(1), 0))
	return newNodes(t, packet.Address(1).String(), [2]host{a.Do, b.Do}), func(link packet.Link) {
		out.Store(&link)
		network.Changed()
	}
}

func TestRealPacketsAreMendedAndAnOutageIsTold(t *testing.T) {
	n, set := wan(t)
	a, b := n.link(Options{Parity: true, Patience: patience})
	await(t, "it finds the path's packet size", func() bool { return a.Status().PacketSize == 1472 })
	set(packet.Link{Loss: 0.1, Burst: 4, Jitter: time.Millisecond})
	bursts := 0
	await(t, "parity has mended losses", func() bool {
		if err := carry(a, b, 200<<10); err != nil {
			t.Fatalf("after %d bursts: %v\nthe sender: %+v\nthe receiver: %+v", bursts, err, a.Status(), b.Status())
		}
		bursts++
		return b.Status().Mended > 50 && a.Status().Resent > 0
	})

	set(packet.Link{Loss: 1})
	a.Offer([]byte("late"))
	await(t, "it says that it does not work", func() bool { return !a.Works() })
	set(packet.Link{})
	late := make([]byte, 4)
	if _, err := io.ReadFull(b, late); err != nil || string(late) != "late" {
		t.Fatalf("got %q: %v", late, err)
	}
	await(t, "it works again", a.Works)
}

func TestALinkThatStaysSilentFails(t *testing.T) {
	n, set := wan(t)
	a, _ := n.link(Options{Patience: 200 * time.Millisecond})
	await(t, "it works", a.Works)
	set(packet.Link{Loss: 1})
	a.Offer([]byte("lost"))
	if _, err := a.Read(make([]byte, 1)); !errors.Is(err, engine.ErrStalled) {
		t.Errorf("got %v", err)
	}
}

// flood writes to one end until the benchmark ends, and counts what the other reads.
func flood(b *testing.B, from, to net.Conn) *atomic.Int64 {
	b.Cleanup(func() { _, _ = from.Close(), to.Close() })
	go func() {
		for chunk, err := make([]byte, 64<<10), error(nil); err == nil; {
			_, err = from.Write(chunk)
		}
	}()
	read := new(atomic.Int64)
	go func() {
		for chunk := make([]byte, 256<<10); ; {
			n, err := to.Read(chunk)
			if err != nil {
				return
			}
			read.Add(int64(n))
		}
	}()
	return read
}

// BenchmarkAPathOf200Mbit gives the share of a path that a link and a TCP connection fill, alone and together.
// Run it with -benchtime 1x.
func BenchmarkAPathOf200Mbit(b *testing.B) {
	const mbit, length = 200, 10 * time.Second
	for _, c := range []struct {
		link, tcp bool
		loss      float64
		queue     time.Duration
	}{
		{true, false, 0, 20}, {true, false, 0, 5}, {true, false, 0.01, 20}, {true, false, 0.1, 20},
		{false, true, 0, 20}, {false, true, 0.001, 20}, {false, true, 0.01, 20},
		{true, true, 0, 20}, {true, true, 0, 5},
	} {
		queue := c.queue * time.Millisecond
		b.Run(fmt.Sprintf("link=%v/tcp=%v/loss=%v/queue=%v", c.link, c.tcp, c.loss, queue), func(b *testing.B) {
			n, set := wan(b)
			udpFrom, udpTo := n.link(Options{Parity: true, Rate: 128 << 20})
			tcpFrom, tcpTo := n.connect()
			await(b, "it works", udpFrom.Works)
			set(packet.Link{Loss: c.loss, Uplink: &packet.Cap{Mbit: mbit, Queue: queue}})
			read := map[string]*atomic.Int64{}
			if c.link {
				read["link-%"] = flood(b, udpFrom, udpTo)
			}
			if c.tcp {
				read["tcp-%"] = flood(b, tcpFrom, tcpTo)
			}
			time.Sleep(length)
			for unit, bytes := range read {
				b.ReportMetric(100*float64(bytes.Load())/length.Seconds()/(mbit*1e6/8), unit)
			}
		})
	}
}
