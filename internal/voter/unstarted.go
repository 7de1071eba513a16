package voter

import (
	"math/rand/v2"
	"sync"

	"tally/internal/consensus"
	"tally/internal/recovery/rollback"
	"tally/internal/replica"
	"tally/verify"
)

// unstarted is the disk of a voter whose start waits for its notary, judged by all but that notary's word.
// It lets an operator hold the disk against the witnesses before it replaces the notary, which cannot be undone.
type unstarted struct {
	mu        sync.Mutex
	core      *consensus.Core // never runs, and is nil unless a start waits
	standing  rollback.Standing
	elsewhere bool
}

// showUnstarted writes nothing. The caller calls hide before it makes a core that runs, since both share the origin.
func (v *Voter) showUnstarted(records []consensus.Record, damaged bool) error {
	view, last := v.cfg.Replica.View(), consensus.LastStamp(records)
	standing, _, err := v.assess(last, damaged, view.Trust.History())
	if err != nil {
		return err
	}
	elsewhere := v.home.elsewhere.Load()
	if v.origin == nil {
		if _, elsewhere, err = v.findHome(records); err != nil {
			return err
		}
	}
	core, err := v.idleCore(view, standing, records)
	u := &v.unstarted
	u.mu.Lock()
	defer u.mu.Unlock()
	u.core, u.standing, u.elsewhere = core, standing, elsewhere
	return err
}

// idleCore is only for looking at the disk. It knows no ids, and cannot sign.
func (v *Voter) idleCore(view *replica.View, standing rollback.Standing, records []consensus.Record) (*consensus.Core, error) {
	return consensus.New(consensus.Config{
		Identity: v.identity, Standing: standing, Origin: v.origin, Keys: v.keys.public(), Trust: view.Trust, Order: view.Order,
		IDs: noIDs, Rand: rand.New(rand.NewPCG(0, 0)), Timing: consensus.DefaultTiming(),
	}, records, v.clock())
}

func (u *unstarted) hide() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.core = nil
}

// examine reports a loss that a certificate exposes, and leaves it to the start to record that.
func (u *unstarted) examine(certificates []verify.Certificate, history *verify.History) (_ Examination, waits bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.core == nil {
		return Examination{}, false
	}
	e := examineCore(u.core, certificates)
	e.Cause, e.Elsewhere, e.Lost = u.standing.Cause, u.elsewhere, e.Lost || u.standing.Lost
	for _, c := range certificates {
		if u.core.Exposes(c) && history.CheckSignatures(c) == nil {
			e.Proven, e.Lost = false, true
		}
	}
	return e, true
}
