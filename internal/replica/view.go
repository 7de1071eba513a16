package replica

import (
	"context"
	"fmt"
	"time"

	"tally/internal/references"
	"tally/internal/state"
	"tally/verify"
)

// View is the replica at one moment: everything in it is verified, stored and applied. It never changes.
type View struct {
	Trust verify.Trust
	// Certificate and Order are those of the last block. They are zero in an empty log,
	// and between a fetched snapshot and the first block after it.
	Certificate verify.Certificate
	Order       []byte
	Size        uint64
	Time        int64 // log time, in Unix milliseconds
	// Applied says that the node has a state at Size, or a snapshot of it. Facts are nil without one, and also before the switch.
	Applied bool
	// Facts are those of the entries before Size. Do not change their rows.
	Facts *state.Facts
	// EntryTime is the newest time that those entries have logged, which trails Time. It is zero before the switch.
	EntryTime int64
	// Runs lists the ledger's runs of old references. It is nil while no batch needs a search.
	Runs *references.Catalog
	// Floor is the size of the first view that this process let reads see, or did again after a suspension. No earlier life can have shown more.
	Floor uint64
	// Next is closed when there is a later view.
	Next <-chan struct{}

	received  time.Time     // when its last block came; zero if that was before this start
	nextFacts chan struct{} // closed when there is a view with other facts
	exposed   bool          // R12 lets reads see it
	woke      *time.Time    // the last suspension that it is known to be past
}

func newView(trust verify.Trust, c verify.Certificate, order []byte) View {
	return View{Trust: trust, Certificate: c, Order: order, Size: trust.Size(), Time: c.Time}
}

// of adds what the applier has made of the view's entries.
func (v View) of(a *state.Applier) View {
	v.Applied, v.Facts, v.EntryTime, v.Runs = true, a.Facts(), a.Time(), a.Catalog()
	return v
}

// publish raises the mark, and only then lets anyone see the view.
func (r *Replica) publish(v View) (err error) {
	if v.Certificate.Size == v.Size && r.isJoined() {
		if v.exposed, err = r.exposure.raise(v); err != nil {
			return err
		}
	}
	r.cfg.Retention.SetExposed(max(r.exposure.gate.Floor().Size, r.exposure.raised))
	r.staleness.note(r.View(), &v, r.barriers.request)
	previous := r.next
	r.next = make(chan struct{})
	v.Next = r.next
	old := r.View()
	if old != nil && v.woke == nil {
		v.woke = old.woke
	}
	if old != nil && old.Floor > 0 {
		v.Floor = max(v.Floor, old.Floor)
	} else if v.exposed {
		v.Floor = v.Size
	}
	if old != nil && old.Facts == v.Facts {
		v.nextFacts = old.nextFacts
	} else {
		v.nextFacts = make(chan struct{})
	}
	r.view.Store(&v)
	r.sizes.Set(v.Size)
	r.logTimes.Set(v.Time)
	r.timeliness.note(v.Time, !r.exposure.gate.NeedsBarrier())
	if old != nil && old.Facts != v.Facts {
		close(old.nextFacts)
	}
	if previous != nil {
		close(previous)
	}
	return nil
}

// View is the newest view, for receipts and the feed. A read calls Fresh instead.
func (r *Replica) View() *View { return r.view.Load() }

// Wait returns the first view with at least size entries.
func (r *Replica) Wait(ctx context.Context, size uint64) (*View, error) {
	for v := r.View(); ; v = r.View() {
		if v.Size >= size {
			return v, nil
		}
		if err := r.haltError(); err != nil {
			return nil, err
		}
		if !r.sizes.Await(ctx, size) {
			return nil, fmt.Errorf("this node has verified %d entries of the %d asked for: %w", r.View().Size, size, context.Cause(ctx))
		}
	}
}

// WaitForTime reports whether a view has reached a log time before the end of ctx.
func (r *Replica) WaitForTime(ctx context.Context, ms int64) bool { return r.logTimes.Await(ctx, ms) }

// Freshness is what a read asks for. The zero value takes whatever the node may expose.
type Freshness struct {
	// MinSize waits for that many entries.
	MinSize uint64
	// MaxStaleness, unless zero, refuses a view that may lack an entry which was saved longer ago than that.
	MaxStaleness time.Duration
	// Barrier waits for a nonce that is chosen after the call began, which makes the read linearizable.
	Barrier bool
}

// Fresh returns a view that a read may expose (R12), or refuses. Every read starts here.
func (r *Replica) Fresh(ctx context.Context, f Freshness) (*View, error) {
	if f.Barrier {
		if err := r.awaitBarrier(ctx); err != nil {
			return nil, err
		}
	}
	v, err := r.Wait(ctx, f.MinSize)
	if err != nil {
		return nil, err
	}
	r.awaitContinuity(ctx, v)
	v = r.View() // The log may have moved far during that wait.
	if err := r.checkReadable(v); err != nil {
		return nil, err
	}
	if f.MaxStaleness > 0 {
		return r.within(ctx, v, f.MaxStaleness)
	}
	return v, nil
}

// SeeLogGoOn waits until a nonce that is chosen after the call comes back through the log, whatever the state is in.
func (r *Replica) SeeLogGoOn(ctx context.Context) error { return r.awaitBarrier(ctx) }

func (r *Replica) awaitBarrier(ctx context.Context) error {
	if err := r.haltError(); err != nil {
		return err
	}
	select {
	case <-r.barriers.request():
		return nil
	case <-ctx.Done():
		return fmt.Errorf("the barrier has not come back through the log: %w", context.Cause(ctx))
	}
}

func (r *Replica) checkReadable(v *View) error {
	if stuck := r.watch.stuck.Load(); stuck != nil {
		return *stuck
	}
	if s := r.state.Load(); v.exposed && s != nil {
		if d := s.dispute.Load(); d != nil {
			return d.err()
		}
		if !s.continuity.shown() {
			return errUnmatched
		}
		return r.suspension.check(v)
	}
	if err := r.haltError(); err != nil {
		return err
	}
	if v.exposed {
		return fmt.Errorf("%w: it is rebuilding its state", ErrNotReady)
	}
	return fmt.Errorf("%w: it has verified %d entries, and must first show that it is past all that it served before", ErrNotReady, v.Size)
}
