package mesh

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/feed/feedtest"
	"tally/internal/feed/local"
	"tally/internal/feed/roster"
	"tally/internal/feed/stripe"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// spoiling tampers with chunks and parts only, so that the liar's links come up.
func spoiling(struck *atomic.Bool, spoil func(m message, honest []byte) []byte) *func(message) []byte {
	return new(func(m message) []byte {
		switch m.(type) {
		case chunk, part:
			struck.Store(true)
			return spoil(m, appendFrame(nil, m))
		}
		return appendFrame(nil, m)
	})
}

func TestLearnersGetPastABadRelay(t *testing.T) {
	var first atomic.Pointer[[]byte]
	for name, tc := range map[string]struct {
		lies  bool
		spoil func(m message, honest []byte) []byte
	}{
		"withholds": {false, func(message, []byte) []byte { return nil }},
		"replays":   {false, func(_ message, honest []byte) []byte { first.CompareAndSwap(nil, &honest); return *first.Load() }},
		"alters":    {true, func(_ message, honest []byte) []byte { honest[len(honest)-1] ^= 1; return honest }},
		"cuts short": {true, func(_ message, honest []byte) []byte {
			binary.BigEndian.PutUint32(honest, uint32(len(honest)-5))
			return honest[:len(honest)-1]
		}},
		"seals for itself": {true, func(m message, honest []byte) []byte {
			if c, ok := m.(chunk); ok {
				return appendFrame(nil, chunk{stripe.Split(c.Seal, []byte("not the log")).Chunk(c.Index), true})
			}
			return honest
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t).running()
			nodes := c.listed(8, false)
			bad, rest := nodes[0], nodes[1:]
			var struck atomic.Bool
			bad.tamper.Store(spoiling(&struck, tc.spoil))
			c.await("the relay is routed around, and named if it lied", func() bool {
				c.awaitSize(c.fillLarge(100, 1000), rest...)
				row := c.voters[0].row(bad.cfg.Name)
				return struck.Load() && (!tc.lies && rest[0].Status().Late != 0 || row.Standing == roster.Liar && len(row.Accusers) >= 3)
			})
			for _, n := range rest {
				if accusers := c.voters[0].row(n.cfg.Name).Accusers; len(accusers) > 0 {
					t.Errorf("%v accuse the honest %s", accusers, n.cfg.Name)
				}
			}
		})
	}
}

// Chunks this large go into a block unchecked, unless they are passed on.
func TestARelayThatSpoilsLargeBlocksIsFoundOut(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(8, false)
	bad, rest := nodes[0], nodes[1:]
	bad.tamper.Store(new(func(m message) []byte {
		out := appendFrame(nil, m)
		if c, is := m.(chunk); is && len(c.Bytes) >= trustedBytes {
			out[len(out)-len(c.Bytes)/2] ^= 1
		}
		return out
	}))
	c.await("three learners have named it", func() bool {
		c.awaitSize(c.fillLarge(400, 1000), rest...)
		return len(c.voters[0].row(bad.cfg.Name).Accusers) >= 3
	})
	for _, n := range rest {
		if liars := n.Status().Liars; len(liars) > 1 || len(liars) == 1 && liars[0] != bad.cfg.Name {
			t.Errorf("%s blames %v", n.cfg.Name, liars)
		}
	}
}

// mock says that it holds much, and answers a range with the span for its start, however often it is asked.
func (c *cluster) mock(spans map[uint64]local.Span) (address string) {
	mock := c.learner("mock")
	mock.stop()
	t := c.network.Transport("mock", pki.Learner)
	t.Handle(transport.Mesh, func(conn *transport.Conn) {
		k, err := mock.open(c.Context(), conn, "as if it had called, so that it claims nothing by itself")
		if err != nil {
			return
		}
		k.send(holding{Size: 1000, Time: 1})
		_ = k.listen(func(_ *link, m message) error {
			f, asked := m.(fetch)
			switch span, held := spans[f.From]; {
			case asked && !f.Aligned && held:
				k.send(part{f.Serial, span.First, logtest.Must(segments(span, false))[0]})
			case asked:
				k.send(refusal{f.Serial})
			}
			return nil
		})
	})
	c.ports.Store(mock.cfg.Address, pkitest.Serve(c, t, nil))
	return mock.cfg.Address
}

