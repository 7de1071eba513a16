package link

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"tally/internal/net/link/engine"
	"tally/internal/testing/kit/logtest"
)

func TestABusyLinkThatPausesHoldsUpNeitherItsSocketNorAnotherLink(t *testing.T) {
	t.Parallel()
	n := onLoopback(t)
	from, busy := n.link(Options{Patience: patience})
	a, b := n.link(Options{Patience: patience})
	logtest.Must(0, carry(from, busy, 1))
	busy.arrivals.mu.Lock()
	busy.arrivals.busyUntil = engine.Never
	busy.arrivals.mu.Unlock()
	logtest.Must(0, carry(a, b, 1)) // The socket's goroutine may still owe the link an answer from before,
	logtest.Must(0, carry(a, b, 1)) // but not once it has read again.

	func() {
		busy.mu.Lock()
		defer busy.mu.Unlock()
		from.Offer([]byte("held"))
		await(t, "the socket's goroutine has passed the packet on", func() bool {
			busy.arrivals.mu.Lock()
			defer busy.arrivals.mu.Unlock()
			return busy.arrivals.served
		})
		logtest.Must(0, carry(a, b, 100<<10))
	}()
	held := make([]byte, 4)
	if _, err := busy.Read(held); err != nil || string(held) != "held" {
		t.Fatalf("got %q: %v", held, err)
	}
	logtest.Must(0, carry(from, busy, 1<<20))
}

func TestArrivalsKeepTheirOrderAndTheirBound(t *testing.T) {
	t.Parallel()
	for _, size := range []int{16, 1472, 64000} {
		var a arrivals
		packets, added, atOnce, starts := make([]byte, size), uint32(0), uint32(0), 0
		add := func(at time.Duration) bool {
			binary.BigEndian.PutUint32(packets, added)
			added++
			taken, start := a.add(datagram{packets: packets, size: size, arrived: at})
			if start {
				starts++
			}
			return taken
		}
		for !add(0) {
			atOnce++
		}
		if int(atOnce) != (busyBytes-1)/size {
			t.Errorf("it was busy after %d datagrams of %d bytes", atOnce, size)
		}
		for range 2 * maxParcels * parcelBytes / max(size, 1<<10) {
			if !add(time.Hour) {
				t.Fatal("a datagram passed those that wait")
			}
		}
		next, count := atOnce, 0
		for p := a.next(); p != nil; p = a.next() {
			count++
			for _, d := range p.datagrams {
				if binary.BigEndian.Uint32(d.packets) != next || len(d.packets) != size {
					t.Fatalf("datagram %d is another", next)
				}
				next++
			}
		}
		if count != maxParcels || starts != 1 || add(2*time.Hour) {
			t.Errorf("it kept %d parcels for %d goroutines, or stayed busy", count, starts)
		}
	}
}

func TestADatagramIsCutWhereItsLinkChanges(t *testing.T) {
	t.Parallel()
	const size = 100
	d := datagram{size: size}
	for _, fill := range []byte{1, 1, 2, 1} {
		d.packets = append(d.packets, bytes.Repeat([]byte{fill}, size)...)
	}
	d.packets = append(d.packets, 1)
	for _, length := range []int{2 * size, size, size, 1} {
		wantID, wantOK := engine.ID(d.packets[:min(length, size)])
		if first, id, ok := d.cut(); len(first.packets) != length || id != wantID || ok != wantOK {
			t.Fatalf("got %d bytes for link %x, and want %d for %x", len(first.packets), id, length, wantID)
		}
	}
}
