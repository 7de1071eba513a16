package bulk

import "tally/ledger"

// transfersOf gives what a command moves or holds, if it is of a kind that could be booked twice.
func transfersOf(plain ledger.Command) []ledger.Transfer {
	switch c := plain.(type) {
	case ledger.Transfer:
		return []ledger.Transfer{c}
	case ledger.Hold:
		return []ledger.Transfer{{From: c.From, To: c.To, Amount: c.Amount}}
	case ledger.Return:
		return []ledger.Transfer{{From: c.Payment.To, To: c.Payment.From, Amount: c.Amount}}
	case ledger.Legs:
		return c
	}
	return nil
}

// partsOf gives the different payments that a command makes, and how many times more it makes some. A leg is the same payment as an equal transfer.
func partsOf(plain ledger.Command) (parts []ledger.Digest, repeats map[ledger.Digest]int) {
	legs, are := plain.(ledger.Legs)
	if !are {
		return []ledger.Digest{ledger.ContentsOf(plain)}, nil
	}
	repeats = map[ledger.Digest]int{}
	seen := map[ledger.Digest]bool{}
	for _, leg := range legs {
		if part := ledger.ContentsOf(leg); seen[part] {
			repeats[part]++
		} else {
			parts, seen[part] = append(parts, part), true
		}
	}
	return parts, repeats
}

// kind is all that tells lines apart in a history.
type kind struct {
	payment    ledger.Digest
	referenced bool
}

// equals are the lines of one kind.
type equals struct {
	kind
	parts   int
	repeats map[ledger.Digest]int
	places  []int // nil once they are found
}

// sought holds the lines that are looked for in histories.
type sought struct {
	byKind map[kind]*equals
	byPart map[ledger.Digest][]*equals
}

func newSought() sought { return sought{map[kind]*equals{}, map[ledger.Digest][]*equals{}} }

func (s sought) add(place int, plain ledger.Command, referenced bool) {
	k := kind{ledger.ContentsOf(plain), referenced}
	e := s.byKind[k]
	if e == nil {
		parts, repeats := partsOf(plain)
		e = &equals{kind: k, parts: len(parts), repeats: repeats}
		s.byKind[k] = e
		for _, part := range parts {
			s.byPart[part] = append(s.byPart[part], e)
		}
	}
	e.places = append(e.places, place)
}

// match is lines that have a part in common with a booked command.
type match struct {
	*equals
	nested  bool // One of the two has every part of the other.
	covered bool // The booked one has, and as often.
}

func (s sought) sharing(booked ledger.Command) (matches []match) {
	parts, repeats := partsOf(booked)
	shared := map[*equals]int{}
	for _, part := range parts {
		for _, e := range s.byPart[part] {
			if e.places != nil {
				shared[e]++
			}
		}
	}
	for e, count := range shared {
		covered := count == e.parts
		for part, more := range e.repeats {
			covered = covered && repeats[part] >= more
		}
		matches = append(matches, match{e, count == min(e.parts, len(parts)), covered})
	}
	return matches
}

// someOf marks a line of which only some legs were found.
const someOf = "some of "

func (m match) describe(l line) string {
	if m.covered {
		return ledger.Describe(l.parsed())
	}
	return someOf + ledger.Describe(l.parsed())
}
