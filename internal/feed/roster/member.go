// Package roster lists the learners, and derives from that list who feeds whom.
//
// The list is in the log, one fact for each learner, so every node derives the same layout. A layout is
// only advice: any node serves any stripe, and a learner that the list lacks is fed too. So a roster that
// is stale or wrong costs time and bandwidth, and nothing else. The package does no I/O.
package roster

import (
	"fmt"

	"tally/internal/base/wire"
)

const (
	version = 1
	// MaxPlaces bounds a forest, and so the work that a roster can cause.
	MaxPlaces = 1 << 16
)

// Standing says what the layout asks of a learner.
type Standing uint8

// The standings. Only the first relays, and only the last is left out of the layout.
const (
	Relay       Standing = iota
	Unreachable          // it can only dial out
	Slow                 // its children have complained that it is late
	Liar                 // its children have complained that it forges
	Away                 // it neither reports nor answers
	standings
)

func (s Standing) String() string {
	return [...]string{"relay", "unreachable", "slow", "liar", "away"}[s]
}

// Member is one learner's row.
type Member struct {
	Name     string
	Address  string
	Thin     bool   // thin learners form a forest of their own
	Place    uint32 // in its forest; the relays have the first ones
	Standing Standing
	Since    int64 // when it got that standing, in Unix milliseconds
}

// Value is the value of the member's fact, whose key is its name.
func (m Member) Value() []byte {
	w := wire.Writer{version}
	w.Text(m.Address)
	w.Bool(m.Thin)
	w.U32(m.Place)
	w.U8(uint8(m.Standing))
	w.I64(m.Since)
	return w
}

// Parse reads a fact's key and value.
func Parse(name string, value []byte) (Member, error) {
	r := wire.NewReader(value)
	r.Version("a row of the roster", version)
	m := Member{Name: name, Address: r.Text(), Thin: r.Bool(), Place: r.U32(), Standing: Standing(r.Below(uint8(standings))), Since: r.I64()}
	if m.Place >= MaxPlaces || m.Address == Voters {
		r.Fail("place %d at address %q", m.Place, m.Address)
	}
	if err := r.Done(); err != nil {
		return Member{}, fmt.Errorf("the roster's row for %q: %w", name, err)
	}
	return m, nil
}

// Roster is the members at one point of the log. It never changes.
type Roster struct {
	Version uint64   // rises with each change
	Members []Member // in the order of their names
}
