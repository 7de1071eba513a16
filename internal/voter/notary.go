package voter

import (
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

// askNotary is rollback.AskNotary for this disk. The verdict is 0 if the voter has no notary.
func (s *session) askNotary(ctx context.Context, last rollback.Stamp) (rollback.Notarised, notary.Verdict, error) {
	v := s.voter
	if v.keys.newestBinding() == (notary.Binding{}) {
		if !v.notary.appointed() && !v.logListsNotary() {
			return rollback.Notarised{}, 0, nil
		}
	} else if err := s.sync(ctx); err != nil { // The last process may have died before its last sync, and the notary must never be ahead of the disk.
		return rollback.Notarised{}, 0, err
	}
	return v.askNotary(ctx, last)
}

func (v *Voter) askNotary(ctx context.Context, last rollback.Stamp) (rollback.Notarised, notary.Verdict, error) {
	return rollback.AskNotary(func(request notary.Request) (notary.Answer, error) {
		answer, err := v.notary.call(ctx, request)
		if err == nil && answer.Verdict == notary.Stale {
			v.cfg.Logger.Error("this voter's notary has recorded votes that its data folder lacks, so it has lost data", "folder", v.cfg.Dir, "syncs", request.To.Syncs, "recorded", answer.Syncs)
		}
		return answer, err
	}, v.cluster(), v.keys.newestBinding(), last, v.nextRecord)
}

// nextRecord is random, but for a disk's first record in a successor, which is named after its key in the genesis.
// Every copy of that disk then asks for the same, so a successor starts once. The key stays unbound, so it still takes a roll call.
func (v *Voter) nextRecord() (id notary.RecordID) {
	genesis, keys := v.cfg.Replica.Trust().History().Genesis(), v.keys.public()
	if genesis.Base != nil && len(keys) > 0 && rollback.Lists(genesis.Membership, keys[0]) && v.keys.newestBinding() == (notary.Binding{}) {
		return notary.RecordID(keys[0][:])
	}
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

// logListsNotary reports that this voter has had a notary, which a wiped or restored disk may not know. It then needs one.
func (v *Voter) logListsNotary() bool {
	return len(v.cfg.Replica.Facts().Get(verify.FactNotary, v.identity).Value) > 0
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
