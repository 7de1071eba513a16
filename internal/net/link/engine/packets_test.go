package engine

import (
	"bytes"
	"encoding/hex"
	"errors"
	"slices"
	"testing"
	"time"
)

// pair is two ends whose packets a test can get at. Time goes by in steps of a millisecond.
type pair struct {
	ends    [2]*Engine
	now     time.Duration
	trip    int // steps
	scratch []byte
	flying  [2][][][]byte // from each end, by step
}

func newPair(tune func(*Config)) *pair {
	p := &pair{trip: 2, scratch: make([]byte, ScratchSize)}
	for i, cfg := range configs() {
		tune(&cfg)
		p.ends[i] = New(cfg, 0)
	}
	for range 20 {
		p.step()
	}
	return p
}

// flush returns what an end sends now.
func (p *pair) flush(from int) (packets [][]byte) {
	p.ends[from].Flush(p.now, p.scratch, func(_, size int, joined []byte) {
		packets = slices.AppendSeq(packets, slices.Chunk(bytes.Clone(joined), size))
	})
	return packets
}

func (p *pair) step() {
	p.now += ms
	for from := range p.ends {
		p.flying[from] = append(p.flying[from], p.flush(from))
		if len(p.flying[from]) > p.trip/2 {
			for _, packet := range p.flying[from][0] {
				p.ends[1-from].Receive(p.now, packet)
			}
			p.flying[from] = p.flying[from][1:]
		}
	}
}

func plain(c *Config) { c.Parity, c.Buffer = false, 64<<10 }

// written returns the one packet that carries some text from the dialler.
func (p *pair) written(text string) []byte {
	p.now += 10 * time.Microsecond
	p.ends[0].Write([]byte(text))
	return p.flush(0)[0]
}

// wantIgnored checks that a packet gives nothing to read, no answer and no new address.
func (p *pair) wantIgnored(t *testing.T, to int, packet []byte, what string) {
	t.Helper()
	e := p.ends[to]
	p.flush(to)
	before, readable, ackDue := e.counts, e.Readable(), e.receiver.ackDue
	_, newest := e.Receive(p.now, bytes.Clone(packet))
	before.Rejected++
	if answers := p.flush(to); newest || len(answers) > 0 || e.counts != before || e.Readable() != readable || e.receiver.ackDue != ackDue || e.Err() != nil {
		t.Fatalf("%s was taken: %d answers, %+v, %v", what, len(answers), e.counts, e.Err())
	}
}

func TestAPacketThatIsNotAuthenticIsIgnored(t *testing.T) {
	p := newPair(plain)
	packet := p.written("pay 100")
	if bytes.Contains(packet, []byte("pay")) {
		t.Fatal("the text travels in the clear")
	}
	for bit := range 8 * len(packet) {
		flipped := bytes.Clone(packet)
		flipped[bit/8] ^= 1 << (bit % 8)
		p.wantIgnored(t, 1, flipped, "a packet with a flipped bit")
		p.wantIgnored(t, 1, packet[:bit/8], "a packet that was cut short")
	}
	p.wantIgnored(t, 1, append(bytes.Clone(packet), 0), "a longer packet")
	p.wantIgnored(t, 0, packet, "an end's own packet")
	stranger := newPair(func(c *Config) { c.Out.Secret[31], c.In.Secret[31] = 1, 1 })
	stranger.written("skipped")
	p.wantIgnored(t, 1, stranger.written("pay 100"), "another link's packet")

	p.ends[1].Receive(p.now, packet)
	if p.ends[1].Readable() != len("pay 100") {
		t.Error("the true packet was not taken")
	}
}

func TestAReplayIsIgnored(t *testing.T) {
	p := newPair(plain)
	packet := p.written("pay 100")
	p.ends[1].Receive(p.now, bytes.Clone(packet))
	p.now += ackLatest
	ack := p.flush(1)[0]
	p.ends[0].Receive(p.now, bytes.Clone(ack))
	for later := range 2 * 64 * len(seen{}.words) {
		if later%50 == 0 {
			p.wantIgnored(t, 1, packet, "a replay")
			p.wantIgnored(t, 0, ack, "a replayed ack")
		}
		p.ends[0].Write([]byte{0})
		p.step()
	}
}

func TestAPacketThatWasHeldBackDoesNotMoveItsFlow(t *testing.T) {
	p := newPair(plain)
	held := p.written("x")
	for range 4 * Flows {
		p.ends[0].Write(content[:100])
		p.step()
	}
	if _, newest := p.ends[1].Receive(p.now, held); newest || p.ends[1].counts.Rejected > 0 {
		t.Errorf("newest is %v, and %d were rejected", newest, p.ends[1].counts.Rejected)
	}
}

