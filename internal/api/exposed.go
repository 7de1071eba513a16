package api

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/framedrpc"
	"tally/internal/replica"
	"tally/verify"
)

// A node has one verified index, which never goes back from one answer to the next, whatever their kinds (P3).
// Only this file gives a reading the prefix that it answers for, and only [reading.verified] states one.
//
// Rows are read from confirmed state, which trails the log. A node that has shown more of its log than is confirmed
// can answer no balance until the confirmation comes, and one that is cut off never gets it.
// So a node holds back the end of its log until that is confirmed. A read that needs more waits on a learner.
// A voter shows it at once, as it does for a receipt: it may be the only node that has those entries.

// blockPatience is how long after its last block a learner expects that block's confirmation.
const blockPatience = 500 * time.Millisecond

// shown is how far this process has let anybody see.
type shown struct {
	size  atomic.Uint64                // the largest verified index that an answer or a receipt has had
	under atomic.Pointer[replica.View] // the largest view that an answer has been given under
}

func (s *shown) keep(v *replica.View) {
	for old := s.under.Load(); (old == nil || old.Size < v.Size) && !s.under.CompareAndSwap(old, v); {
		old = s.under.Load()
	}
}

func (s *shown) raise(to uint64) {
	for old := s.size.Load(); old < to && !s.size.CompareAndSwap(old, to); {
		old = s.size.Load()
	}
}

// floor is the most that the node may have shown before a read began, in this process or an earlier one.
func (s *shown) floor(v *replica.View) uint64 {
	return min(max(s.size.Load(), v.Floor), v.Size) // What is past the view was shown to a read that ran beside this one.
}

// verified states the prefix that the reading answers for. No later read is answered from a shorter one.
func (r reading) verified() *tallyv1.Verified {
	r.shown.keep(r.view)
	r.shown.raise(r.size())
	if r.confirmed != nil {
		return r.confirmed
	}
	root := r.view.Certificate.Root
	if root == (verify.Hash{}) {
		root = r.view.Trust.Frontier().Root()
	}
	return &tallyv1.Verified{Index: r.view.Size, LogTimeMs: r.view.Time, Root: root[:]}
}

// size is the number of entries that the answer reflects.
func (r reading) size() uint64 {
	if r.confirmed != nil {
		return r.confirmed.GetIndex()
	}
	return r.view.Size
}

// heldAt is how much of the newest view may be shown with no wait.
func (s *Server) heldAt(ctx context.Context, newest *replica.View) uint64 {
	if !s.runsLedger || !hasAttestations(newest) {
		return newest.Size
	}
	c, err := s.Replica.ConfirmedRows(ctx, 0)
	if err != nil { // It has no balances to lose.
		return newest.Size
	}
	defer c.Release()
	floor := s.shown.floor(newest)
	if s.Voter != nil && floor > c.Size { // Its balances already wait.
		return newest.Size
	}
	return min(max(c.Size, floor), newest.Size)
}

// viewBetween is [replica.Replica.ViewBetween]. That forgets old views, but a certificate that was shown serves until the index has passed it.
func (s *Server) viewBetween(least, most uint64) *replica.View {
	v := s.Replica.ViewBetween(least, most)
	if kept := s.shown.under.Load(); kept != nil && max(least, most) <= kept.Size && kept.Size < v.Size {
		return kept
	}
	return v
}

// timeAt is a log time that a prefix is known to have reached, or zero if the node has forgotten its views.
func (s *Server) timeAt(size uint64) int64 {
	if v := s.viewBetween(0, size); v.Size <= size {
		return v.Time
	}
	return 0
}

// needs is the shortest prefix that the read may be answered from, given the log time of the one at hand.
func (r reading) needs(least uint64, logTime int64) uint64 {
	age := time.Duration(r.newest.Time-logTime)*time.Millisecond + max(0, time.Since(time.UnixMilli(r.newest.Time)))
	if r.fresh.MaxStaleness > 0 && age > r.fresh.MaxStaleness { // The newest view has met that limit.
		least = max(least, r.newest.Size)
	}
	return max(least, r.floor)
}

// exposeLog has the reading answer for at least so many entries, which the node must have verified.
func (r *reading) exposeLog(ctx context.Context, least uint64) error {
	if r.view != nil && r.size() >= least {
		return nil
	}
	held := r.heldAt(ctx, r.newest)
	least = r.needs(least, r.timeAt(held))
	v := r.viewBetween(least, held)
	if least <= held && held < v.Size {
		return r.exposeWithin(ctx, v, least)
	}
	return r.exposeView(ctx, v)
}

// exposeWithin is for a confirmed state that is enough, but ends inside the block v.
// An answer is simplest at the size of its certificate, so the state's is stated only if the block stays unconfirmed.
func (r *reading) exposeWithin(ctx context.Context, v *replica.View, least uint64) error {
	left := blockPatience - v.Age() // It is taken first, so that a pause here makes the wait no shorter.
	due := time.Now().Add(left)
	soon, cancel := context.WithDeadline(ctx, due)
	defer cancel()
	err := r.exposeView(soon, v)
	if err == nil || framedrpc.IsQuick(ctx) {
		return err
	}
	// The wait ends early on a node that has halted, and with the call, as when the node stops.
	if <-soon.Done(); time.Now().Before(due) {
		return err
	}
	return r.exposeOverdue(ctx, v, least)
}

