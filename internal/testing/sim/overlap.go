package sim

import "tally/verify"

// A machine can go back to a moment that its notary cannot tell from the present, and still be found out by a peer's count.
// It passes for settled until then, so another seat's loss may be drawn. That makes two at once, after which the log rightly stops.

// revert is a return to a snapshot that no notary has refused, and that is its machine's last harm.
type revert struct {
	key        verify.PublicKey // that the snapshot's mark names
	overlapped bool             // another seat was harmed while the machine still had that key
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
			o.w.reverts[o] = revert{r.key, true}
		}
	}
}

// lostTwoAtOnce reports that such a machine has lost that very key, and that a second seat is without its data too.
func (w *world) lostTwoAtOnce() bool {
	lost, overlapped, members := 0, false, w.truth.members()
	for _, m := range w.machines {
		if seat, seated := members.SeatOf(m.identity); seated && m.process != nil && m.harmed && m.core.Disk().Lost {
			lost++
			overlapped = overlapped || w.reverts[m] == revert{members.Seats[seat].Key, true}
		}
	}
	return overlapped && lost >= 2
}
