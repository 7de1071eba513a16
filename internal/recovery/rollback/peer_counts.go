package rollback

import (
	"encoding/binary"
	"time"

	"tally/internal/base/wire"
	"tally/verify"
)

// A snapshot of a machine's memory takes the mark back together with the disk. So each voter is a second mark for its peers (R9).
//
// A voter keeps a count for each peer, and raises it only once that peer has echoed it. So syncing, restarting and catching up
// cannot bring back a count that was lost. It sends only counts that its mark holds, so an honest crash loses none.

// Count is how many echoes the process that has a key has had from one peer.
type Count struct {
	Key   uint64 // the key's first bytes
	Value uint64
}

// Counts is what a mark keeps for each seat: this voter's own count, and the highest that it has heard from the listed key.
// Told is the highest that the third voter says it has heard from that key, for when only that one's link to it worked.
type Counts struct {
	Own         [seats]uint64
	Heard, Told [seats]Count
}

// Header stands in front of every message but a batch, under rules 3.
type Header struct {
	Count, Echo Count
	// Third is what the sender has heard from the third voter, and Told what that one says it has heard from the receiver.
	Third, Told Count
}

type counts struct {
	on       bool
	next     Counts        // for the next mark
	marked   [seats]uint64 // own counts
	raisedAt [seats]time.Duration
}

// UseCounts says that every voter runs a build that reads them. Nothing takes that back.
func (g *Guard) UseCounts() { g.counts.on = true }

// Counting reports whether counts are in use.
func (g *Guard) Counting() bool { return g.counts.on }

func resumeCounts(c Counts) counts {
	return counts{on: c != Counts{}, next: c, marked: c.Own, raisedAt: [seats]time.Duration{longAgo, longAgo, longAgo}}
}

func shortKey(key verify.PublicKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

// Header is for the next message to a seat.
func (g *Guard) Header(seat int) Header {
	c := &g.counts
	assert(c.marked[seat] <= c.next.Own[seat], "R9: only a count that the mark holds is sent")
	h := Header{Count: Count{shortKey(g.voter.Key()), c.marked[seat]}, Echo: c.next.Heard[seat], Told: c.next.Told[seat]}
	if g.seated() && seat != g.voter.Seat() {
		h.Third = c.next.Heard[g.third(seat)]
	}
	return h
}

// AdmitsBare reports whether a seat may still send without counts. If not, its message is from before the switch,
// and the counts that it gets will have it send its own.
func (g *Guard) AdmitsBare(seat int) bool { return g.counts.next.Heard[seat].Value < 2 }

// Admits takes the header of a seat's message. It is false if that seat has gone back, or if this voter has Reverted.
func (g *Guard) Admits(seat int, h Header) bool {
	c, listed := &g.counts, shortKey(g.listed(seat))
	c.on = true
	mine := h.Echo.Key == shortKey(g.voter.Key())
	if mine && h.Echo.Value > c.marked[seat] || g.checkThird(seat, h) {
		g.reverted = true
		return false
	}
	// A message that was merely overtaken is one behind.
	heard := &c.next.Heard[seat]
	if h.Count.Key == heard.Key && h.Count.Value+1 < heard.Value {
		return false
	}
	if h.Count.Key != listed {
		return true // An unproven process is trusted with nothing that it could have forgotten.
	}
	if heard.Key != listed || h.Count.Value > heard.Value {
		*heard = h.Count
	}
	if now := g.voter.Now(); mine && h.Echo.Value == c.next.Own[seat] && now-c.raisedAt[seat] >= g.timing.Patience {
		c.next.Own[seat]++
		c.raisedAt[seat] = now
	}
	return true
}

// checkThird takes what a peer has heard from the third voter, and reports whether that one has heard more from this voter than it knows.
func (g *Guard) checkThird(seat int, h Header) (reverted bool) {
	if !g.seated() || seat == g.voter.Seat() {
		return false
	}
	other := g.third(seat)
	told := &g.counts.next.Told[other]
	if h.Third.Key == shortKey(g.listed(other)) && (told.Key != h.Third.Key || h.Third.Value > told.Value) {
		*told = h.Third
	}
	return h.Told.Key == shortKey(g.voter.Key()) && h.Told.Value > g.counts.marked[other]
}

// Put writes the header.
func (h Header) Put(w *wire.Writer) {
	h.Count.put(w)
	h.Echo.put(w)
	h.Third.put(w)
	h.Told.put(w)
}

// ReadHeader reads what Put wrote.
func ReadHeader(r *wire.Reader) Header {
	return Header{Count: readCount(r), Echo: readCount(r), Third: readCount(r), Told: readCount(r)}
}

func (c Count) put(w *wire.Writer) {
	w.U64(c.Key)
	w.U64(c.Value)
}

func readCount(r *wire.Reader) Count { return Count{r.U64(), r.U64()} }

func (c Counts) put(w *wire.Writer) {
	for i := range seats {
		w.U64(c.Own[i])
		c.Heard[i].put(w)
		c.Told[i].put(w)
	}
}

func readCounts(r *wire.Reader) (c Counts) {
	for i := range seats {
		c.Own[i], c.Heard[i], c.Told[i] = r.U64(), readCount(r), readCount(r)
	}
	return c
}
