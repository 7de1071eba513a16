package voter

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/consensus/rollback"
	"tally/internal/notary"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

// NotaryStatus says how a voter stands with its notary (R16).
type NotaryStatus struct {
	Used    bool          // it has one, or its keys need one
	ID      notary.ID     // of the notary that its newest key is bound to
	Vouched bool          // that notary has recorded every vote of the listed key, so this disk counts in an unattended start
	Waiting time.Duration // for how long the call in hand has had no answer
	Latency time.Duration // of the last call that had one
	Err     error         // of the last attempt, if it failed
}

// SetNotary gives a running voter its first notary, or another. If that is not the one that its key is bound to, the voter
// makes a new key, and is unproven until both peers readmit it. So ask MayChangeNotary first, unless a permit is to follow.
// The caller must first make sure that the next start has it in its Config, and that the log is under rules 4.
func (v *Voter) SetNotary(caller notary.Caller) { v.notary.set(caller) }

// MayChangeNotary returns ErrQuorum unless both other voters could carry the log and readmit this one.
func (v *Voter) MayChangeNotary() error {
	r := v.Status().Report
	if r.Seat < 0 {
		return nil // It is a candidate, or already waits for a notary, so no quorum has it to lose.
	}
	return checkSigning(r, r.Membership.Seats[r.Seat].Name)
}

// BindFirstKey binds the one key of a new cluster's voter to the record that notary.First made for it.
func BindFirstKey(fsys disk.FS, dataDir string, binding notary.Binding) error {
	k, err := openKeyring(fsys, dataDir)
	if err != nil {
		return err
	}
	if len(k.keys) != 1 || k.keys[0].binding != (notary.Binding{}) {
		return errors.New("only the one key of a voter that has never run can be bound to a notary")
	}
	return k.save([]signingKey{{k.keys[0].private, binding}})
}

// errStale ends a session whose notary has recorded a write that it lacks.
var errStale = errors.New("this voter's notary has recorded votes that it lacks")

// askNotary is a start's first call. It returns what the notary says of the record of the disk's newest key, and 0 if the voter has no notary.
func (s *session) askNotary(ctx context.Context, last rollback.Stamp) (rollback.Notarised, notary.Verdict, error) {
	v := s.voter
	binding := v.keys.newestBinding()
	if binding == (notary.Binding{}) {
		if v.notary.appointed() || v.logListsNotary() {
			return rollback.Notarised{}, notary.Unknown, nil
		}
		return rollback.Notarised{}, 0, nil
	}
	// The last process may have died before its last sync, and the notary must never be ahead of the disk.
	if err := s.sync(ctx); err != nil {
		return rollback.Notarised{}, 0, err
	}
	request := rollback.StartRequest(v.cluster(), binding, last)
	verdict, err := v.askAtStart(ctx, request)
	return rollback.Notarised{Binding: binding, Digest: request.To}, verdict, err
}

func (v *Voter) askAtStart(ctx context.Context, request notary.Request) (notary.Verdict, error) {
	answer, err := v.notary.call(ctx, request)
	if err == nil && answer.Verdict == notary.Stale {
		v.cfg.Logger.Error("this voter's notary has recorded votes that its data folder lacks, so it has lost data", "folder", v.cfg.Dir, "syncs", request.To.Syncs, "recorded", answer.Syncs)
	}
	return answer.Verdict, err
}

// logListsNotary reports that this voter has had a notary, which a wiped or restored disk may not know. It then needs one.
func (v *Voter) logListsNotary() bool {
	return len(v.cfg.Replica.Facts().Get(verify.FactNotary, v.identity).Value) > 0
}

// openRecord gets a record for a key that is about to be made.
func (v *Voter) openRecord(ctx context.Context) (binding notary.Binding, _ error) {
	_, _ = rand.Read(binding.Record[:]) // It never fails.
	answer, err := v.notary.call(ctx, notary.Request{Cluster: v.cluster(), Binding: binding})
	binding.Notary = answer.Notary
	return binding, err
}

// keepNotarising has the notary record each finished sync. The store's own note of that sync overlaps the call, and the next sync overlaps both.
func (s *session) keepNotarising(ctx context.Context) error {
	if !s.notarised {
		return s.awaitFirstNotary(ctx)
	}
	for {
		var request notary.Request
		select {
		case <-ctx.Done():
			return nil
		case request = <-s.calls:
		}
		var answer notary.Answer
		var callErr error
		answered := make(chan struct{})
		calling, cancel := context.WithCancel(ctx)
		go func() {
			defer close(answered)
			answer, callErr = s.voter.notary.call(calling, request)
		}()
		err := s.voter.whileFull(ctx, func() error { return s.store.NoteSynced(store.Position(s.synced.Load())) })
		if err != nil {
			cancel()
		}
		<-answered
		cancel()
		switch {
		case answer.Verdict == notary.Stale:
			s.reverted.Store(true)
			return errStale
		case err != nil || callErr != nil:
			return cmp.Or(err, callErr)
		case answer.Verdict == notary.Unknown:
			return fmt.Errorf("%w: %s", ErrReload, rollback.CauseNewNotary)
		}
		s.step(s.core.Notarised)
	}
}

// handOverTime bounds how long a voter that is to take its first notary waits for another to take the lead.
const handOverTime = 2 * time.Second

// awaitFirstNotary ends a session that has no notary once the voter is given one.
func (s *session) awaitFirstNotary(ctx context.Context) error {
	for !s.voter.notary.appointed() {
		if !wait.Sleep(ctx, watchEvery) {
			return nil
		}
	}
	leaving, cancel := context.WithTimeout(ctx, handOverTime)
	defer cancel()
	s.voter.Leave(leaving)
	return fmt.Errorf("%w: %s", ErrReload, rollback.CauseNewNotary)
}

// connecting comes before a new connection to a peer carries anything.
func (v *Voter) connecting() {
	v.metPeer.Store(true)
	if s := v.session.Load(); s != nil && s.notarised {
		s.step(s.core.Connecting)
	}
}

func (v *Voter) notaryStatus(r consensus.Report) NotaryStatus {
	status := v.notary.status()
	status.ID = v.keys.newestBinding().Notary
	status.Used = v.notary.appointed() || status.ID != notary.ID{}
	status.Vouched = r.Seat >= 0 && r.Key != verify.PublicKey{} && r.Seats[r.Seat].Vouched
	return status
}
