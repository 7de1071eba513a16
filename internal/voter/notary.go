package voter

import (
	"errors"
	"sync"
	"time"

	"tally/internal/notary"
	"tally/internal/storage/disk"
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

// notaryLink is the voter's present way to its notary.
type notaryLink struct {
	mu     sync.Mutex
	caller notary.Caller
}

// SetNotary gives a running voter its first notary, or another. If that is not the one that its key is bound to, the voter
// makes a new key, and is unproven until both peers readmit it. So ask MayChangeNotary first, unless a permit is to follow.
// The caller must first make sure that the next start has it in its Config, and that the log is under rules 4.
func (v *Voter) SetNotary(caller notary.Caller) {
	v.notary.mu.Lock()
	defer v.notary.mu.Unlock()
	v.notary.caller = caller
}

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
