package state

import (
	"encoding/json"
	"strings"

	"tally/machine"
	"tally/verify"
)

// Listing reports whether the log lists every valid key. From then on a command is denied unless its submitter has one.
func (f *Facts) Listing() bool {
	return f.Rules() >= verify.FifthRules && f.Get(verify.FactListing, "").Index != 0
}

// BeginListing is the change after which Listing holds.
func BeginListing() verify.Change {
	return verify.Change{Type: verify.FactListing, Value: verify.Number(1)}
}

// hasKey reads no more of a holder's row than the rules depend on.
func (f *Facts) hasKey(name string) bool {
	var holder struct {
		Keys []struct{} `json:"keys"`
	}
	return json.Unmarshal(f.Get(verify.FactHolder, name).Value, &holder) == nil && len(holder.Keys) > 0
}

// submitters remembers which names have a key, so that a command costs no reading of a row.
type submitters struct {
	facts   *Facts // that listing is of
	listing bool
	turn    uint64 // counts the changes of facts
	known   map[string]*submitter
	last    *submitter // a name's commands mostly come in runs
}

type submitter struct {
	name   string
	turn   uint64 // in which it was last looked up
	row    uint64 // the Index of its row then
	hasKey bool
}

// denies reports whether the facts deny a name's commands.
func (s *submitters) denies(facts *Facts, name string) bool {
	if s.facts != facts {
		s.facts, s.listing, s.turn = facts, facts.Listing(), s.turn+1
	}
	if !s.listing {
		return false
	}
	known := s.find(name)
	if known.turn != s.turn {
		known.turn = s.turn
		if row := facts.Get(verify.FactHolder, name).Index; row != known.row {
			known.row, known.hasKey = row, facts.hasKey(name)
		}
	}
	return !known.hasKey
}

func (s *submitters) find(name string) *submitter {
	if s.last != nil && s.last.name == name {
		return s.last
	}
	if s.last = s.known[name]; s.last == nil {
		s.last = &submitter{name: strings.Clone(name)} // The name may share its batch's memory.
		s.known[s.last.name] = s.last
	}
	return s.last
}

// denier is a state machine that has a result of its own for a command that it never gets.
type denier interface{ Denial() []byte }

func denialOf(m machine.Machine) []byte {
	if d, ok := m.(denier); ok {
		return d.Denial()
	}
	return []byte(machine.DeniedResult)
}
