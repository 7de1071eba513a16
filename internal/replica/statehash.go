package replica

import (
	"fmt"
	"time"

	"tally/internal/replica/rules"
	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/internal/storage/store"
	"tally/verify"
)

const (
	alarmMismatch = "state_mismatch"
	alarmOutvoted = "state_outvoted"
)

// verdictTimeout ends the wait of a snapshot whose hash too few voters have logged.
const verdictTimeout = 10 * time.Second

// hash takes the state hash beside the log's work, and then perhaps writes the snapshot.
func (s *instance) hash(f *frozen) {
	defer f.checkpoint.Release()
	started := time.Now()
	manifest, own, err := s.describe(f.checkpoint)
	if err != nil {
		return
	}
	s.r.times.hash.add(started)
	if s.mirror != nil {
		s.mirror.follow(f.checkpoint, manifest.Parts, time.Since(started))
	}
	s.r.offerExport(manifest, f.checkpoint)
	if len(manifest.Tables) > 0 {
		s.hashTook.Store(int64(time.Since(started)))
	}
	var verdicts chan rules.Verdict
	plan, keep := s.reserve(f)
	s.mu.Lock()
	if keep {
		defer s.r.snapshots.taking.Store(false)
		verdicts = make(chan rules.Verdict, 1)
		s.awaited, s.verdicts = f.size, verdicts
	}
	s.hashing.Store(false)
	s.await(f.checkpoint, own, manifest.Layout())
	s.settle(s.agreement.Own(own))
	s.noteDispute()
	s.mu.Unlock()
	s.r.nudge()
	if !keep {
		return
	}
	select {
	case v := <-verdicts:
		if v.Own == own && v.Match() {
			manifest.Witnesses = witnesses(v)
			s.save(plan, manifest, f)
		}
	case <-time.After(verdictTimeout):
	case <-s.r.life.Done():
	}
}

// describe halts the replica if it fails. Then hashing must stay set: the machine's next digests would lack what changed before this one.
func (s *instance) describe(c *state.Checkpoint) (m snapshot.Manifest, own verify.State, err error) {
	trees, err := s.r.store.Anchor(c.Size)
	if err == nil {
		m, own, err = s.describeWith(trees.Entries, trees.Results, c)
	}
	if err != nil && !s.retired.Load() && s.r.life.Err() == nil {
		_ = s.r.haltOn(fmt.Errorf("take the state hash at index %d: %w", c.Size, err))
	}
	return m, own, err
}

func (s *instance) describeWith(log, results verify.Frontier, c *state.Checkpoint) (m snapshot.Manifest, own verify.State, err error) {
	s.restoring.Wait()
	defer s.r.watch.call(stateCall, "Digests", slackFor(c.Snapshot.Size()))()
	if m, err = snapshot.Describe(log, results, c, &s.tables); err != nil {
		return m, own, err
	}
	if own, err = m.State(); err != nil {
		return m, own, &state.Failure{Index: c.Size, Cause: fmt.Errorf("the state machine's digests do not fit its snapshot: %w", err)}
	}
	return m, own, nil
}

func witnesses(v rules.Verdict) (w [2]verify.Witness) {
	for i, vote := range v.Votes {
		w[i] = verify.Witness{ID: vote.ID, Seat: vote.Seat, Index: vote.Index}
	}
	return w
}

// settle acts on a verdict, if there is one. It needs s.mu.
func (s *instance) settle(v rules.Verdict, reached bool) {
	if !reached || s.retired.Load() {
		return
	}
	if s.verdicts != nil && v.Own.Size >= s.awaited {
		s.verdicts <- v
		s.verdicts = nil
	}
	r := s.r
	if v.Match() {
		s.agree(v)
		s.continuity.movedAt = time.Now()
		s.followTarget()
		r.cfg.Retention.SetAgreed(v.Own.Size)
		if r.outvoted.Load() <= v.Own.Size+1 {
			r.outvoted.Store(0)
			r.cfg.Alarms.Clear(alarmOutvoted)
		}
		r.cfg.Alarms.Clear(alarmDisputed)
		if r.snapshotSoon.Swap(false) {
			r.snapshots.lost.Store(true)
			r.promptCheckpoint()
		}
		return
	}
	s.reject(v)
}

// reject retires a state whose hash is not the one that counts.
func (s *instance) reject(v rules.Verdict) {
	s.discard(v.Own.Size, fmt.Errorf("this node's state hash at index %d is %v, but seats %q and %q logged %v",
		v.Own.Size, v.Own.Hash(), v.Votes[0].Seat, v.Votes[1].Seat, v.Votes[0].Hash))
}

// discard retires a state that two voters contradict at a size.
func (s *instance) discard(size uint64, cause error) {
	r := s.r
	if r.cfg.Voter && r.outvoted.CompareAndSwap(0, size+1) {
		r.rebuilds.Add(1)
		r.cfg.Alarms.Raise(alarmOutvoted, cause.Error(), "It is rebuilding its state from the log. Check this machine's memory.")
	} else {
		_ = r.halt(alarmMismatch, cause, "Check that it runs the voters' version of the state machine, and check its memory. A restart rebuilds the state from the log. If that fails again, give it a healthy node's state with `tally state adopt`.")
		r.cfg.Alarms.Clear(alarmOutvoted) // It is rebuilding no more.
	}
	s.retire()
}

// StateProof proves the newest agreed state hash under the present certificate. With
// store.ResultTree at its State.Size, that proves the result of every earlier entry.
func (r *Replica) StateProof() (verify.StateProof, error) {
	s := r.state.Load()
	if s == nil {
		return verify.StateProof{}, ErrNoStateHash
	}
	s.mu.Lock()
	agreed := s.agreed
	s.mu.Unlock()
	if agreed == nil {
		return verify.StateProof{}, ErrNoStateHash
	}
	return r.prove(r.View(), *agreed)
}

// prove completes a state and its witnesses with a view's certificate.
func (r *Replica) prove(v *View, p verify.StateProof) (_ verify.StateProof, err error) {
	p.Certificate = v.Certificate
	// After a snapshot, the node may know of memberships that its log has yet to reach.
	if h := v.Trust.History(); v.Trust.Era().Membership.Epoch != h.Membership().Epoch && h.Check(v.Certificate) != nil ||
		max(p.Witnesses[0].Index, p.Witnesses[1].Index) >= v.Certificate.Size {
		return verify.StateProof{}, ErrNoStateHash
	}
	for i, w := range p.Witnesses {
		if p.Witnesses[i].Proof, err = r.store.ProveInclusion(store.EntryTree, w.Index, v.Size); err != nil {
			return verify.StateProof{}, err
		}
	}
	return p, nil
}
