package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tally/internal/api/gen/tallyv1"
)

// Replacement asks to give a seat to the candidate at an address.
type Replacement struct {
	Seat    string
	Address string
	Notary  string // the candidate's, if it is not to keep its own or take over the outgoing voter's
	// Patience bounds each step but the catch-up, which goes on for as long as it makes progress.
	Patience time.Duration
	// Progress, if set, hears how far the candidate has copied the log, and then how far the outgoing voter has compared its own.
	Progress func(verified, target uint64)
	// Seated, if set, hears that the newcomer votes. What follows concerns only the outgoing voter's disk, and takes longer the longer the log is.
	Seated func(Replaced)

	stateHash uint64 // the index of the newest that a voter had matched when the replacement began
}

// Replaced describes a finished replacement.
type Replaced struct {
	Seat     string `json:"seat"`
	Identity string `json:"identity"`
	Address  string `json:"address"`
	Outgoing string `json:"outgoing"`
	Epoch    uint64 `json:"epoch"` // the first that lists the newcomer
	Index    uint64 `json:"index"` // of the membership entry
	// KeepDisk says that the outgoing voter could not show that its disk may go, and KeepWhy why not. Release can be asked later.
	KeepDisk bool   `json:"keep_disk,omitempty"`
	KeepWhy  string `json:"keep_why,omitempty"`
}

// By how much a candidate's log time trails the voters'.
const (
	// closeEnough is the most with which it takes the seat. It keeps what its peers send until it has reached the swap.
	closeEnough = 500 * time.Millisecond
	// level is no more than its distance from them explains.
	level = 50 * time.Millisecond
)

// approach decides when a candidate that is close enough is seated. Its region has no voter while it is behind,
// so the swap waits for as long as it gains. One on a poor link may never be level.
type approach struct {
	least time.Duration
	at    time.Time // when it last gained
}

func (a *approach) over(lag time.Duration, now time.Time) bool {
	const stalled = 200 * time.Millisecond
	if a.at.IsZero() || lag < a.least-a.least/16 {
		a.least, a.at = lag, now
	}
	return lag <= level || now.Sub(a.at) >= stalled
}

// Replace lets the candidate catch up, swaps it in, and waits until it votes, the log lists its notary, and both staying voters hold
// the change. From then on the outgoing voter's disk is not needed, but for KeepDisk. After any failure it is safe to run again.
func (o *Operator) Replace(ctx context.Context, r Replacement) (Replaced, error) {
	var view swapView
	look := func(ctx context.Context) (err error) {
		view, err = o.lookAt(ctx, r)
		return err
	}
	// The first look names the outgoing voter. With no voter at work, it may have only the candidate's word for that.
	firstLook := func(ctx context.Context) error {
		if err := look(ctx); err != nil || view.done() || slices.ContainsFunc(view.staying, func(n Node) bool { return n.State == Voting }) {
			return err
		}
		return view.checkStaying()
	}
	if err := within(ctx, r.Patience, firstLook); err != nil {
		return Replaced{}, err
	}
	dead := view.holder.State == Unreachable && !view.done()
	if !view.done() {
		if err := o.seat(ctx, r, view); err != nil {
			return Replaced{}, err
		}
	}
	syncs := syncWatch{}
	err := within(ctx, r.Patience, func(ctx context.Context) error {
		if err := look(ctx); err != nil {
			return err
		}
		if err := view.settled(); err != nil {
			return err
		}
		if err := syncs.check(view.cluster.Voters...); err != nil { // A sync after the change has put it on the disk.
			return fmt.Errorf("%w: %w", ErrUnreachable, err)
		}
		return nil
	})
	var done Replaced
	if err == nil {
		if done = view.result(); r.Seated != nil {
			r.Seated(done)
		}
		done.KeepWhy, err = o.releaseOutgoing(ctx, r, view, dead)
	}
	if err != nil {
		return Replaced{}, fmt.Errorf("the seat has changed hands, but keep the outgoing voter and its disk for now, and run this again: %w", err)
	}
	done.KeepDisk = done.KeepWhy != ""
	return done, nil
}

