package votemodel

import "math/bits"

// values is a set of the slot's two possible values, 1 and 2.
type values uint8

type stage uint8

// The stages of a vote. Where the notary keeps the vote, halfDone is recorded and not synced. Elsewhere it is synced and not recorded.
const (
	blank stage = iota
	inMemory
	halfDone
	durable
	released
)

// region is a voter and its notary.
type region struct {
	value    values
	stage    stage
	rebooted bool

	prepared, recorded values // at the notary
	forgotten          bool   // a reboot has taken recorded from the notary's memory
	emptied            bool
}

type state struct {
	regions       [3]region // the first leads
	draft, ticket values    // the leader's, and the one that its notary has granted
	granted       bool      // the leader knows that
	restarted     bool      // the leader's notary has forgotten the lane
	sent, led     values    // the proposals that have left, and those that the leader has issued
	signed        [3]values
	faults        Faults
}

// Faults is a set of faults.
type Faults uint32

// Each of these but the last is the first of three bits, one for each seat.
const back, power, empty, reboot, down, again = 0, 3, 6, 9, 12, 15

func (f Faults) count() int { return bits.OnesCount32(uint32(f)) }

// move gives each state that can follow one.
type move struct {
	Design
	from      state
	maxFaults int
	emit      func(state)
}

func (m move) step(change func(*state)) {
	next := m.from
	change(&next)
	m.emit(next)
}

func (m move) fault(bit int, change func(*state)) {
	if m.from.faults&(1<<bit) == 0 && m.from.faults.count() < m.maxFaults {
		m.step(func(s *state) { s.faults |= 1 << bit; change(s) })
	}
}

func (m move) all() {
	m.propose()
	for seat := range m.from.regions {
		m.vote(seat)
		m.fail(seat)
		m.goBack(seat)
	}
}

func (m move) propose() {
	s, leader := m.from, m.from.regions[0]
	if leader.rebooted {
		return
	}
	if leader.stage >= durable || leader.stage >= inMemory && !m.drafts {
		m.step(func(s *state) { s.sent, s.led = s.sent|leader.value, s.led|leader.value })
	}
	if m.early {
		m.step(func(s *state) { s.sent |= s.draft })
	}
	for x := values(1); x <= 2 && leader.stage == blank; x++ {
		switch {
		case !m.tickets, s.draft == x && s.granted:
			m.step(func(s *state) { s.regions[0].value, s.regions[0].stage = x, inMemory })
		case s.draft == 0:
			m.step(func(s *state) { s.draft = x })
		case s.draft == x && (!s.restarted || m.anyLife) && s.ticket&^x == 0:
			m.step(func(s *state) { s.ticket, s.granted = x, true })
		}
	}
}

func (m move) vote(seat int) {
	s, r, callsAt := m.from, m.from.regions[seat], halfDone
	if m.keeps {
		callsAt = inMemory
	}
	if m.prepares[seat] && r.stage >= inMemory && r.prepared == 0 && !r.emptied {
		m.step(func(s *state) { s.regions[seat].prepared = r.value })
	}
	switch {
	case r.stage == blank && seat > 0:
		for x := values(1); x <= 2; x++ {
			if s.sent&x != 0 && (!m.partner || seat == 1 || s.signed[0]&x != 0) {
				m.step(func(s *state) { s.regions[seat].value, s.regions[seat].stage = x, inMemory })
			}
		}
	case r.stage == callsAt:
		if !r.emptied && r.recorded&^r.value == 0 && (!m.prepares[seat] || r.prepared == r.value) && (seat == 0 || s.led&r.value != 0) {
			m.step(func(s *state) {
				s.regions[seat].recorded, s.regions[seat].forgotten = r.value, false
				s.regions[seat].stage++
			})
		}
	case r.stage == inMemory || r.stage == halfDone:
		m.step(func(s *state) { s.regions[seat].stage++ })
	case r.stage == durable && (seat == 0 || !m.confirms || s.signed[0]&r.value != 0):
		m.step(func(s *state) { s.regions[seat].stage, s.signed[seat] = released, s.signed[seat]|r.value })
	}
}

func (m move) fail(seat int) {
	forgetLane := func(s *state) {
		if seat == 0 {
			s.restarted, s.ticket = true, 0
		}
	}
	m.fault(power+seat, func(s *state) {
		r := &s.regions[seat]
		if r.rebooted, r.stage = true, min(r.stage, durable); r.stage == inMemory || m.keeps && r.stage == halfDone {
			r.value, r.stage = 0, blank
		}
	})
	m.fault(empty+seat, func(s *state) {
		r := &s.regions[seat]
		r.emptied, r.prepared, r.recorded = true, 0, 0
		forgetLane(s)
	})
	if m.prepares[seat] || seat == 0 && m.tickets { // Any other notary has nothing in memory alone.
		m.fault(reboot+seat, func(s *state) {
			s.regions[seat].forgotten = m.prepares[seat]
			forgetLane(s)
		})
	}
}

func (m move) goBack(seat int) {
	bit := back + seat
	if seat == 0 && m.from.faults&(1<<back) != 0 {
		bit = again
	}
	for to := blank; to <= m.from.regions[seat].stage; to++ {
		for further := range 3 { // The leader may go back to before its grant, or to before its draft.
			m.fault(bit, func(s *state) {
				r := &s.regions[seat]
				if r.stage, r.rebooted = to, false; to == blank {
					r.value = 0
				}
				if to == blank && seat == 0 && further > 0 {
					s.granted = false
				}
				if to == blank && seat == 0 && further > 1 {
					s.draft = 0
				}
			})
		}
	}
}
