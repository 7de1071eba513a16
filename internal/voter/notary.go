package voter

import (
	"context"
	"crypto/rand"
	"errors"
	"time"

	"tally/internal/consensus"
	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/internal/storage/disk"
	"tally/verify"
)

// NotaryStatus says how a voter stands with its notary (R16).
type NotaryStatus struct {
	Used    bool           // it has one, or its keys need one
	Record  notary.Binding // the one in use
	Vouched bool           // that notary has recorded every vote of the listed key, so this disk counts in an unattended start
	Marked  bool           // its mark proves its disk for the listed key, whatever has become of that key's notary
	Waiting time.Duration  // for how long the call in hand has had no answer
	Err     error          // of the last attempt, if it failed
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
	return k.bindFirst(binding)
}

// errStale ends a session whose notary has recorded a write that it lacks.
var errStale = errors.New("this voter's notary has recorded votes that it lacks")

// askNotary is a start's first call. It returns the record to go on with and what its notary says of it, or 0 if the voter goes on without one.
func (s *session) askNotary(ctx context.Context, last rollback.Stamp, left rollback.Left, history *verify.History) (rollback.Notarised, notary.Verdict, error) {
	v := s.voter
	if first := v.notary.firstRecord(); first != (notary.Binding{}) && v.marked.Load() {
		if err := v.whileFull(ctx, func() error { return v.keys.bindFirst(first) }); err != nil {
			return rollback.Notarised{}, 0, err
		}
	}
	records := v.keys.ring().Records(last, history)
	for _, binding := range records {
		v.record.Store(&binding)
		if binding == (notary.Binding{}) {
			if len(records) == 1 && !v.notary.appointed() && !v.logListsNotary() {
				return rollback.Notarised{}, 0, nil
			}
			continue
		}
		// The last process may have died before its last sync, and the notary must never be ahead of the disk.
		if err := s.sync(ctx); err != nil {
			return rollback.Notarised{}, 0, err
		}
		request := rollback.StartRequest(v.cluster(), binding, last)
		answer, err := v.askAtStart(ctx, request)
		if answer.Verdict != notary.Unknown {
			return rollback.Notarised{Binding: binding, Digest: request.To, Unbroken: answer.Unbroken}, answer.Verdict, err
		}
		left = left.With(request)
		if err := v.saveLeft(ctx, left); err != nil {
			return rollback.Notarised{}, 0, err
		}
	}
	return rollback.Notarised{}, notary.Unknown, nil
}

func (v *Voter) askAtStart(ctx context.Context, request notary.Request) (notary.Answer, error) {
	answer, err := v.notary.call(ctx, request)
	if err == nil && answer.Verdict == notary.Stale {
		v.cfg.Logger.Error("this voter's notary has recorded votes that its data folder lacks, so it has lost data", "folder", v.cfg.Dir, "syncs", request.To.Syncs, "recorded", answer.Syncs)
	}
	return answer, err
}

// logListsNotary reports that this voter has had a notary, which a wiped or restored disk may not know. It then needs one.
func (v *Voter) logListsNotary() bool {
	return len(v.cfg.Replica.Facts().Get(verify.FactNotary, v.identity).Value) > 0
}

func newRecordID() (id notary.RecordID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

// openRecord gets a record for a key that is about to be made.
func (v *Voter) openRecord(ctx context.Context, id notary.RecordID, call func(context.Context, notary.Request) (notary.Answer, error)) (notary.Binding, error) {
	answer, err := call(ctx, notary.Request{Cluster: v.cluster(), Binding: notary.Binding{Record: id}})
	return notary.Binding{Notary: answer.Notary, Record: id}, err
}

func (v *Voter) notaryStatus(r consensus.Report) NotaryStatus {
	status := v.notary.status()
	status.Record = v.Record()
	status.Marked = r.Marked || v.session.Load() == nil && v.marked.Load()
	status.Used = v.notary.appointed() || status.Record != notary.Binding{}
	status.Vouched = r.Seat >= 0 && r.Key != verify.PublicKey{} && r.Seats[r.Seat].Vouched
	return status
}

// Keeper is the id of the notary that the listed key is bound to. It is zero if the disk has no such key.
func (v *Voter) Keeper() notary.ID {
	members := v.cfg.Replica.Trust().History().Membership()
	seat, seated := members.SeatOf(v.identity)
	if !seated {
		return notary.ID{}
	}
	return v.keys.ring().BindingOf(members.Seats[seat].Key).Notary
}
