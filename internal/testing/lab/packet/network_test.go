package packet

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/testing/kit/logtest"
)

// pair is two hosts and the link between them, which is the same each way.
type pair struct {
	*Network
	a, b *Host
	link atomic.Pointer[Link]
}

func start(t *testing.T, link Link) *pair { return startWithCrowd(t, link, Crowd{}) }

func startWithCrowd(t *testing.T, link Link, crowd Crowd) *pair {
	p := new(pair)
	p.link.Store(&link)
	var err error
	p.Network, err = New(Config{MTU: 1500, Workers: 1, Crowd: crowd, Late: func(time.Duration) {}, Link: func(_, _ netip.Addr) Link { return *p.link.Load() }})
	if errors.Is(err, unix.EPERM) {
		t.Skip("run this as root, or under `unshare -Ur`:", err)
	}
	logtest.Must(0, err)
	t.Cleanup(p.Close)
	p.a, p.b = logtest.Must(p.Add(Address(0), 0)), logtest.Must(p.Add(Address(300), 0))
	return p
}

func (p *pair) dial(t *testing.T, to net.Addr) net.Conn {
	conn := logtest.Must(p.a.Dial(t.Context(), new(net.Dialer), to.Network(), to.String()))
	t.Cleanup(func() { conn.Close() })
	logtest.Must(0, conn.SetDeadline(time.Now().Add(time.Minute)))
	return conn
}

func (p *pair) listenUDP(t *testing.T) (receiver net.PacketConn) {
	logtest.Must(0, p.b.Do(func() (err error) {
		receiver, err = net.ListenPacket("udp", p.b.address.String()+":0")
		return err
	}))
	t.Cleanup(func() { receiver.Close() })
	logtest.Must(0, receiver.SetDeadline(time.Now().Add(time.Minute)))
	return receiver
}

func receive(from net.PacketConn) []byte {
	room := make([]byte, 1<<16)
	size, _, err := from.ReadFrom(room)
	return room[:logtest.Must(size, err)]
}

func TestTCPIsIntactUnderLossAndCaps(t *testing.T) {
	p := start(t, Link{Delay: time.Millisecond, Loss: 0.01, Downlink: &Cap{Mbit: 400, Queue: 5 * time.Millisecond}})
	var listener net.Listener
	logtest.Must(0, p.b.Do(func() (err error) {
		listener, err = net.Listen("tcp", p.b.address.String()+":0")
		return err
	}))
	defer listener.Close()
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	sender, began := p.dial(t, listener.Addr()), time.Now()
	go func() {
		_, _ = sender.Write(data)
		sender.Close()
	}()
	receiver := logtest.Must(listener.Accept())
	defer receiver.Close()
	if got, err := io.ReadAll(receiver); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("got %d bytes of %d, or other ones: %v", len(got), len(data), err)
	}
	if took := time.Since(began); took < 160*time.Millisecond {
		t.Errorf("the data passed the cap in %v", took)
	}
	// Headers add 3.6%, and resends at least the loss.
	if sent := p.a.BytesSent(); sent < int64(len(data))*104/100 || p.Unplanned() > 0 {
		t.Errorf("%d bytes were sent, and %d frames dropped unplanned", sent, p.Unplanned())
	}
}

func TestACrowdsWorkersShareItsConnectionsAndNoOthers(t *testing.T) {
	for first, want := range map[int][4]bool{300: {false, true, true, true}, 301: {true, false, false, false}} {
		p := startWithCrowd(t, Link{}, Crowd{Workers: 3, First: Address(first)})
		logtest.Must(0, errors.Join(p.a.ServeCrowd(), p.b.ServeCrowd()))
		receiver := p.listenUDP(t)
		for range 100 {
			sender := p.dial(t, receiver.LocalAddr())
			logtest.Must(sender.Write([]byte("there")))
			logtest.Must(receiver.WriteTo(receive(receiver), sender.LocalAddr()))
			logtest.Must(sender.Read(make([]byte, 10)))
		}
		if first, last := p.a.ports[0].prompt.Load(), p.a.ports[len(want)].prompt.Load(); first || last != want[0] {
			t.Errorf("datagrams took the first port: %v, and the last: %v", first, last)
		}
		for i, used := range want {
			_, there := p.a.ports[i].lines.Load(p.b)
			_, back := p.b.ports[i].lines.Load(p.a)
			if there != used || back != used {
				t.Errorf("with clients from host %d on, port %d was used: %v and %v", first, i, there, back)
			}
		}
	}
}

func TestDelayIsNeverShortAndCanChange(t *testing.T) {
	p := start(t, Link{})
	receiver := p.listenUDP(t)
	sender := p.dial(t, receiver.LocalAddr())
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 5 * time.Millisecond} {
		p.link.Store(&Link{Delay: delay})
		p.Changed()
		sent := time.Now()
		logtest.Must(sender.Write(make([]byte, 4000))) // in three fragments
		if size := len(receive(receiver)); size != 4000 || time.Since(sent) < delay {
			t.Errorf("with a delay of %v, %d bytes came after %v", delay, size, time.Since(sent))
		}
	}
}

