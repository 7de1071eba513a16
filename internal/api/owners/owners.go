// Package owners finds an owner's accounts, and its lines in the newest part of the log, for all of a node's followers at once.
//
// The ledger keeps neither by owner, so a node that nobody follows pays nothing. Followers check what this package says against the owners' rows.
// A plain listing takes it as it is, so each row is checked against its hash as it is read.
package owners

import (
	"slices"
	"sync"

	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
)

// ID stands for an owner's name in one Index.
type ID uint32

// Index is derived from one state of a node and its later versions. It is safe for concurrent use.
// Each method takes an agreed state that the caller holds, and reads what is new in it. No row that it has read ever moves or changes its owner.
type Index struct {
	replica *replica.Replica
	current func() bool

	mu      sync.Mutex
	ids     map[string]ID
	owners  []owner      // by ID
	byTerms []ID         // by the slot of the terms
	rows    machine.Slot // how many owners' rows have been read
	listed  machine.Slot // how many accounts are in the owners' runs
	blocks  map[uint64]*block
}

type owner struct {
	name   string
	row    machine.Slot
	hasRow bool
	runs   []run // in rising order
	// followedAt is the size of the state up to which its lines were last asked for.
	followedAt uint64
}

// run is accounts in consecutive slots.
type run struct{ first, end machine.Slot }

// Shared hands out a node's Index. The zero value is ready.
type Shared struct {
	mu    sync.Mutex
	index *Index
}

// Of gives the index of the node's present state. One that the voters have contradicted may have misled the index before.
func (s *Shared) Of(r *replica.Replica) *Index {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.index == nil || !s.index.current() {
		s.index = &Index{replica: r, current: r.SameState(), ids: map[string]ID{}, blocks: map[uint64]*block{}}
	}
	return s.index
}

// Current reports whether the node still has the state that the index is of.
func (x *Index) Current() bool { return x.current() }

// learn needs x.mu.
func (x *Index) learn(state *replica.Proved) error {
	rows := ledger.Rows(state.CheckedRows())
	for at := machine.Slot(len(x.byTerms)); at < state.Len(ledger.TermsTable); at++ {
		name, err := rows.OwnerOf(at)
		if err != nil {
			return err
		}
		if _, known := x.ids[name]; !known {
			x.ids[name], x.owners = ID(len(x.owners)), append(x.owners, owner{name: name})
		}
		x.byTerms = append(x.byTerms, x.ids[name])
	}
	for ; x.rows < state.Len(ledger.OwnersTable); x.rows++ {
		row, err := rows.Owner(x.rows)
		if err != nil {
			return err
		}
		o := &x.owners[x.ids[row.Name]]
		o.row, o.hasRow = x.rows, true
	}
	return nil
}

// Owner is a name that owns an account in some state.
type Owner struct {
	ID   ID
	Name string
}

// Named finds an owner by its name.
func (x *Index) Named(state *replica.Proved, name string) (_ Owner, found bool, _ error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	err := x.learn(state)
	id, found := x.ids[name]
	return Owner{id, name}, found, err
}

// OfTerms gives the owner of terms that the state has.
func (x *Index) OfTerms(state *replica.Proved, terms machine.Slot) (Owner, error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.learn(state); err != nil {
		return Owner{}, err
	}
	if int(terms) >= len(x.byTerms) {
		return Owner{}, errNoAccount
	}
	id := x.byTerms[terms]
	return Owner{id, x.owners[id].name}, nil
}

// Row gives the slot of an owner's row. There is none before version 6 of the ledger.
func (x *Index) Row(state *replica.Proved, id ID) (_ machine.Slot, found bool, _ error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	err := x.learn(state)
	o := x.owners[id]
	return o.row, o.hasRow && o.row < state.Len(ledger.OwnersTable), err
}

// Accounts lists the slots of an owner's accounts from one slot up to another, but at most so many.
// The first call reads every account's row. It calls pause between short pieces of that work, and ends with its error.
func (x *Index) Accounts(state *replica.Proved, id ID, from, to machine.Slot, most int, pause func() error) (slots []machine.Slot, _ error) {
	for {
		done, err := x.list(state, to)
		if err == nil && !done {
			err = pause()
		}
		if err != nil {
			return nil, err
		} else if done {
			break
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	runs := x.owners[id].runs
	start, _ := slices.BinarySearchFunc(runs, from, func(r run, at machine.Slot) int { return int(r.end) - 1 - int(at) })
	for _, r := range runs[start:] {
		for at := max(from, r.first); at < r.end; at++ {
			if at >= to || len(slots) == most {
				return slots, nil
			}
			slots = append(slots, at)
		}
	}
	return slots, nil
}

func (x *Index) list(state *replica.Proved, to machine.Slot) (done bool, _ error) {
	const piece = 4096
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.learn(state); err != nil {
		return false, err
	}
	for rows, end := ledger.Rows(state.CheckedRows()), min(to, x.listed+piece); x.listed < end; x.listed++ {
		terms, err := rows.TermsOf(x.listed)
		if err != nil {
			return false, err
		}
		o := &x.owners[x.byTerms[terms]]
		if last := len(o.runs) - 1; last >= 0 && o.runs[last].end == x.listed {
			o.runs[last].end++
		} else {
			o.runs = append(o.runs, run{x.listed, x.listed + 1})
		}
	}
	return x.listed >= to, nil
}
