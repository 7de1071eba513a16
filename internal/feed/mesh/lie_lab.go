//go:build lab

package mesh

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/feed/stripe"
	"tally/verify"
)

// liar is the state of a process that the lab has told to lie.
type liar struct {
	mu     sync.Mutex
	random *rand.Rand
	old    message // an earlier chunk, to replay
	forges map[*link]bool
}

var lying atomic.Pointer[liar]

// Lie makes every node of this process spoil the chunks and ranges that it passes on, in ways drawn from a seed.
func Lie(seed uint64) {
	lying.Store(&liar{random: rand.New(rand.NewPCG(seed, 0)), forges: map[*link]bool{}})
}

// StopLying undoes Lie.
func StopLying() { lying.Store(nil) }

// appendOutgoing encodes a message for a peer, or a lie in its place.
func (l *link) appendOutgoing(out []byte, m message) []byte {
	liar, n := lying.Load(), l.node
	c, isChunk := m.(chunk)
	p, isPart := m.(part)
	if liar == nil || !isChunk && !isPart {
		return appendFrame(out, m)
	}
	liar.mu.Lock()
	defer liar.mu.Unlock()
	switch kind := liar.kindFor(l); {
	case kind == 0: // altered
		out = appendFrame(out, m)
		out[len(out)-1-liar.random.IntN(verify.CertificateSize/8)] ^= 1 << liar.random.IntN(8)
		return out
	case kind == 1 && isChunk: // cut short
		short := *c.Chunk
		short.Bytes = short.Bytes[:liar.random.IntN(len(short.Bytes))]
		return appendFrame(out, chunk{&short, c.Pushed})
	case kind == 1:
		p.Entries = p.Entries[:len(p.Entries)/2]
		return appendFrame(out, p)
	case kind == 2 && isChunk: // replayed
		if liar.old == nil {
			liar.old = m
		}
		return appendFrame(out, liar.old)
	case isChunk:
		return appendFrame(out, n.forgedChunk(c))
	}
	// A range is forged only where that fits. Elsewhere the peer would hang up without a look at any signature.
	if forged := n.forgedSegment(); forged.Certificate.Size == p.First+1 && p.Certified {
		return appendFrame(out, part{p.Serial, p.First, forged})
	}
	return appendFrame(out, m)
}

// kindFor draws a kind of lie. Every other peer gets only forgeries, since one that took those would still hang up at the rest.
func (l *liar) kindFor(to *link) int {
	if _, met := l.forges[to]; !met {
		l.forges[to] = len(l.forges)%2 == 0
	}
	if l.forges[to] {
		return 3
	}
	return l.random.IntN(3)
}

// forgedSegment is one invented entry after the log's end, under a certificate in which only the signatures are wrong.
// A learner that did not check those would book it.
func (n *Node) forgedSegment() segment {
	head := n.cfg.Log.Head()
	entry := verify.Entry{ID: verify.NewID(time.Now().UnixMilli(), [10]byte{}), Kind: verify.KindOpaque, Submitter: "liar", Command: []byte("never agreed")}
	run, _ := verify.NewRun(entry) // The entry is within every limit.
	frontier, c := head.Trust.Frontier(), head.Certificate
	frontier.PushRun(run)
	c.Slot, c.Size, c.Root = c.Slot+1, frontier.Size(), frontier.Root()
	return segment{Entries: run.Bytes(), Certified: true, Certificate: c, Order: slices.Clone(head.Order)}
}

// forgedChunk is a whole forged segment, under a seal in which only the signature is wrong.
func (n *Node) forgedChunk(like chunk) chunk {
	s, seal := n.forgedSegment(), like.Seal
	seal.First, seal.End, seal.Code = s.Certificate.Size-1, s.Certificate.Size, stripe.Code{Data: 1, Total: 2, Offset: uint8(like.Stripe(like.Index))}
	return chunk{stripe.Split(seal, s.payload()...).Chunk(0), true}
}
