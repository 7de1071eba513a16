package packet

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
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

func start(t *testing.T, link Link) *pair {
	p := new(pair)
	p.link.Store(&link)
	var err error
	p.Network, err = New(Config{MTU: 1500, Workers: 1, Late: func(time.Duration) {}, Link: func(_, _ netip.Addr) Link { return *p.link.Load() }})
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
