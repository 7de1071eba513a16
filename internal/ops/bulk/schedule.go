package bulk

import "tally/ledger"

// moves is what a line does, as far as its order matters.
type moves struct {
	from, to               uint64
	amount                 int64
	debits, credits, opens bool
	alone                  bool // It could depend on any line, and any on it.
}

func movesOf(l line, inOrder bool) moves {
	if inOrder {
		return moves{alone: true}
	}
	plain, _ := ledger.Unwrap(l.parsed())
	switch c := plain.(type) {
	case ledger.Transfer:
		return moves{from: c.From, to: c.To, amount: c.Amount, debits: true, credits: true}
	case ledger.Open:
		if c.Count <= 1 {
			return moves{from: c.From, to: c.Account, amount: c.Amount, debits: c.Amount != 0, credits: true, opens: true}
		}
	}
	return moves{alone: !l.command.Opaque}
}

// schedule gives each line the earliest wave, counted from 1, in which it depends on no line of that wave or a later one.
// Only debits of one account may still depend on each other, if its funds run short.
type schedule struct {
	last              int
	alone             int            // the last wave of a line that everything after it waits for
	debited, credited map[uint64]int // the last wave that did so to each account; opening counts as both
}

func newSchedule() *schedule {
	return &schedule{debited: map[uint64]int{}, credited: map[uint64]int{}}
}

func (s *schedule) add(m moves) int {
	wave := s.alone + 1
	if m.alone {
		wave = s.last + 1
		s.alone = wave
	}
	if m.credits {
		wave = max(wave, s.debited[m.to]+1)
	}
	if m.opens {
		wave = max(wave, s.credited[m.to]+1)
	}
	if m.debits {
		wave = max(wave, s.credited[m.from]+1, s.debited[m.from])
		s.debited[m.from] = wave
	}
	if m.opens {
		s.debited[m.to] = wave
	}
	if m.credits {
		s.credited[m.to] = max(s.credited[m.to], wave)
	}
	s.last = max(s.last, wave)
	return wave
}
