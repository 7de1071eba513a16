package feed

import (
	"errors"
	"slices"
	"testing"

	"tally/internal/feed/relay"
	"tally/internal/net/pki"
	"tally/internal/net/pki/pkitest"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// mock serves the given chunks to whoever joins it, and then nothing.
func (c *cluster) mock(chunks ...Chunk) (address string) {
	t := c.network.Transport("mock", pki.Learner)
	t.Handle(transport.Feed, func(tc *transport.Conn) {
		conn := newConn(c.Context(), tc)
		for m, err := conn.read(); err == nil; m, err = conn.read() {
			switch m := m.(type) {
			case relay.Join:
				_ = conn.write(nil, relay.Welcome{Beat: relay.Beat{Path: []relay.Hop{{ID: 1}}, Rooted: true}})
			case request:
				for _, chunk := range chunks {
					_ = conn.write(chunk.Entries, seal{m.Serial, chunk.First, chunk.Certificate, chunk.Order, 0})
				}
			}
		}
	})
	c.ports.Store("mock.example:1", pkitest.Serve(c, t, nil))
	return "mock.example:1"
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
func TestLaggingLearnerRejectsBadOffers(t *testing.T) {
	type offerCase struct {
		trueBlocks int
		want       error
		forge      func(then, whole *logtest.Log) verify.Block
	}
	signed := func(b verify.Block, by *logtest.Log, first, second int) verify.Block {
		b.Certificate = by.Certify(b.Certificate.Tail, first, second)
		return b
	}
	genesisKeys := logtest.New("feed")
	cases := map[string]offerCase{
		"an uncertified membership": {1, verify.ErrSignature, func(then, whole *logtest.Log) verify.Block {
			return signed(then.Append(then.Next(2).Entry()), whole, 0, 1)
		}},
		"a membership under a later certificate": {1, verify.ErrMembership, func(then, _ *logtest.Log) verify.Block {
			return then.Append(then.Next(2).Entry(), logtest.Entry(99))
		}},
		"one signer counted twice": {1, verify.ErrSignature, func(then, _ *logtest.Log) verify.Block {
			return signed(then.Fill(3), then, 2, 2)
		}},
		"two retired voters signing past the change": {2, verify.ErrSignature, func(then, _ *logtest.Log) verify.Block {
			then.Membership, then.Keys = genesisKeys.Membership, genesisKeys.Keys
			return signed(then.Fill(3), then, 0, 1)
		}},
		"a new voter signing before the change": {1, verify.ErrSignature, func(then, whole *logtest.Log) verify.Block {
			then.Keys[0] = whole.Keys[0]
			return signed(then.Fill(3), then, 0, 2)
		}},
		"an old generation": {2, verify.ErrSignature, func(then, _ *logtest.Log) verify.Block {
			then.Keys[0] = genesisKeys.Keys[0]
			return signed(then.Fill(3), then, 0, 2)
		}},
		"a skipped change": {1, verify.ErrSignature, func(_, whole *logtest.Log) verify.Block {
			b := whole.Blocks[2]
			b.First, b.Runs = whole.Blocks[1].First, slices.Concat(whole.Blocks[1].Runs, b.Runs)
			return b
		}},
		"a gap": {2, verify.ErrGap, func(_, whole *logtest.Log) verify.Block { return whole.Blocks[2].From(12) }},
		"a flipped bit": {2, verify.ErrProof, func(_, whole *logtest.Log) verify.Block {
			b, chunk := whole.Blocks[2], chunkOf(whole.Blocks[2])
			flipBit(&chunk)
			b.Runs = []verify.Run{logtest.Must(verify.ParseRun(chunk.Entries[0]))}
			return b
		}},
		"another cluster's log": {0, verify.ErrCluster, func(_, _ *logtest.Log) verify.Block { return logtest.New("other").Fill(10) }},
	}
	for name, tc := range cases {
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
			var chunks []Chunk
			for _, b := range then.Blocks {
				chunks = append(chunks, chunkOf(b))
			}
			trueSize := then.Tail.Size
			n := c.start(Config{Name: "lagging", Seeds: []string{c.mock(append(chunks, chunkOf(tc.forge(then, c.log)))...)}})

			c.await("the learner has dropped the mock", func() bool { return len(n.log.refusals()) > 0 && n.Status().Parent == "" })
			if got := n.log.refusals()[0]; !errors.Is(got, tc.want) {
				t.Errorf("refused with %q, want %q", got, tc.want)
			}
			if size := n.log.Head().Size; size > trueSize {
				t.Errorf("the learner holds %d entries, and only %d were true", size, trueSize)
			}
			c.withVoters().awaitSize(c.fill(10), n)
		})
	}
}

func FuzzDecode(f *testing.F) {
	block := logtest.New("fuzz").Fill(2)
	beat := relay.Beat{Path: []relay.Hop{{ID: 7, Address: "a:1"}}, Rooted: true, Lightest: [2]uint32{3, 0}}
	for _, m := range []any{
		ask{}, survey{}, offer{Size: 9, Voters: []string{"a:1"}}, request{Serial: 1, From: 2, To: 9, Span: 1, Stride: 4, Thin: true},
		seal{1, 0, block.Certificate, block.Order, 2}, end{1, endBusy}, nonces(make([]byte, 32)), census{{Name: "l", Size: 4}},
		relay.Join{Weight: 4, Failed: []string{"b:2"}}, relay.Welcome{Beat: beat, Peers: []string{"c:3"}}, beat,
		relay.Redirect{Reason: relay.Unfit, To: []string{"d:4"}}, relay.Move{Optional: true}, relay.Report{Weight: 2, Starved: true},
	} {
		if _, err := decode(encode(m)); err != nil {
			f.Fatalf("%T: %v", m, err)
		}
		f.Add(encode(m))
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		m, err := decode(frame)
		if _, raw := m.(entries); err == nil && !raw && !slices.Equal(encode(m), frame) {
			t.Errorf("%x decodes to %+v, which encodes to %x", frame, m, encode(m))
		}
	})
}
