package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/internal/consensus"
	"tally/verify"
)

func (w *world) recoverFromFaults() {
	seats := w.heal()
	if w.faults.unlimited() {
		w.runUntil(w.now+400*ms, nil) // with two disks gone, to stop is the right answer
		return
	}
	w.demandProgress(seats)
	if w.oneIn(2) && w.quiet() {
		w.demandProgress(w.leaveTwo())
	}
}

// heal ends the faults, and returns the seats that must serve again. Two fit voters must get by alone.
func (w *world) heal() []string {
	w.calm = true
	w.say("faults end")
	w.net.heal(w)
	w.healNotaries()
	for _, m := range w.machines {
		m.syncTime, m.crashAfter, m.skew, m.off, m.unfed = ms, 0, 0, m.twin, false
		if m.process != nil {
			m.pausedUntil = 0
		}
		if m.twin {
			m.crash()
		}
	}
	if w.oneIn(2) && w.quiet() {
		return w.leaveTwo()
	}
	return []string{"a", "b", "c"}
}

// leaveTwo turns one voter off for good. Another may restart, or be rebooted and resumed.
func (w *world) leaveTwo() []string {
	order := w.rand.Perm(len(w.machines))
	down, other, third := w.machines[order[0]], w.machines[order[1]], w.machines[order[2]]
	w.note("recoveries with two voters", down.identity)
	w.losing, down.off = "", true
	down.crash()
	switch w.rand.IntN(3) {
	case 0:
		w.kill(other)
	case 1:
		w.reboot(other)
	}
	return []string{other.identity, third.identity}
}

func (w *world) demandProgress(seats []string) {
	from := w.now
	switch {
	case w.runUntil(from+recoverFor, func() bool { return w.recovered(seats, from) }):
	case w.lostTwoAtOnce():
		w.note("stops after two losses at once")
	case len(seats) < verify.Seats && w.foundOutLate():
		// That loss was not over when the third was switched off. The log may wait for the third, and for nothing else.
		w.note("waits for the third after a snapshot")
		for _, m := range w.machines {
			m.off = false
			m.start()
		}
		w.demandProgress([]string{"a", "b", "c"})
	default:
		w.fail("liveness", "no recovery %v after the last fault:\n%s", recoverFor, w.describe())
	}
}

// quiet reports that every seat is settled, and that no change of membership can be under way.
func (w *world) quiet() bool {
	return len(w.machines) == len(w.truth.members().Seats) && w.settled("a") && w.settled("b") && w.settled("c")
}

// recovered demands of each live seat a proven holder that has saved a command submitted after the
// faults, and of each learner that it exposes that command.
func (w *world) recovered(seats []string, healed time.Duration) bool {
	for _, m := range w.machines {
		if m.process != nil && m.core.Report().State == consensus.StateDisplaced {
			m.crash() // the alarm tells the operator to
		}
	}
	for _, seat := range seats {
		if !slices.ContainsFunc(w.machines, func(m *machine) bool {
			return m.identity[:1] == seat && m.process != nil && m.placedAt > healed && w.fit(m)
		}) {
			return false
		}
	}
	return !slices.ContainsFunc(w.learners, func(l *learner) bool { return !l.gate.Open() || l.at.Time <= epochMS+healed.Milliseconds() })
}

func (w *world) describe() string {
	var b strings.Builder
	for _, m := range w.machines {
		if m.process == nil {
			fmt.Fprintf(&b, "%s: down\n", m.identity)
			continue
		}
		r := m.core.Report()
		fmt.Fprintf(&b, "%s: %s, epoch %d, term %d, leader %d, admitted %v, certified %d.%d, %d keys, %+v\n",
			m.identity, r.State, r.Membership.Epoch, r.Term, r.Leader, r.Admitted, r.Certified.Term, r.Certified.Slot, len(m.disk.keys), r.Seats)
	}
	return b.String()
}

// brief prints a message so that a trace reads like a story.
func brief(m consensus.Message) string {
	value := func(v consensus.Value) string {
		if !v.Closes {
			return fmt.Sprint(v.Cut)
		}
		return fmt.Sprintf("%v closing, leader %d, new members %v", v.Cut, v.Next.Leader, v.Members != "")
	}
	switch m := m.(type) {
	case *consensus.Batch:
		return fmt.Sprintf("batch %d of %.4x", m.Number, uint16(m.Boot))
	case consensus.Lead:
		return fmt.Sprintf("lead %v %s", m.At, value(m.Value))
	case consensus.Request:
		return fmt.Sprintf("request %v step %d %s", m.At, m.Step, value(m.Proposal.Value))
	case consensus.Reply:
		return fmt.Sprintf("reply %v step %d, at %d, proven %v", m.At, m.Step, m.Answer.Step, m.Answer.Proven)
	case consensus.Decided:
		return fmt.Sprintf("decided %v %s", m.At, value(m.Value))
	case consensus.Signature:
		return fmt.Sprintf("signature %v %.4s by %d", m.At, m.Chain.String(), m.Signature.Seat)
	}
	return fmt.Sprintf("%T%+v", m, m)
}