func spanOf(b verify.Block) local.Span {
	s := local.Span{First: b.First, Certificate: b.Certificate, Order: b.Order}
	for _, run := range b.Runs {
		s.Entries = append(s.Entries, run.Bytes()...)
	}
	return s
}

// swap appends a change that gives several seats new keys at once.
func swap(l *logtest.Log, seats ...int) {
	next, keys := l.Membership, l.Keys
	next.Epoch++
	for _, seat := range seats {
		next.Seats[seat].Generation++
		keys[seat] = logtest.Key(seat, next.Seats[seat].Generation)
		next.Seats[seat].Key = verify.PublicKeyOf(keys[seat])
	}
	l.Append(next.Entry())
	l.Membership, l.Keys = next, keys
}

// The true log is ten entries, a change of seats 0 and 1, ten entries, another change and ten more.
// The mock sends some true blocks, and then one that it made from the log as it was at that point.
// An offer with no error is one that the mesh itself refuses.
func TestLaggingLearnerRejectsBadOffers(t *testing.T) {
	signed := func(b verify.Block, by *logtest.Log, first, second int) local.Span {
		b.Certificate = by.Certify(b.Certificate.Tail, first, second)
		return spanOf(b)
	}
	genesisKeys := logtest.New("mesh")
	for name, tc := range map[string]struct {
		trueBlocks int
		want       error
		forge      func(then, whole *logtest.Log) local.Span
	}{
		"an uncertified membership": {1, verify.ErrSignature, func(then, whole *logtest.Log) local.Span {
			return signed(then.Append(then.Next(2).Entry()), whole, 0, 1)
		}},
		"a membership under a later certificate": {1, verify.ErrMembership, func(then, _ *logtest.Log) local.Span {
			return spanOf(then.Append(then.Next(2).Entry(), logtest.Entry(99)))
		}},
		"one signer counted twice": {1, verify.ErrSignature, func(then, _ *logtest.Log) local.Span { return signed(then.Fill(3), then, 2, 2) }},
		"two retired voters signing past the change": {2, verify.ErrSignature, func(then, _ *logtest.Log) local.Span {
			then.Membership, then.Keys = genesisKeys.Membership, genesisKeys.Keys
			return signed(then.Fill(3), then, 0, 1)
		}},
		"a new voter signing before the change": {1, verify.ErrSignature, func(then, whole *logtest.Log) local.Span {
			then.Keys[0] = whole.Keys[0]
			return signed(then.Fill(3), then, 0, 2)
		}},
		"an old generation": {2, verify.ErrSignature, func(then, _ *logtest.Log) local.Span {
			then.Keys[0] = genesisKeys.Keys[0]
			return signed(then.Fill(3), then, 0, 2)
		}},
		"a skipped change": {1, verify.ErrSignature, func(_, whole *logtest.Log) local.Span {
			b := whole.Blocks[2]
			b.First, b.Runs = whole.Blocks[1].First, slices.Concat(whole.Blocks[1].Runs, b.Runs)
			return spanOf(b)
		}},
		"a flipped bit": {2, verify.ErrProof, func(_, whole *logtest.Log) local.Span {
			s := spanOf(whole.Blocks[2])
			feedtest.FlipBit(&s)
			return s
		}},
		"another cluster's log": {0, verify.ErrCluster, func(_, _ *logtest.Log) local.Span { return spanOf(logtest.New("other").Fill(10)) }},
		"a gap":                 {2, nil, func(_, whole *logtest.Log) local.Span { return spanOf(whole.Blocks[2].From(12)) }},
		"stripped attachments":  {2, nil, func(_, whole *logtest.Log) local.Span { return spanOf(whole.Blocks[2]).Thinned() }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			var then *logtest.Log
			for i := range 5 {
				if i == tc.trueBlocks {
					then = c.log.Fork()
				}
				if i%2 == 0 {
					c.log.Fill(10)
				} else {
					swap(c.log, []int{0, 1, 2}[i-1:min(i+1, 3)]...)
				}
			}
			spans := map[uint64]local.Span{}
			for _, b := range then.Blocks {
				spans[b.First] = spanOf(b)
			}
			trueSize := then.Tail.Size
			spans[trueSize] = tc.forge(then, c.log)
			n := c.start(Config{Name: "lagging", Seeds: []string{c.mock(spans)}})

			c.await("the learner names the mock", func() bool { return slices.Contains(n.Status().Liars, "mock") })
			if got := errors.Join(n.Refusals()...); !errors.Is(got, tc.want) {
				t.Errorf("refused with %v, want %v", got, tc.want)
			}
			c.awaitSize(trueSize, n) // The mesh can refuse an offer while the log is still taking those before it.
			if size := n.Head().Size; size != trueSize {
				t.Errorf("the learner holds %d entries, and %d were true", size, trueSize)
			}
			c.running().awaitSize(c.fill(10), n)
		})
	}
}