// exposeOverdue is for a block whose confirmation has not come in time. It may have since, and with it part of a block that nobody has waited for.
func (r *reading) exposeOverdue(ctx context.Context, v *replica.View, least uint64) error {
	c, err := r.awaitRows(ctx, least)
	if err != nil {
		return err
	}
	defer c.Release()
	if c.Size >= v.Size {
		r.view, r.confirmed = v, nil
	} else {
		r.answerUnder(v, c) // Nobody has waited for a newer certificate of that size either.
	}
	return nil
}

// exposeEntry has the reading reach an entry if the node holds it, so that one which is held back is not called missing.
func (r *reading) exposeEntry(ctx context.Context, index uint64) error {
	if index >= r.newest.Size {
		return nil
	}
	if err := r.exposeLog(ctx, index+1); err != nil {
		return err
	}
	return gate.Turn(ctx)
}

// exposeMembership has the reading answer under the newest membership, as a state's proof is. A receipt's file needs one for both.
func (r *reading) exposeMembership(ctx context.Context) (err error) {
	if r.view.Certificate.Epoch == r.Replica.View().Certificate.Epoch {
		return nil
	}
	if r.newest, err = r.Replica.Fresh(ctx, replica.Freshness{}); err != nil {
		return failure(err)
	}
	return cmp.Or(r.checkHolder(), r.exposeView(ctx, r.newest))
}

// exposeState has the reading answer under a certificate that covers a state hash, which may have come during the call.
func (r *reading) exposeState(ctx context.Context, size uint64) (err error) {
	if r.newest, err = r.Replica.Fresh(ctx, replica.Freshness{MinSize: size}); err != nil {
		return failure(err)
	}
	if err := cmp.Or(r.checkHolder(), r.exposeLog(ctx, size)); err != nil {
		return err
	}
	return r.exposeMembership(ctx)
}

// exposeQueried has the reading answer from exactly the view that its last query was of.
func (r *reading) exposeQueried(ctx context.Context) error { return r.exposeView(ctx, r.newest) }

func (r *reading) exposeView(ctx context.Context, v *replica.View) error {
	if r.Voter == nil {
		if err := r.awaitShown(ctx, v); err != nil {
			return err
		}
	}
	r.view, r.confirmed = v, nil
	return nil
}

// awaitShown waits until a view is no longer held back.
func (r reading) awaitShown(ctx context.Context, v *replica.View) error {
	if v.Size <= r.heldAt(ctx, v) {
		return nil
	}
	c, err := r.awaitRows(ctx, v.Size)
	if err == nil {
		c.Release()
	}
	return err
}

// staysBehind reports whether a read that would take the newest state is given the confirmed one.
func (r reading) staysBehind(ctx context.Context, least uint64) bool {
	held := r.heldAt(ctx, r.newest)
	return held < r.newest.Size && (r.Voter == nil || held >= r.needs(r.rowsFrom(least), r.Replica.ViewBetween(0, held).EntryTime))
}

// rowsFrom raises a size past any state under earlier rules, which may lack the tables.
func (r reading) rowsFrom(least uint64) uint64 {
	return max(least, r.newest.Facts.Changed(verify.FactRules), 1)
}

// exposeIndex is exposeLog for an answer with no certificate, which need not end a block.
func (r *reading) exposeIndex(ctx context.Context, least uint64) error {
	if c, err := r.Replica.ConfirmedRows(ctx, 0); err == nil {
		defer c.Release()
		if r.runsLedger && hasAttestations(r.newest) && c.Size >= r.needs(least, c.Time) {
			r.answerFor(c)
			return nil
		}
	}
	return r.exposeLog(ctx, least)
}

// exposeRows returns the newest confirmed state that is as fresh as the read asks, and has the reading answer for that. The caller releases it.
func (r *reading) exposeRows(ctx context.Context, least uint64) (*replica.Confirmed, error) {
	least = r.rowsFrom(least)
	logTime := r.newest.Time
	c, err := r.Replica.ConfirmedRows(ctx, 0)
	if err == nil {
		if logTime = c.Time; c.Size >= r.needs(least, logTime) {
			r.answerFor(c)
			return c, nil
		}
		c.Release()
	}
	if c, err = r.awaitRows(ctx, r.needs(least, logTime)); err == nil {
		r.answerFor(c)
	}
	return c, err
}

func (r reading) awaitRows(ctx context.Context, size uint64) (*replica.Confirmed, error) {
	if framedrpc.IsQuick(ctx) {
		return nil, framedrpc.ErrWouldWait
	}
	ctx, cancel := r.await(ctx)
	defer cancel()
	c, err := r.Replica.ConfirmedRows(ctx, size)
	if err != nil {
		return nil, unconfirmed(size, err)
	}
	return c, nil
}

// answerFor takes the first certificate that covers the state. That is a later one only if the state ends inside a block.
func (r *reading) answerFor(c *replica.Confirmed) { r.answerUnder(r.viewBetween(c.Size, c.Size), c) }

func (r *reading) answerUnder(v *replica.View, c *replica.Confirmed) {
	certified := v.Time // A certificate has a later time than its entries.
	if v.Size > c.Size {
		certified = r.timeAt(c.Size)
	}
	r.view, r.confirmed = v, &tallyv1.Verified{Index: c.Size, LogTimeMs: max(c.Time, certified), Root: c.Log[:]}
}
