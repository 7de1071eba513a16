package state

import (
	"encoding/json"
	"slices"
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

// maxFirstOwners keeps a cluster's first entry within the size of a command. Any others are known once they are listed.
const maxFirstOwners = 2048

// FirstOwners are the changes that make the owners of a new cluster's first credentials known.
func FirstOwners(owners []string) (changes []verify.Change) {
	for _, owner := range owners {
		if len(owner) <= MaxKey && len(changes) < maxFirstOwners {
			changes = append(changes, verify.Change{Type: verify.FactOwner, Key: owner, Value: verify.Number(1)})
		}
	}
	return changes
}

// hasOwner reports whether a credential of an owner's has been issued or invited. One that was revoked still keeps its name from others.
func (f *Facts) hasOwner(owner string) bool {
	if f.Get(verify.FactOwner, owner).Index != 0 {
		return true
	}
	for _, first := range []string{owner, owner + "+"} {
		at, _ := slices.BinarySearchFunc(f.All(), verify.Fact{Type: verify.FactHolder, Key: first}, verify.Fact.Compare)
		for _, row := range f.All()[at:] {
			if row.Type != verify.FactHolder || verify.Owner(row.Key) != owner {
				break
			} else if len(row.Value) > 0 {
				return true
			}
		}
	}
	return false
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
	doubt  *doubt
}

// doubt names an Index of a holder's row. A voter that has seen no later one may have taken a revoked key's commands.
type doubt struct {
	After uint64 `json:"after"`
}

// read takes no more of a holder's row than the rules depend on.
func (s *submitter) read(row verify.Fact) {
	var holder struct {
		Keys  []struct{} `json:"keys"`
		Doubt *doubt     `json:"doubt"`
	}
	readable := json.Unmarshal(row.Value, &holder) == nil
	s.row, s.hasKey, s.doubt = row.Index, readable && len(holder.Keys) > 0, holder.Doubt
}

// denies reports whether the facts deny a command.
func (a *Applier) denies(e *verify.Entry) bool {
	known := a.submitters.lookUp(a.facts, e.Submitter)
	return known != nil && (!known.hasKey || known.doubt != nil && a.vouched[sent{e.Submitter, e.ID}] <= known.doubt.After)
}

// lookUp returns nil until the log lists every valid key.
func (s *submitters) lookUp(facts *Facts, name string) *submitter {
	if s.facts != facts {
		s.facts, s.listing, s.turn = facts, facts.Listing(), s.turn+1
	}
	if !s.listing {
		return nil
	}
	known := s.find(name)
	if known.turn != s.turn {
		known.turn = s.turn
		if row := facts.Get(verify.FactHolder, name); row.Index != known.row {
			known.read(row)
		}
	}
	return known
}

func (s *submitters) find(name string) *submitter {
	if s.last != nil && s.last.name == name {
		return s.last
	}
	if s.known == nil {
		s.known = map[string]*submitter{}
	}
	if s.last = s.known[name]; s.last == nil {
		s.last = &submitter{name: strings.Clone(name)} // The name may share its batch's memory.
		s.known[s.last.name] = s.last
	}
	return s.last
}

// denier is a state machine that has a result of its own for a command that it must not carry out.
type denier interface {
	Deny(step *machine.Step, submitter string, command []byte) []byte
}

// deny tells the machine of a denial, which its sender will take for a refusal. Where the name still has a key, the sender may be its holder.
func (a *Applier) deny(owner string, e verify.Entry) []byte {
	d, ok := a.machine.(denier)
	if !ok {
		return []byte(machine.DeniedResult)
	}
	if a.step.IDTime = e.ID.Time(); !a.submitters.lookUp(a.facts, e.Submitter).hasKey {
		a.step.IDTime = min(a.step.IDTime, a.time) // An id that is dated ahead must not hold up the owner's later tries.
	}
	return d.Deny(&a.step, owner, e.Command)
}