// A seal is good only for relaying: what a voter seals wrongly is refused, and fetched from another.
func TestASealBooksNothing(t *testing.T) {
	c := newCluster(t).running()
	nodes := c.listed(3, false)
	c.await("every learner has refused a sealed block", func() bool {
		sealer := c.sealer()
		sealer.Spoil.Store(new(feedtest.FlipBit))
		defer sealer.Spoil.Store(nil)
		c.awaitSize(c.fill(10), nodes...)
		return !slices.ContainsFunc(nodes, func(n *testNode) bool { return len(n.Refusals()) == 0 })
	})
	for _, n := range nodes {
		if liars := n.Status().Liars; len(liars) > 0 {
			t.Errorf("%s blames %v for what a voter sealed", n.cfg.Name, liars)
		}
	}
}

func FuzzDecode(f *testing.F) {
	log := logtest.New("fuzz")
	block := logtest.Must(segments(spanOf(log.Fill(2)), false))[0]
	log.Readmit(0)
	sealed := stripe.Split(stripe.Seal{End: 2, Code: stripe.Code{Data: 4, Total: 6, Offset: 19}}, block.payload()...)
	for _, m := range []message{
		hello{"a:1", true, 3}, handover(log.Handovers[0]), holding{1, 2, 3}, subscribe{5, 4, true}, chunk{sealed.Chunk(5), true},
		want{idOf(&sealed.Seal), 3}, fetch{1, 2, 3, true, false}, fetch{1, 2, 3, false, true}, part{1, 2, block}, refusal{7}, delay(time.Second), awaitResults{}, nonce{Hops: 2}, census{{Name: "l", Size: 4, Lag: time.Second}},
		enrol{Name: "l", Address: "l:1"}, complaint{"l", "m", true}, rosterHint{2, []roster.Member{{Name: "l", Address: "l:1", Place: 3}}},
		notice{Reign: 2, Seat: 1}, cut{sealed.Seal, 7, 9, block.Certificate, block.Order}, shared{1, 2}, audit{9}, auditReply{block.Certificate, verify.Hash{1}, []verify.Hash{{2}}},
	} {
		raw := appendFrame(nil, m)[4:]
		if _, err := decode(raw); err != nil {
			f.Fatalf("%T: %v", m, err)
		}
		f.Add(raw)
	}
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, err := decode(raw)
		if err != nil {
			return
		}
		if again := appendFrame(nil, m)[4:]; !bytes.Equal(again, raw) {
			t.Errorf("%x decodes to %+v, which encodes to %x", raw, m, again)
		}
		if c, ok := m.(chunk); ok {
			c.Genuine()
		}
	})
}
