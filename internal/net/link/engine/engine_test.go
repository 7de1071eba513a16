package engine

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestRandomFaults")
	seeds     = flag.Uint64("seeds", 60, "how many seeds TestRandomFaults runs")
)

func oneOf[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

func (w *world) randomPath(mtu int) path {
	p := path{
		trip: oneOf(w, 200*time.Microsecond, 12*ms, 28*ms, 150*ms), jitter: oneOf(w, 0, ms, 8*ms), mtu: mtu,
		loss: oneOf(w, 0, 0, 0.01, 0.1, 0.5), clump: oneOf(w, 1.0, 1, 8, 50),
		reorder: oneOf(w, 0, 0, 0.01, 0.3), repeat: oneOf(w, 0, 0.01, 0.2), damage: oneOf(w, 0, 0, 0.05),
		rate: oneOf(w, 0, 0, 200e3, 5e6), queue: oneOf(w, ms, 5*ms, 20*ms, 300*ms), policed: w.chance(0.2), cut: w.chance(0.1),
	}
	for flow := range Flows {
		p.stalled[flow], p.slower[flow] = w.chance(0.1), oneOf(w, 0, 0, 0, w.upTo(20*ms))
	}
	return p
}

// Both ends write while each direction of the network changes at random, and readers stop. Every byte that is read is checked,
// memory must stay within its bounds, and all must arrive once the network has healed.
func TestRandomFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			runRandomFaults(t, seed)
		})
	}
}

func runRandomFaults(t *testing.T, seed uint64) Counts {
	mtu := []int{1228, 1400, 1500, 9000, 65000}[seed%5]
	w := newWorld(t, seed, path{trip: 20 * ms, mtu: mtu}, func(c *Config) {
		c.Buffer, c.Parity, c.keyLife = []int{4 << 10, 256 << 10, 4 << 20}[seed%3], seed%7 != 0, 1<<13
	})
	for range 6 {
		for _, e := range w.ends {
			e.out.path, e.deaf = w.randomPath(mtu), w.chance(0.15)
			switch w.rand.IntN(4) {
			case 0:
				e.vote(oneOf(w, 100_000, 3_000_000), 400*ms)
			case 1:
				e.write(1 << w.rand.IntN(22))
			case 2:
				e.flood(64<<10, 30*ms)
			}
		}
		for range 10 {
			w.run(w.upTo(100 * ms))
			w.ends[0].checkBounds()
			w.ends[1].checkBounds()
		}
	}
	for _, e := range w.ends {
		e.out.path, e.deaf = path{trip: 20 * ms, mtu: mtu}, false
		e.flush()
	}
	w.run(20 * time.Second)
	for i, e := range w.ends {
		s := e.Status(e.clock())
		if e.Err() != nil || e.peer.read != e.written || s.Unacknowledged != 0 || e.sender.flying != 0 || s.Flows != Flows {
			t.Errorf("end %d wrote %d bytes and %d arrived: %v, %+v\nreplay: go test -run TestRandomFaults -seed %d -seeds 1", i, e.written, e.peer.read, e.Err(), s, seed)
		}
	}
	return w.ends[0].counts
}

func (e *end) checkBounds() {
	s, r, buffer := &e.sender, &e.receiver, e.sender.cfg.Buffer
	flying := 0
	for number := s.sent.first; number < s.sent.end; number++ {
		if p := s.sent.at(number); p.fate == open && p.kind != kindProbe {
			flying += p.size
		}
	}
	if flying != s.flying || s.stream.len() > buffer || r.stream.len()+r.held > buffer+maxSpanBytes || len(s.resends) > maxSymbols {
		e.world.t.Fatalf("at %v: %d bytes in flight, counted as %d; holding %d to send, and %d+%d received", e.world.now, flying, s.flying, s.stream.len(), r.stream.len(), r.held)
	}
}

func TestASeedReplays(t *testing.T) {
	if a, b := runRandomFaults(t, 4), runRandomFaults(t, 4); a != b || a.Lost == 0 {
		t.Errorf("two runs gave %+v and %+v", a, b)
	}
}

func TestTheLargestPacketIsFound(t *testing.T) {
	for mtu, want := range map[int]int{1280: BasePacket, 1420: 1344, 1460: 1408, 1480: 1440, 1500: 1472, 9001: 8896, 65535: 32480} {
		w := newWorld(t, 1, path{trip: 20 * ms, mtu: mtu, loss: 0.1}, nil)
		w.run(time.Second)
		for _, e := range w.ends {
			if got := e.Status(e.clock()).PacketSize; got != want {
				t.Errorf("with an MTU of %d it sends %d bytes, want %d", mtu, got, want)
			}
		}
	}
}