func TestKeysChangeAndOldOnesAreForgotten(t *testing.T) {
	const life = 100
	p := newPair(func(c *Config) { c.Parity, c.keyLife = false, life })
	late, tooLate := p.written("a"), p.written("b")
	reach := func(epoch uint64) {
		for p.ends[1].wire.in.epoch < epoch {
			p.ends[0].Write([]byte{0})
			p.step()
		}
	}
	first := p.ends[0].wire.out.current
	reach(1)
	p.ends[1].Receive(p.now, late)
	if p.ends[1].counts.Rejected > 0 {
		t.Error("a late packet under the key before was rejected")
	}
	nonce := make([]byte, first.NonceSize())
	if bytes.Equal(first.Seal(nil, nonce, nil, nil), p.ends[0].wire.out.current.Seal(nil, nonce, nil, nil)) {
		t.Error("the key is the same")
	}
	reach(2)
	p.wantIgnored(t, 1, tooLate, "a packet under a forgotten key")
}

func TestNumbersGoOnPastThirtyTwoBits(t *testing.T) {
	const start = 1<<32 - 50
	p := &pair{trip: 4, scratch: make([]byte, ScratchSize)}
	for i, cfg := range configs() {
		cfg.keyLife = 1 << 40
		e := New(cfg, 0)
		s := &e.sender
		s.sent.first, s.sent.end, s.judged, s.symbols.first, s.symbols.end = start, start, start, start, start
		e.wire.seen.end, e.wire.nextAckIn, e.wire.nextAckOut, e.receiver.symbols.first, e.receiver.symbols.end = start, start, start, start, start
		p.ends[i] = e
	}
	for i := range 2000 {
		p.ends[0].Write(content[i : i+1])
		p.step()
	}
	n, _ := p.ends[1].Read(p.scratch)
	if n < 1990 || !bytes.Equal(p.scratch[:n], content[:n]) || p.ends[1].wire.nextAckOut < 1<<32 {
		t.Errorf("%d bytes arrived: %v, %v", n, p.ends[0].Err(), p.ends[1].Err())
	}
}

// The bytes are pinned, since links of different releases must understand each other.
func TestThePacketFormatIsFixed(t *testing.T) {
	const want = "000000012d0010000726ef0efd86d45f51b90410ce35f84496cb61f736"
	w := newWire(configs()[0])
	packet := slices.Concat(make([]byte, headerSize), []byte("body"), make([]byte, tagSize))
	w.seal(header{kind: kindRepair, flow: 5, urgent: true, number: keyLife + 7}, packet)
	if got := hex.EncodeToString(packet); got != want {
		t.Errorf("got %s", got)
	}
}

// sealed is a packet from a dialler that holds the keys and says what it likes.
func (p *pair) sealed(k kind, body []byte) []byte {
	s, sealed := &p.ends[0].sender, slices.Concat(make([]byte, headerSize), body, make([]byte, tagSize))
	p.ends[0].wire.seal(header{kind: k, number: s.sent.end}, sealed)
	if k != kindAck {
		s.remember(packet{kind: kindProbe})
	}
	return sealed
}

func TestAPeerThatOverrunsTheBufferEndsTheLink(t *testing.T) {
	p := newPair(plain)
	for number := uint32(1); number < 100; number++ {
		body := order.AppendUint16(order.AppendUint32([]byte{0}, number), 1000)
		p.ends[1].Receive(p.now, p.sealed(kindSource, append(body, content[:1000]...)))
	}
	if e := p.ends[1]; !errors.Is(e.Err(), ErrProtocol) || e.receiver.held > e.receiver.buffer {
		t.Errorf("it holds %d bytes: %v", e.receiver.held, e.Err())
	}
}

func FuzzAStrangersPacket(f *testing.F) {
	f.Add(make([]byte, 60))
	f.Add(newPair(func(c *Config) { c.Out.Secret[9], c.In.Secret[9] = 1, 1 }).written("hello"))
	f.Fuzz(func(t *testing.T, packet []byte) { newPair(plain).wantIgnored(t, 1, packet, "a stranger's packet") })
}

// The input is a series of authentic packets, each a kind, a length and a body.
func FuzzAPeersPackets(f *testing.F) {
	f.Add([]byte("\x00\x09\x00\x00\x00\x00\x01\x00\x02hi" + "\x01\x09\x02\x00\x00\x00\x00\x01\x02xy" + "\x01\x08\x03\x00\x00\x00\x00\x00\x01z" + "\x02\x00"))
	body := make([]byte, ackHead+8)
	ack{largest: 30, next: 1, limit: 1 << 20}.put(body, &seen{words: [256]uint64{1<<30 | 1<<12}})
	f.Add(append([]byte{byte(kindAck), byte(len(body))}, body...))
	f.Fuzz(func(t *testing.T, input []byte) {
		p := newPair(func(c *Config) { c.Buffer, c.MaxPacket = 64<<10, ethernetPacket })
		e := p.ends[1]
		e.Write(content[:40<<10])
		for len(input) >= 2 {
			k, end := kind(input[0]&3), min(2+int(input[1]), len(input))
			p.now += time.Duration(input[0]>>2) * ms
			p.flush(1)
			e.Receive(p.now, p.sealed(k, input[2:end]))
			input = input[end:]
		}
		p.flush(1)
		if s := &e.sender; s.flying < 0 || !(s.control.window >= minWindow && s.control.window <= 64<<10) || e.Readable()+e.receiver.held > 64<<10 {
			t.Errorf("%d bytes are in flight, in a window of %v", s.flying, s.control.window)
		}
	})
}
