package client

import (
	"time"

	"tally/verify"
)

// headway tells a stream that polls whether its node still moves on.
type headway struct {
	newest verify.Tail
	proved uint64 // the longest state so far

	certified time.Time // when newest came
	grew      time.Time // when the log first grew after that state came, or zero
	owed      time.Time // since when an account has had an entry past that state, or zero
	stillOwed bool      // an answer since the last judgement said so, or was too old to tell
	arrived   time.Time // at this node
	left      int       // the nodes that it has left since one last moved on
}

func newHeadway() *headway { return &headway{certified: time.Now(), arrived: time.Now()} }

// note takes an answer that has a proved state.
func (h *headway) note(b balanceAnswer) {
	now, c := time.Now(), b.certificate
	if b.Proved.Index > h.proved {
		h.proved, h.grew, h.owed = b.Proved.Index, time.Time{}, time.Time{}
	} else if c != nil && c.Size > h.newest.Size && h.grew.IsZero() {
		h.grew = now
	}
	if b.Last >= h.proved && h.owed.IsZero() {
		h.owed = now
	}
	h.stillOwed = h.stillOwed || b.Last >= h.proved || c != nil && c.Size < h.newest.Size
	if c != nil && follows(c.Tail, h.newest) {
		h.newest, h.certified = c.Tail, now
	}
}

// judge moves the reader on from a node that stands still, and fails once all have for long.
// The voters' own entries prompt no state hash, so a log that merely grows without one is no failure.
func (h *headway) judge(r *Reader) error {
	over := func(since time.Time, limit time.Duration) bool { return !since.IsZero() && time.Since(since) > limit }
	if !h.stillOwed { // It was one node's word.
		h.owed = time.Time{}
	}
	h.stillOwed = false
	if !over(h.certified, tailCutOff) && !over(h.owed, tailHeldBack) {
		h.left = 0
	}
	// The time may have passed in the caller's hands, so every node has its turn first.
	if limit := max(r.patience, tailStandstill); (over(h.certified, limit) || over(h.owed, limit)) && h.left >= len(r.candidates()) {
		return errStandstill
	}
	cutOff := over(h.certified, tailCutOff) && over(h.arrived, tailCutOff)
	heldBack := (over(h.grew, tailHeldBack) || over(h.owed, tailHeldBack)) && over(h.arrived, tailHeldBack)
	if cutOff || heldBack {
		r.moveOn(r.arrive())
		h.arrived, h.grew, h.left = time.Now(), time.Time{}, h.left+1
	}
	return nil
}
