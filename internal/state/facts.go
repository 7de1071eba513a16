package state

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"unicode/utf8"

	"tally/verify"
)

// Limits of the facts, which every node holds in memory and every snapshot carries.
const (
	MaxKey   = 255
	MaxValue = 64 << 10
	// MaxBytes bounds all rows together, each at rowCost more than its key and value.
	MaxBytes = 8 << 20
	rowCost  = 64
)

// Why a facts entry has no effect.
var (
	// ErrConflict: a row has changed since it was read, perhaps by an earlier copy of this very change. Read it again.
	ErrConflict = errors.New("a fact has changed since it was read")
	// ErrInvalid: the change breaks a rule or a limit.
	ErrInvalid = errors.New("the change of facts is not allowed")
	// ErrNotSwitched: the log holds no facts until the switch.
	ErrNotSwitched = errors.New("the cluster still runs under the previous release's rules; run `tally upgrade finish` first")
)

// Facts is what the cluster has logged about itself up to one index. It never changes, and a later
// index has the same pointer until a row does. Nil is the facts before the switch, which are none.
type Facts struct {
	rows   []verify.Fact // in the order of their tree
	bytes  int
	leaves func() []verify.Hash
	root   func() verify.Hash
}

// NewFacts takes over rows that are in the order of their tree. It gives nil if there are none.
func NewFacts(rows []verify.Fact) *Facts {
	if len(rows) == 0 {
		return nil
	}
	f := &Facts{rows: rows}
	for _, row := range rows {
		f.bytes += rowCost + len(row.Key) + len(row.Value)
	}
	f.leaves = sync.OnceValue(func() []verify.Hash {
		leaves := make([]verify.Hash, len(rows))
		for i, row := range rows {
			leaves[i] = row.Leaf()
		}
		return leaves
	})
	f.root = sync.OnceValue(func() verify.Hash { return verify.Fold(slices.Clone(f.leaves())) })
	return f
}

// All returns every row, deleted ones too, in the order of their tree. Do not change them.
func (f *Facts) All() []verify.Fact {
	if f == nil {
		return nil
	}
	return f.rows
}

// Get returns a row. One that was never set has a zero Index and no Value, and its Set creates it.
func (f *Facts) Get(t verify.FactType, key string) verify.Fact {
	row := verify.Fact{Type: t, Key: key}
	if i, found := slices.BinarySearchFunc(f.All(), row, verify.Fact.Compare); found {
		return f.rows[i]
	}
	return row
}

// Of yields the rows of a type that have a value, in the order of their keys.
func (f *Facts) Of(t verify.FactType) iter.Seq[verify.Fact] {
	return func(yield func(verify.Fact) bool) {
		for _, row := range f.ofType(t) {
			if len(row.Value) > 0 && !yield(row) {
				return
			}
		}
	}
}

// Changed is the greatest Index among a type's rows, so it differs exactly when one of them does.
func (f *Facts) Changed(t verify.FactType) (index uint64) {
	for _, row := range f.ofType(t) {
		index = max(index, row.Index)
	}
	return index
}

func (f *Facts) ofType(t verify.FactType) []verify.Fact {
	rows := f.All()
	from, _ := slices.BinarySearchFunc(rows, verify.Fact{Type: t}, verify.Fact.Compare)
	to := from
	for to < len(rows) && rows[to].Type == t {
		to++
	}
	return rows[from:to]
}

// Switched reports whether the log is past the switch.
func (f *Facts) Switched() bool { return f != nil }

// Rules is the number of the rules in force.
func (f *Facts) Rules() uint64 {
	return max(verify.FirstRules, f.Get(verify.FactRules, verify.RulesKey).Number())
}

// MachineVersion is the version of the state machine that is in force.
func (f *Facts) MachineVersion() uint64 {
	return max(1, f.Get(verify.FactRules, verify.MachineKey).Number())
}

// Amend returns the facts after the entry at an index, and the time that it logs, or zero.
func (f *Facts) Amend(index uint64, changes []verify.Change) (_ *Facts, time int64, _ error) {
	var rows []verify.Fact
	for _, c := range changes {
		if err := f.check(c); err != nil {
			return f, 0, err
		}
		row := verify.Fact{Type: c.Type, Key: c.Key, Index: index + 1, Value: c.Value}
		if c.Type == verify.FactTime {
			time = max(time, int64(row.Number()))
		} else if !f.isVoucher(c) {
			rows = append(rows, row)
		}
	}
	next := f
	if len(rows) > 0 {
		// The sort is stable, so of two rows with one key the changed one comes first, and stays.
		rows = append(rows, f.All()...)
		slices.SortStableFunc(rows, verify.Fact.Compare)
		next = NewFacts(slices.CompactFunc(rows, func(a, b verify.Fact) bool { return a.Compare(b) == 0 }))
	}
	switch {
	case next.Rules() == verify.FirstRules || next.Get(verify.FactSecret, "").Index == 0:
		return f, 0, ErrNotSwitched
	case next.bytes > MaxBytes && !next.raises(f):
		return f, 0, fmt.Errorf("%w: the facts would take over %d bytes", ErrInvalid, MaxBytes)
	}
	return next, time, nil
}

// raises lets an upgrade through even when the facts are full.
func (f *Facts) raises(old *Facts) bool {
	return f.Rules() > old.Rules() || f.MachineVersion() > old.MachineVersion()
}

func (f *Facts) check(c verify.Change) error {
	old, next := f.Get(c.Type, c.Key), verify.Fact{Value: c.Value}
	allowed := len(c.Key) <= MaxKey && len(c.Value) <= MaxValue && utf8.ValidString(c.Key)
	switch c.Type {
	case verify.FactRules:
		allowed = (c.Key == verify.RulesKey || c.Key == verify.MachineKey) && next.Number() > old.Number()
	case verify.FactSecret:
		allowed = c.Key == "" && len(c.Value) == len(verify.Hash{}) && old.Index == 0
	case verify.FactTime:
		allowed = c.Key == "" && len(c.Value) == 8
	case verify.FactBounds:
		allowed = allowed && (len(c.Value) == 0 || len(c.Value) == 8)
	case verify.FactVoucher:
		allowed = allowed && (!f.Listing() || len(c.Value)%len(verify.ID{}) == 0)
	default:
	}
	switch {
	case c.Type != verify.FactTime && !f.isVoucher(c) && c.Replaces != old.Index:
		return fmt.Errorf("%w: %v %q", ErrConflict, c.Type, c.Key)
	case !allowed:
		return fmt.Errorf("%w: %v %.64q", ErrInvalid, c.Type, c.Key)
	}
	return nil
}

// The result of a facts entry is one of these bytes.
const (
	amended = iota
	conflicted
	invalid
)

// Verdict reads the result of a facts entry, and is nil if that took effect.
func Verdict(result []byte) error {
	switch {
	case len(result) == 0:
		return ErrNotSwitched
	case result[0] == amended:
		return nil
	case result[0] == conflicted:
		return ErrConflict
	}
	return ErrInvalid
}
