package owners

import (
	"errors"
	"slices"

	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
)

const (
	blockEntries = 2048
	// Reach is how many of the newest entries can be searched: 100 s of them at 40,000 a second.
	// It bounds the index at about 64 MB, and the work that any number of returning followers can cause.
	Reach = 1 << 22
	// keptUnused is for how many further entries a block is kept after its last use.
	keptUnused = 1 << 19
)

var errNoAccount = errors.New("this node's state lacks an account that its log has")

// block lists the lines of consecutive entries.
type block struct {
	start, end uint64   // the index of the first entry that the node had, and that after the last
	usedAt     uint64   // the size of the state that last needed it
	lines      []uint64 // sorted; each is an owner's ID, the entry's place in the block, and the line's place in the entry
	// digests are by the entry's place. One that was not made has no lines.
	digests []Digest
}

// Place names a line.
type Place struct {
	Index  uint64
	Line   uint16  // among the entry's lines
	Digest *Digest // nil unless the index has it at hand
}

// Lines lists an owner's lines from an index up to a state, in order. It calls pause as Accounts does.
// It gives up if there are more than most, or if the entries are out of reach or cannot be read.
func (x *Index) Lines(state *replica.Proved, id ID, from uint64, most int, pause func() error) (places []Place, whole bool, _ error) {
	if from < state.Size && (state.Size-from > Reach || from < x.replica.Store().First()) {
		return nil, false, nil
	}
	for first := from - from%blockEntries; max(first, from) < state.Size; first += blockEntries {
		b, built, err := x.block(state, id, first)
		if err != nil || b.start > max(first, from) {
			return nil, false, nil //nolint:nilerr // The follower needs none of these entries for a new copy.
		}
		if built {
			if err := pause(); err != nil {
				return nil, false, err
			}
		}
		start, _ := slices.BinarySearch(b.lines, uint64(id)<<32)
		for _, line := range b.lines[start:] {
			index := first + uint64(uint16(line>>16))
			if ID(line>>32) != id || index >= state.Size {
				break
			} else if index >= from {
				places = append(places, Place{index, uint16(line), b.digest(index - first)})
			}
		}
		if len(places) > most {
			return nil, false, nil
		}
	}
	return places, true, nil
}

func (b *block) digest(place uint64) *Digest {
	if b.digests == nil || b.digests[place].Lines == nil {
		return nil
	}
	return &b.digests[place]
}

// block gives an owner's follower the block that starts at an index, at least as far as the state.
func (x *Index) block(state *replica.Proved, id ID, first uint64) (_ block, built bool, err error) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.owners[id].followedAt = state.Size
	end := min(first+blockEntries, state.Size)
	if b := x.blocks[first]; b != nil && b.end >= end {
		b.usedAt = max(b.usedAt, state.Size)
		return *b, false, nil
	}
	b := &block{start: max(first, x.replica.Store().First()), end: end, usedAt: state.Size}
	if b.lines, err = x.read(state, first, b.start, end); err == nil && first+digested >= state.Size {
		err = x.digest(first, b, state.Size)
	}
	if err != nil {
		return block{}, false, err
	}
	for start, old := range x.blocks {
		if old.usedAt+keptUnused < state.Size {
			delete(x.blocks, start)
		} else if start+digested < state.Size {
			old.digests = nil
		}
	}
	x.blocks[first] = b
	return *b, true, nil
}

func (x *Index) read(state *replica.Proved, first, start, end uint64) ([]uint64, error) {
	if err := x.learn(state); err != nil {
		return nil, err
	}
	log := x.replica.Store()
	lines, accounts := make([]uint64, 0, 2*(end-first)), make([]uint64, 0, 2*(end-first))
	for index := start; index < end; index++ {
		outcome, err := log.Outcome(index)
		if err != nil {
			return nil, err
		}
		for place, line := range outcome.Lines {
			lines, accounts = append(lines, (index-first)<<16|uint64(place)), append(accounts, line.Account)
		}
	}
	slots, err := x.Locate(accounts)
	if err != nil {
		return nil, err
	}
	for i, s := range slots {
		if !s.Open || int(s.Terms) >= len(x.byTerms) {
			return nil, errNoAccount
		}
		lines[i] |= uint64(x.byTerms[s.Terms]) << 32
	}
	slices.Sort(lines)
	return lines, nil
}

// Locate says where accounts are in the node's newest state.
func (x *Index) Locate(accounts []uint64) ([]ledger.Slots, error) {
	slots := make([]ledger.Slots, 0, len(accounts))
	for some := range slices.Chunk(accounts, ledger.MaxSlotsQuery) {
		answer, _, err := x.replica.Query(machine.Caller{ReadsAll: true}, ledger.SlotsQuery(some))
		if err == nil {
			slots, err = ledger.ParseSlots(slots, answer)
		}
		if err != nil {
			return nil, err
		}
	}
	return slots, nil
}