// seat takes the candidate through each step up to the swap.
func (o *Operator) seat(ctx context.Context, r Replacement, first swapView) error {
	for _, voter := range first.cluster.Voters {
		r.stateHash = max(r.stateHash, voter.Status.GetState().GetStateHashIndex())
	}
	l := &looker{o: o, r: r, view: first, fresh: true}
	if err := l.catchUp(ctx); err != nil {
		return err
	}
	s := swapper{o: o, outgoing: first.holder.Name, staying: newCarriers()}
	// The staying voters check their links, or open them, while the candidate gets its notary.
	s.linked = o.prepareSwap(ctx, l.view.staying, l.view.request(s.outgoing))
	if err := within(ctx, r.Patience, l.step(o.notarizeCandidate)); err != nil {
		return fmt.Errorf("the seat has not changed hands: %w", err)
	}
	// It takes two looks to see a sync, and the second need not wait for a pause.
	l.fresh = s.checkCarried(l.view) == nil
	return within(ctx, r.Patience, l.step(s.swap))
}

// looker gives each attempt at a step a view. A look takes a round trip to the farthest voter, so the one that ends a step also begins the next.
type looker struct {
	o     *Operator
	r     Replacement
	view  swapView
	fresh bool
}

// step needs an attempt that changes nothing when it succeeds, unless it is the last.
func (l *looker) step(attempt func(context.Context, Replacement, swapView) error) func(context.Context) error {
	return func(ctx context.Context) (err error) {
		if !l.fresh {
			if l.view, err = l.o.lookAt(ctx, l.r); err != nil {
				return err
			}
		}
		err = attempt(ctx, l.r, l.view)
		l.fresh = err == nil
		return err
	}
}

func within(ctx context.Context, patience time.Duration, step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return Await(ctx, func() error { return step(ctx) })
}

// swapView is the parties to a swap, as of one look.
type swapView struct {
	cluster   Cluster
	holder    Node
	staying   []Node
	candidate *tallyv1.NodeStatus
}

func (o *Operator) lookAt(ctx context.Context, r Replacement) (v swapView, err error) {
	if v.cluster, err = o.SurveyVoters(ctx, r.Address); err != nil {
		return v, unlessSilent(err)
	}
	var seats []string
	for _, voter := range v.cluster.Voters {
		seats = append(seats, voter.Seat)
		if voter.Seat == r.Seat {
			v.holder = voter
		} else {
			v.staying = append(v.staying, voter)
		}
	}
	if !slices.Contains(seats, r.Seat) {
		return v, finalError{fmt.Errorf("there is no seat %q; the seats are %q", r.Seat, seats)}
	}
	if v.candidate, err = o.Status(ctx, r.Address); err != nil {
		return v, unlessSilent(fmt.Errorf("the candidate must be running (tally voter --config ...): %w", err))
	}
	if err := v.checkCandidate(); err != nil {
		return v, finalError{err}
	}
	return v, nil
}

func unlessSilent(err error) error {
	if err == nil || errors.Is(err, ErrUnreachable) {
		return err
	}
	return finalError{err}
}

func (v swapView) done() bool { return v.holder.Name == v.candidate.GetName() }

func (v swapView) checkCandidate() error {
	const advice = "make a new one with: tally credentials issue NAME --role voter --address HOST:PORT"
	name := v.candidate.GetName()
	if v.candidate.GetVoter() == nil {
		return fmt.Errorf("%s is a learner or notary, and a candidate needs the voter role; %s", name, advice)
	}
	for _, voter := range v.staying {
		inForce, own := voter.Status.GetState(), v.candidate.GetState()
		// A build that reports nothing has the first rules, and the first version of its state machine.
		if max(own.GetNewestRules(), 1) < inForce.GetRules() || max(own.GetNewestMachineVersion(), 1) < inForce.GetMachineVersion() {
			return fmt.Errorf("%s runs %s, which is too old for the rules in force; upgrade it first", name, v.candidate.GetVersion())
		}
	}
	if listed := v.cluster.listedAddress(v.holder.Seat); v.done() && (listed != v.candidate.GetAddress() || v.result().Outgoing == "") {
		return fmt.Errorf("%s holds seat %s already, and is listed at %s, so nothing was changed; to list a new address for it, use tally move", name, v.holder.Seat, listed)
	}
	for _, membership := range v.cluster.Memberships {
		for _, seat := range membership.GetSeats() {
			if seat.GetIdentity() == name && !v.done() {
				return fmt.Errorf("%s has held seat %s, and no identity is seated twice; %s", name, seat.GetName(), advice)
			}
		}
	}
	return nil
}