func TestOffloadedDatagramsAreLostOneByOne(t *testing.T) {
	const datagrams, size = 50, 1000
	p := start(t, Link{Loss: 0.2})
	receiver := p.listenUDP(t)
	sender := p.dial(t, receiver.LocalAddr()).(*net.UDPConn)
	logtest.Must(0, logtest.Must(sender.SyscallConn()).Control(func(fd uintptr) {
		logtest.Must(0, unix.SetsockoptInt(int(fd), unix.IPPROTO_UDP, unix.UDP_SEGMENT, size))
	}))
	var data []byte
	for i := range byte(datagrams) {
		data = append(data, bytes.Repeat([]byte{i}, size)...)
	}
	logtest.Must(sender.Write(data))
	for range 20 { // one of these ends the count
		logtest.Must(sender.Write([]byte("end")))
	}
	arrived := 0
	for got := receive(receiver); string(got) != "end"; got = receive(receiver) {
		if bytes.Count(got, got[:1]) != size {
			t.Fatalf("a datagram of %d bytes is not one of those sent", len(got))
		}
		arrived++
	}
	if arrived < datagrams/2 || arrived == datagrams {
		t.Errorf("%d of %d arrived", arrived, datagrams)
	}
}

func TestAStallStopsOnlyTheBusiestFlow(t *testing.T) {
	p := start(t, Link{CountFlows: true})
	receiver := p.listenUDP(t)
	busy, quiet := p.dial(t, receiver.LocalAddr()), p.dial(t, receiver.LocalAddr())
	expect := func(from net.Conn, text string) {
		t.Helper()
		logtest.Must(from.Write([]byte(text)))
		if got := string(receive(receiver)); got != text {
			t.Fatalf("got %q, want %q", got, text)
		}
	}
	expect(quiet, "a little")
	expect(busy, "a good deal more than that")
	lift := p.b.StallBusiest(p.a)
	logtest.Must(busy.Write([]byte("dropped")))
	expect(quiet, "passes")
	lift()
	expect(busy, "passes again")
}

// BenchmarkATripBesideACrowd times a link of 2 ms while thousands of goroutines wait for the process's other processors.
func BenchmarkATripBesideACrowd(b *testing.B) {
	var frames, late atomic.Int64
	network := logtest.Must(New(Config{
		MTU: 1500, Workers: 1,
		Link: func(_, _ netip.Addr) Link { return Link{Delay: 2 * time.Millisecond} },
		Late: func(by time.Duration) { _, _ = frames.Add(1), late.Add(int64(by)) },
	}))
	defer network.Close()
	from, _ := logtest.Must(network.Add(Address(0), 0)), logtest.Must(network.Add(Address(1), 0))
	sender := logtest.Must(from.Dial(b.Context(), new(net.Dialer), "udp", netip.AddrPortFrom(Address(1), 9).String()))
	defer sender.Close()
	b.SetParallelism(1000)
	b.RunParallel(func(turns *testing.PB) {
		for turns.Next() {
			for began := time.Now(); time.Since(began) < 200*time.Microsecond; {
				continue
			}
			_, _ = sender.Write(nil) // Nobody listens.
			runtime.Gosched()
		}
	})
	b.ReportMetric(float64(late.Load())/1e6/float64(max(frames.Load(), 1)), "late-ms")
}

func TestAHeldPacketArrivesLateAndIsNotLost(t *testing.T) {
	until := time.Now().Add(300 * time.Millisecond)
	p := start(t, Link{NotBefore: until})
	receiver := p.listenUDP(t)
	logtest.Must(p.dial(t, receiver.LocalAddr()).Write([]byte("held")))
	if got := receive(receiver); string(got) != "held" || time.Now().Before(until) {
		t.Errorf("got %q, %v early", got, time.Until(until))
	}
}

func TestAWireGoesRoundTheLink(t *testing.T) {
	p := start(t, Link{Loss: 1})
	logtest.Must(0, p.a.Wire(p.b))
	var listener net.Listener
	logtest.Must(0, p.b.Do(func() (err error) {
		listener, err = net.Listen("tcp", p.b.address.String()+":0")
		return err
	}))
	defer listener.Close()
	if p.dial(t, listener.Addr()); p.a.BytesSent() != 0 {
		t.Errorf("the link saw %d bytes", p.a.BytesSent())
	}
}

func TestAFilterDropsWhatItIsToldToWhileItIsOpen(t *testing.T) {
	p := start(t, Link{})
	var filter *Filter
	err := p.b.Do(func() (err error) {
		filter, err = NewFilter()
		return err
	})
	if errors.Is(err, unix.EPROTONOSUPPORT) || errors.Is(err, unix.EOPNOTSUPP) {
		t.Skip("this kernel has no nftables:", err)
	}
	logtest.Must(0, err)
	// The loopback carries a packet within the write, so none is still on its way when the filter changes.
	receiver := p.listenUDP(t)
	sender := logtest.Must(p.b.Dial(t.Context(), new(net.Dialer), "udp", receiver.LocalAddr().String()))
	defer sender.Close()
	var many []netip.Addr
	for n := range 2 * addressesAtOnce {
		many = append(many, Address(n))
	}
	for want, lift := range []func(){func() { logtest.Must(0, filter.Drop(many[:1])) }, filter.Close} {
		logtest.Must(0, filter.Drop(many))
		logtest.Must(sender.Write([]byte("dropped")))
		lift()
		logtest.Must(sender.Write([]byte{byte(want)}))
		if got := receive(receiver); !bytes.Equal(got, []byte{byte(want)}) {
			t.Errorf("got %q", got)
		}
	}
}