func TestAPathThatGrowsIsUsedAndOneThatShrinksEndsTheLink(t *testing.T) {
	w := newWorld(t, 1, path{trip: 20 * ms, mtu: 1280}, func(c *Config) { c.Patience = 2 * time.Second })
	a := w.ends[0]
	w.run(time.Second)
	a.out.mtu = 1500
	w.run(sizeRevisit)
	if got := a.Status(a.clock()).PacketSize; got != ethernetPacket {
		t.Fatalf("it sends %d bytes", got)
	}
	a.out.mtu = 1280
	a.write(1 << 20)
	w.run(2100 * ms)
	if !errors.Is(a.Err(), ErrStalled) {
		t.Errorf("the link goes on: %v", a.Err())
	}
}

func TestBlockedUDPIsFoundOnceItOpens(t *testing.T) {
	w := newWorld(t, 1, path{trip: 20 * ms, cut: true}, func(c *Config) { c.Patience = time.Second })
	a, b := w.ends[0], w.ends[1]
	w.run(time.Hour)
	if s := a.Status(a.clock()); s.Ready || s.BytesSent > 3600*1000 || b.counts.BytesSent > 0 || a.sender.sent.len() > maxPackets {
		t.Fatalf("while it is blocked: %+v, and %d bytes from the listener", s, b.counts.BytesSent)
	}
	a.out.cut, b.out.cut = false, false
	w.run(slowestProbe + 100*ms)
	if !a.Status(a.clock()).Ready || !b.Status(b.clock()).Ready {
		t.Errorf("it is not ready: %v, %v", a.Err(), b.Err())
	}
}

func TestALinkThatIsBlockedForHoursEndsBeforeItsKeysMoveOn(t *testing.T) {
	w := newWorld(t, 1, path{cut: true}, nil)
	w.run(48 * time.Hour)
	if a := w.ends[0]; !errors.Is(a.Err(), ErrStalled) || a.wire.out.epoch > 0 {
		t.Errorf("it is at key %d: %v", a.wire.out.epoch, a.Err())
	}
}

func TestAReaderThatStopsHoldsTheWriterBackAndIsNoStall(t *testing.T) {
	const buffer = 1 << 20
	w := newWorld(t, 1, path{trip: 20 * ms, loss: 0.05}, func(c *Config) { c.Buffer, c.Patience = buffer, time.Second })
	a, b := w.ends[0], w.ends[1]
	b.deaf = true
	a.flood(buffer, 5*time.Second)
	w.run(5 * time.Second)
	if a.written != 2*buffer || a.Err() != nil {
		t.Fatalf("it took %d bytes: %v", a.written, a.Err())
	}
	b.deaf, b.out.cut = false, true // so the news of the room is lost
	b.flush()
	b.out.cut = false
	w.run(time.Second)
	if b.read != a.written {
		t.Errorf("%d of %d bytes arrived", b.read, a.written)
	}
}

func TestABurstsMemoryIsGivenBack(t *testing.T) {
	w := newWorld(t, 1, path{trip: 20 * ms}, nil)
	a, b := w.ends[0], w.ends[1]
	b.deaf = true
	a.write(16 << 20)
	w.run(time.Second)
	b.deaf = false
	a.vote(1e4, 3*trimEvery)
	w.run(3 * trimEvery)
	if sending, receiving := len(a.sender.stream.items), len(b.receiver.stream.items); max(sending, receiving) > 1<<20 {
		t.Errorf("the ends keep %d and %d bytes", sending, receiving)
	}
}

func BenchmarkBothEnds(b *testing.B) {
	for _, parity := range []bool{false, true} {
		b.Run(fmt.Sprint("parity=", parity), func(b *testing.B) {
			p := newPair(func(c *Config) { c.Parity, c.MaxPacket = parity, ethernetPacket })
			p.trip = 22
			b.SetBytes(14_000)
			for b.Loop() {
				p.ends[0].Write(content[:14_000])
				p.step()
				p.ends[1].Read(p.scratch)
			}
		})
	}
}

func withAVotersPatience(c *Config) { c.Buffer, c.Patience = 16<<20, 2500*ms }

func TestFlowsWhoseRoutesDropFullPacketsStayRested(t *testing.T) {
	for tunnelled := 2; tunnelled < Flows; tunnelled++ {
		var p path
		for flow := range tunnelled {
			p.narrower[Flows-1-flow] = 1400
		}
		w := newWorld(t, 1, wide(p), withAVotersPatience)
		a := w.ends[0]
		w.run(time.Second)
		a.vote(voterRate, 10*time.Second)
		w.run(10 * time.Second)
		if rate := float64(a.peer.read) / 10; a.Err() != nil || rate < 0.95*voterRate {
			t.Errorf("with %d flows in a tunnel it carries %.1f MB/s: %v", tunnelled, rate/1e6, a.Err())
		}
	}
}

func TestALinkIsNotReadyUntilAFullPacketHasCrossedIt(t *testing.T) {
	w := newWorld(t, 1, wide(path{mtu: BasePacket - 100}), withAVotersPatience)
	for range 100 {
		w.run(100 * ms)
		if a := w.ends[0]; a.Status(a.clock()).Ready {
			t.Fatal("it is ready, and would swallow a voter's messages")
		}
	}
}
