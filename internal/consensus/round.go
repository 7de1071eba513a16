package consensus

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

// tagCounted is a message behind its sender's count and echo.
const tagCounted = 65

// Count is how many echoes the process that has a key has had from one peer.
type Count struct {
	Key   uint64 // the key's first bytes
	Value uint64
}

// Rounds is what a mark keeps for each seat: this voter's own count, and the highest that it has heard from the listed key.
// Told is the highest that the third voter says it has heard from that key, for when only that one's link to it worked.
type Rounds struct {
	Own         [seats]uint64
	Heard, Told [seats]Count
}

// Counted is how every message but a batch travels under rules 3.
type Counted struct {
	Count, Echo Count
	// Third is what the sender has heard from the third voter, and Told what that one says it has heard from the receiver.
	Third, Told Count
	Message     Message
}

// rounds is the core's part in this.
type rounds struct {
	on       bool
	next     Rounds        // for the next mark
	marked   [seats]uint64 // own counts
	raisedAt [seats]time.Duration
	reverted bool
}

// UseCounts says that every voter runs a build that reads them. Nothing takes that back.
func (c *Core) UseCounts() { c.rounds.on = true }

func resumeRounds(r Rounds) rounds {
	return rounds{on: r != Rounds{}, next: r, marked: r.Own, raisedAt: [seats]time.Duration{longAgo, longAgo, longAgo}}
}

func shortKey(key verify.PublicKey) uint64 { return binary.BigEndian.Uint64(key[:]) }

// counted puts the counts in front of a message. A batch promises nothing, and goes as it is.
func (c *Core) counted(to string, m Message) Message {
	seat, seated := c.members.SeatOf(to)
	if _, batch := m.(*Batch); batch || !seated || !c.rounds.on {
		return m
	}
	r := &c.rounds.next
	counted := Counted{Count: Count{shortKey(c.key), c.rounds.marked[seat]}, Echo: r.Heard[seat], Told: r.Told[seat], Message: m}
	if c.seated() && seat != c.me {
		counted.Third = r.Heard[third(c.me, seat)]
	}
	return counted
}

// checkCounts returns the message itself, or nil if its sender or this voter has gone back.
func (c *Core) checkCounts(seat int, m Message) Message {
	r, listed := &c.rounds, shortKey(c.members.Seats[seat].Key)
	if r.reverted {
		return nil
	}
	heard := &r.next.Heard[seat]
	counted, ok := m.(Counted)
	if _, batch := m.(*Batch); batch || !ok && heard.Value < 2 {
		return m
	}
	if !ok { // It is from before the switch. The counts that it gets will have it send its own.
		return nil
	}
	r.on = true
	mine := counted.Echo.Key == shortKey(c.key)
	if mine && counted.Echo.Value > r.marked[seat] || c.checkThird(seat, counted) {
		c.revert()
		return nil
	}
	// A message that was merely overtaken is one behind.
	if counted.Count.Key == heard.Key && counted.Count.Value+1 < heard.Value {
		return nil
	}
	if counted.Count.Key != listed {
		return counted.Message // An unproven process is trusted with nothing that it could have forgotten.
	}
	if heard.Key != listed || counted.Count.Value > heard.Value {
		*heard = counted.Count
	}
	if mine && counted.Echo.Value == r.next.Own[seat] && c.since(r.raisedAt[seat]) >= c.cfg.Timing.Patience {
		r.next.Own[seat]++
		r.raisedAt[seat] = c.now.Mono
	}
	return counted.Message
}

// checkThird takes what a peer has heard from the third voter, and reports whether that one has heard more from this voter than it knows.
func (c *Core) checkThird(seat int, m Counted) (reverted bool) {
	if !c.seated() || seat == c.me {
		return false
	}
	other := third(c.me, seat)
	told := &c.rounds.next.Told[other]
	if m.Third.Key == shortKey(c.members.Seats[other].Key) && (told.Key != m.Third.Key || m.Third.Value > told.Value) {
		*told = m.Third
	}
	return m.Told.Key == shortKey(c.key) && m.Told.Value > c.rounds.marked[other]
}

func (c *Core) revert() {
	c.rounds.reverted, c.displaced = true, true
	c.journal.held, c.out.Messages = nil, nil
}

// Reverted reports that this voter's key has said or signed more than its mark and its disk hold. The core has then stopped.
// The caller must record a loss of data, and start another.
func (c *Core) Reverted() bool { return c.rounds.reverted }

// Bare returns a message without its counts.
func Bare(m Message) Message {
	if counted, ok := m.(Counted); ok {
		return counted.Message
	}
	return m
}

func (m Counted) put(w *wire.Writer) {
	w.U8(tagCounted)
	m.Count.put(w)
	m.Echo.put(w)
	m.Third.put(w)
	m.Told.put(w)
	m.Message.put(w)
}

func readCounted(r *wire.Reader) (_ Message, err error) {
	m := Counted{Count: readCount(r), Echo: readCount(r), Third: readCount(r), Told: readCount(r)}
	inner := r.Rest()
	if len(inner) == 0 || inner[0] == tagCounted || inner[0] == tagBatch || inner[0] == tagSummedBatch {
		r.Fail("counts stand in front of one message that is no batch")
	}
	if err := r.Done(); err != nil {
		return nil, err
	}
	m.Message, err = Decode(inner)
	return m, err
}

func (c Count) put(w *wire.Writer) {
	w.U64(c.Key)
	w.U64(c.Value)
}

func readCount(r *wire.Reader) Count { return Count{r.U64(), r.U64()} }

func (r Rounds) put(w *wire.Writer) {
	for i := range seats {
		w.U64(r.Own[i])
		r.Heard[i].put(w)
		r.Told[i].put(w)
	}
}

func readRounds(r *wire.Reader) (rounds Rounds) {
	for i := range seats {
		rounds.Own[i], rounds.Heard[i], rounds.Told[i] = r.U64(), readCount(r), readCount(r)
	}
	return rounds
}
