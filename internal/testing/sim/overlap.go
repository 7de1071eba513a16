package sim

import (
	"slices"

	"tally/verify"
)

// A machine can go back to a moment that its notary cannot tell from the present, and still be found out by a peer's count.
// It passes for settled until then, so another seat's loss may be drawn, or another voter be switched off. That makes two at once, after which the log rightly stops.

// revert is a return to a snapshot that no notary has refused, and that is its machine's last harm.
type revert struct {
	key        verify.PublicKey // that the snapshot's mark names
	overlapped bool             // another seat was harmed while the machine still had that key
	foundOut   bool             // it has since given up its keys on a witness's word
}

func (m *machine) noteRevert() {
	if m.mark != nil {
		m.w.reverts[m] = revert{key: m.mark.Key}
	}
}

func (m *machine) noteHarm() {
	delete(m.w.reverts, m)
	for o, r := range m.w.reverts {
		if o.identity[:1] != m.identity[:1] && o.mark != nil && o.mark.Key == r.key {
			r.overlapped = true
			o.w.reverts[o] = r
		}
	}
}

func (m *machine) noteFoundOut() {
	if r, reverted := m.w.reverts[m]; reverted {
		r.foundOut = true
		m.w.reverts[m] = r
	}
}

// foundOutLate reports that such a machine was found out, and that its seat still has that very key.
func (w *world) foundOutLate() bool {
	members := w.truth.members()
	return slices.ContainsFunc(w.machines, func(m *machine) bool {
		seat, seated := members.SeatOf(m.identity)
		return seated && m.process != nil && m.core.Disk().Lost && w.reverts[m].foundOut && w.reverts[m].key == members.Seats[seat].Key
	})
}

// lostTwoAtOnce reports that such a machine has lost that very key, and that a second seat is without its data too.
func (w *world) lostTwoAtOnce() bool {
	lost, overlapped, members := 0, false, w.truth.members()
	for _, m := range w.machines {
		if seat, seated := members.SeatOf(m.identity); seated && m.process != nil && m.harmed && m.core.Disk().Lost {
			lost++
			overlapped = overlapped || w.reverts[m].overlapped && w.reverts[m].key == members.Seats[seat].Key
		}
	}
	return overlapped && lost >= 2
}
