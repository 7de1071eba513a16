package sim

import (
	"slices"

	"tally/internal/consensus"
	"tally/verify"
)

// attend has an operator look in on the cluster for as long as the run lasts.
func (w *world) attend() {
	eager := !w.faults.notarised() || w.oneIn(2)
	w.whileFaulty(15*ms, func() {
		if (eager || w.needsOperator()) && (w.now < 50*ms || w.oneIn(3)) {
			w.resume(pick(w, w.machines...))
		}
	})
	w.every(200*ms, func() bool {
		if !w.calm && eager || w.provenSeats() < 2 && w.needsOperator() { // Two proven voters must readmit the third by themselves.
			w.resume(pick(w, w.machines...))
		}
		return true
	})
}

// newestMembers is the newest membership that any running machine knows. A certificate that has been lost with its only holder can help nobody.
func (w *world) newestMembers() verify.Membership {
	members := w.truth.genesis.Membership
	for _, m := range w.machines {
		if m.running() && m.core.Membership().Epoch > members.Epoch {
			members = m.core.Membership()
		}
	}
	return members
}

// provenSeats counts the running holders that are proven in that one.
func (w *world) provenSeats() (n int) {
	members := w.newestMembers()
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
	permit := consensus.Permit{ID: consensus.PermitID(w.rand.Uint64() | 1), Epoch: members.Epoch}
	var named, current []*machine
	for _, i := range w.rand.Perm(len(w.machines)) {
		o := w.machines[i]
		seat, seated := members.SeatOf(o.identity)
		if !seated || !o.running() || o.core.Membership() != members || permit.Keys[seat] != (verify.PublicKey{}) || !w.calm && w.oneIn(5) {
			continue
		}
		permit.Keys[seat] = o.core.Disk().Key
		if permit.Keys[seat] == (verify.PublicKey{}) {
			continue
		}
		named = append(named, o)
		if slices.Contains(o.whole, members.Seats[seat].Key) {
			current = append(current, o)
		}
	}
	if len(current) < 2 {
		return
	}
	w.note("permits", len(named))
	w.callRoll(named, current, members.Epoch)
	w.keepTwoNotaries(named, members)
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
func (w *world) callRoll(named, current []*machine, epoch verify.Epoch) {
	if slices.ContainsFunc(w.machines, func(m *machine) bool { return m.twin }) {
		return // a copy has run, and may have signed in a disk's place
	}
	for _, tail := range w.truth.certified {
		if tail.Epoch != epoch || slices.ContainsFunc(named, func(m *machine) bool { return m.core.Accounts(tail) }) {
			continue
		}
		// A revived disk is proven by its mark, so the permit is safe and is still given. But the word "no copy has run" is false of it.
		// So is "not restored" of one that has gone back to before the permit that it signed under.
		untrue := func(m *machine) bool {
			return slices.Contains(m.byCopy, tail.Chain) || slices.Contains(m.undone, tail.Chain)
		}
		if len(slices.DeleteFunc(slices.Clone(current), untrue)) < 2 {
			w.note("certificates that a copy or an earlier life signed", tail.Term, tail.Slot)
			continue
		}
		w.fail("veto", "two current disks cannot account for the certificate of %d.%d", tail.Term, tail.Slot)
	}
}