// catchUp waits until the candidate is close behind the voters. One with too few cores is refused meanwhile, since it may never be.
func (l *looker) catchUp(ctx context.Context) error {
	var done headway
	moved := time.Now()
	check := l.step(func(_ context.Context, r Replacement, v swapView) error {
		if r.Progress != nil {
			r.Progress(v.candidate.GetVerifiedIndex(), v.cluster.VerifiedIndex)
		}
		if done.note(v.candidate) {
			moved = time.Now()
		}
		return cmp.Or(v.hasCores(), v.caughtUp(r.stateHash))
	})
	return Await(ctx, func() error {
		err := check(ctx)
		if err != nil && time.Since(moved) > l.r.Patience {
			return finalError{fmt.Errorf("nothing was changed: %w", err)}
		}
		return err
	})
}

// headway is how far a candidate has come. Its log stands still while it fetches a snapshot, and may while it borrows ids.
type headway struct {
	verified, snapshot, ids uint64
	// mayRefetch says that the log has moved since a fetch last began anew, so the next is another snapshot's.
	mayRefetch bool
}

// note reports whether it has got further. While the log stands, a fetch that keeps starting over has not, until it passes the last.
func (h *headway) note(candidate *tallyv1.NodeStatus) bool {
	before, state := *h, candidate.GetState()
	h.verified, h.ids = candidate.GetVerifiedIndex(), max(h.ids, state.GetIdsProgress())
	h.mayRefetch = h.mayRefetch || h.verified != before.verified
	// A node shows the bytes of its last snapshot until it begins the next.
	if fetched := state.GetSnapshotFetchedBytes(); fetched >= h.snapshot {
		h.snapshot = fetched
	} else if h.mayRefetch {
		h.snapshot, h.mayRefetch = fetched, false
	}
	return *h != before
}

// caughtUp also wants the candidate's state to have matched the hash at an index, or a later one.
func (v swapView) caughtUp(stateHash uint64) error {
	for _, alarm := range v.candidate.GetAlarms() {
		if alarm.GetCode() == "state_mismatch" {
			return finalError{fmt.Errorf("nothing was changed, since the state of %s is not the voters': %s. %s", v.candidate.GetName(), alarm.GetDetail(), alarm.GetAction())}
		}
	}
	if v.lag() > closeEnough || len(v.candidate.GetVoter().GetKey()) == 0 {
		return fmt.Errorf("%w: %s has verified %d of %d entries and is not catching up; read its log",
			ErrUnreachable, v.candidate.GetName(), v.candidate.GetVerifiedIndex(), v.cluster.VerifiedIndex)
	}
	// A build of the second release reports no state.
	if own := v.candidate.GetState(); own != nil && own.GetStateHashIndex() < stateHash {
		return fmt.Errorf("%w: %s has yet to compare its state with the voters' hash at index %d; read its log", ErrUnreachable, v.candidate.GetName(), stateHash)
	}
	return nil
}

func (v swapView) lag() time.Duration {
	newest := int64(0)
	for _, voter := range v.cluster.Voters {
		newest = max(newest, voter.Status.GetLogTimeMs())
	}
	return time.UnixMilli(newest).Sub(time.UnixMilli(v.candidate.GetLogTimeMs()))
}

func (v swapView) checkStaying() error {
	for _, voter := range v.staying {
		if voter.State != Voting {
			return fmt.Errorf("%w: refused, since the swap could lose the quorum: voter %s must stay, and is %s (%s); bring it back or replace it first",
				ErrUnreachable, voter.Seat, voter.State, voter.Detail)
		}
	}
	return nil
}

// swapper is what the attempts at one swap share.
type swapper struct {
	o        *Operator
	outgoing string
	staying  *carriers
	approach approach
	linked   func() // waits for the staying voters' links to the candidate
}

