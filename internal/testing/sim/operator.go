package sim

import (
	"slices"

	"tally/internal/consensus"
	"tally/verify"
)

// attend has an operator look in on the cluster for as long as the run lasts.
func (w *world) attend() {
	w.whileFaulty(15*ms, func() {
		if w.now < 50*ms || w.oneIn(3) {
			w.resume(pick(w, w.machines...))
		}
	})
	w.every(200*ms, func() bool {
		if !w.calm || w.provenSeats() < 2 { // Two proven voters must readmit the third by themselves.
			w.resume(pick(w, w.machines...))
		}
		return true
	})
}

// provenSeats counts the running holders that are proven in the newest membership.
func (w *world) provenSeats() (n int) {
	members := w.truth.members()
	for _, m := range w.machines {
		seat, seated := members.SeatOf(m.identity)
		n += count(seated && m.running() && m.core.Disk().Key == members.Seats[seat].Key)
	}
	return n
}

// resume is an operator's true word about m and any processes of the other seats: two of their disks are current.
func (w *world) resume(m *machine) {
	if !m.running() || m.core.Report().State != consensus.StateUnproven {
		return
	}
	members := m.core.Membership()
	permit, current := consensus.Permit{ID: consensus.PermitID(w.rand.Uint64() | 1), Epoch: members.Epoch}, 0
	var named []*machine
	for _, i := range w.rand.Perm(len(w.machines)) {
		o := w.machines[i]
		seat, seated := members.SeatOf(o.identity)
		if !seated || !o.running() || o.core.Membership() != members || permit.Keys[seat] != (verify.PublicKey{}) || !w.calm && w.oneIn(5) {
			continue
		}
		if permit.Keys[seat] = o.core.Disk().Key; permit.Keys[seat] != (verify.PublicKey{}) {
			named, current = append(named, o), current+count(slices.Contains(o.whole, members.Seats[seat].Key))
		}
	}
	if current < 2 {
		return
	}
	w.note("permits", len(named))
	w.callRoll(named, members.Epoch)
	for _, o := range named {
		if o.elsewhere && !o.core.Disk().Proven {
			w.note("old hosts switched off", o.identity)
			o.standby.reboot()
		}
	}
	for _, o := range named {
		if w.calm || !w.oneIn(10) {
			o.step(func(consensus.Clock) { _ = o.core.Resume(permit) }) // a displaced process refuses
		}
	}
}

// callRoll demands that no witness could veto a true word: the named disks account for every certificate of their epoch.
func (w *world) callRoll(named []*machine, epoch verify.Epoch) {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.twin }) {
		return // a copy has run, and may have signed in a disk's place
	}
	for _, tail := range w.truth.certified {
		if tail.Epoch == epoch && !slices.ContainsFunc(named, func(m *machine) bool { return m.core.Accounts(tail) }) {
			w.fail("veto", "two current disks cannot account for the certificate of %d.%d", tail.Term, tail.Slot)
		}
	}
}
