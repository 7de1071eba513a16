package bulk

import (
	"bytes"
	"slices"

	"tally/ledger"
)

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

// partsOf gives the different payments that a command makes, sorted, and how many times more it makes some. A leg is the same payment as an equal transfer.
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
	slices.SortFunc(parts, compareParts)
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
	parts   []ledger.Digest
	repeats map[ledger.Digest]int
	places  []int // nil once they are found
}

// sought holds the lines that are looked for in histories. Many may have a part in common, such as a fee,
// so a booked command is held only against those that it could match.
type sought struct {
	byKind   map[kind]*equals
	byPart   map[kind][]*equals
	byRarest map[kind][]*equals // Those without references are here under one of their parts. It is nil until it is needed.
}

func newSought() sought { return sought{byKind: map[kind]*equals{}, byPart: map[kind][]*equals{}} }

func (s *sought) add(place int, plain ledger.Command, referenced bool) {
	k := kind{ledger.ContentsOf(plain), referenced}
	e := s.byKind[k]
	if e == nil {
		e = &equals{kind: k}
		e.parts, e.repeats = partsOf(plain)
		s.byKind[k] = e
		for _, part := range e.parts {
			s.byPart[kind{part, referenced}] = append(s.byPart[kind{part, referenced}], e)
		}
	}
	e.places = append(e.places, place)
}

func (s *sought) rarest(parts []ledger.Digest) kind {
	return kind{payment: slices.MinFunc(parts, func(a, b ledger.Digest) int { return len(s.byPart[kind{payment: a}]) - len(s.byPart[kind{payment: b}]) })}
}

// unfound drops the lines that are found from a list, and gives the others.
func unfound(lists map[kind][]*equals, k kind) []*equals {
	if list, has := lists[k]; has {
		lists[k] = slices.DeleteFunc(list, func(e *equals) bool { return e.places == nil })
	}
	return lists[k]
}

// nestable gives the lines without references that could have all of these parts, or no others.
func (s *sought) nestable(parts []ledger.Digest) []*equals {
	if s.byRarest == nil {
		s.byRarest = map[kind][]*equals{}
		for k, e := range s.byKind {
			if !k.referenced && e.places != nil {
				rarest := s.rarest(e.parts)
				s.byRarest[rarest] = append(s.byRarest[rarest], e)
			}
		}
	}
	lines := slices.Clone(unfound(s.byPart, s.rarest(parts)))
	for _, part := range parts {
		lines = append(lines, unfound(s.byRarest, kind{payment: part})...)
	}
	return lines
}

// match is lines that a booked command may have paid.
type match struct {
	*equals
	covered bool // The command has every part of theirs, and as often.
}

// matching gives the lines that have a part in common with a booked command, unless both have references, which the ledger compares.
// Before a file is begun, neither may have a reference, and one must have every part of the other.
func (s *sought) matching(booked ledger.Command, referenced, begun bool) (matches []match) {
	parts, repeats := partsOf(booked)
	var candidates []*equals
	switch {
	case begun:
		for _, part := range parts {
			if candidates = append(candidates, unfound(s.byPart, kind{part, false})...); !referenced {
				candidates = append(candidates, unfound(s.byPart, kind{part, true})...)
			}
		}
	case !referenced && len(parts) > 0:
		candidates = s.nestable(parts)
	}
	seen := map[*equals]bool{}
	for _, e := range candidates {
		if seen[e] {
			continue
		}
		seen[e] = true
		covered := hasAll(parts, e.parts)
		if !begun && !covered && !hasAll(e.parts, parts) {
			continue
		}
		for part, more := range e.repeats {
			covered = covered && repeats[part] >= more
		}
		matches = append(matches, match{e, covered})
	}
	return matches
}

func hasAll(parts, others []ledger.Digest) bool {
	return len(others) <= len(parts) && !slices.ContainsFunc(others, func(other ledger.Digest) bool {
		_, has := slices.BinarySearchFunc(parts, other, compareParts)
		return !has
	})
}

func compareParts(a, b ledger.Digest) int { return bytes.Compare(a[:], b[:]) }

// someOf marks a line of which only some legs were found.
const someOf = "some of "

func (m match) describe(l line) string {
	if m.covered {
		return ledger.Describe(l.parsed())
	}
	return someOf + ledger.Describe(l.parsed())
}