// checkCarried asks no more than their votes of the staying voters if the outgoing one does not vote, since the swap then takes nothing away.
func (s *swapper) checkCarried(v swapView) error {
	if v.holder.State != Voting {
		return s.staying.syncs.check(v.staying...)
	}
	return s.staying.check(v.staying, v.holder)
}

// swap makes one attempt. A request whose answer was lost shows as done at the next look.
func (s *swapper) swap(ctx context.Context, r Replacement, v swapView) error {
	switch {
	case v.done():
		return nil
	case v.holder.Name != s.outgoing:
		return finalError{fmt.Errorf("seat %s went from %s to %s meanwhile; nothing was changed", r.Seat, s.outgoing, v.holder.Name)}
	}
	if err := v.checkStaying(); err != nil {
		s.linked = nil // That voter may have missed the request.
		return err
	}
	if err := s.checkCarried(v); err != nil {
		return fmt.Errorf("%w: refused, since the swap could lose the quorum: %w", ErrUnreachable, err)
	}
	if err := cmp.Or(v.caughtUp(r.stateHash), v.hasRoom()); err != nil {
		return err
	}
	if !s.approach.over(v.lag(), time.Now()) {
		return fmt.Errorf("%w: %s is %v behind, and still gains", ErrUnreachable, v.candidate.GetName(), v.lag())
	}
	request := v.request(s.outgoing)
	if s.linked == nil {
		s.linked = s.o.prepareSwap(ctx, v.staying, request)
	}
	s.linked()
	// The leader proposes it at once, and another voter would first have to tell that one.
	address := v.staying[max(0, slices.IndexFunc(v.staying, func(n Node) bool { return n.Seat == v.cluster.Leader }))].Address
	if _, err := service(s.o.http, address).Swap(ctx, request); err != nil {
		return unlessSilent(explain(address, err))
	}
	return nil
}

func (v swapView) request(outgoing string) *tallyv1.SwapRequest {
	return &tallyv1.SwapRequest{
		Seat: v.holder.Seat, Outgoing: outgoing, Identity: v.candidate.GetName(), Address: v.candidate.GetAddress(), Key: v.candidate.GetVoter().GetKey(),
	}
}

// prepareSwap only makes the swap smoother, so a voter that fails it, or is too old to know it, stops nothing.
func (o *Operator) prepareSwap(ctx context.Context, staying []Node, swap *tallyv1.SwapRequest) (wait func()) {
	var asking sync.WaitGroup
	for _, voter := range staying {
		asking.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
			defer cancel()
			_, _ = service(o.http, voter.Address).PrepareSwap(ctx, &tallyv1.PrepareSwapRequest{Swap: swap})
		})
	}
	return asking.Wait
}

func (v swapView) settled() error {
	if !v.done() || v.holder.State != Voting {
		return fmt.Errorf("%w: %s does not vote yet: %s", ErrUnreachable, v.candidate.GetName(), v.candidate.GetNotReady())
	}
	// Until then only the newcomer's disk names its notary, and whoever replaced it in turn would find none for the seat.
	if v.holder.notary() != nil && v.holder.Status.GetNotaries()[v.holder.Name] == "" {
		return fmt.Errorf("%w: the log does not list the notary of %s yet", ErrUnreachable, v.holder.Name)
	}
	for _, voter := range v.staying {
		if voter.State != Voting || newestMembership(voter.Status).GetEpoch() < v.result().Epoch {
			return fmt.Errorf("%w: voter %s is %s, and may not hold the change yet", ErrUnreachable, voter.Seat, voter.State)
		}
	}
	return nil
}

// result finds the membership that first lists the newcomer.
func (v swapView) result() Replaced {
	done := Replaced{Seat: v.holder.Seat, Identity: v.holder.Name, Address: v.holder.Address}
	for _, membership := range slices.Backward(v.cluster.Memberships) {
		for _, seat := range membership.GetSeats() {
			if seat.GetName() == done.Seat && seat.GetIdentity() != done.Identity {
				done.Outgoing = seat.GetIdentity()
				return done
			}
		}
		done.Epoch, done.Index = membership.GetEpoch(), max(membership.GetStart(), 1)-1
	}
	return done
}
