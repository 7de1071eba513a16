package ledger

import "tally/machine"

// slot is a row's place in its table.
type slot = machine.Slot

// groupSize is how many consecutive account numbers share one entry of the index.
const groupSize = 256

// wideSize is the same for accounts that were opened in bulk. Their entries are few enough to stay in the processor's cache.
const wideSize = 4096

// widePlaces is room for the wide entries of 134 million consecutive accounts.
const widePlaces = 1 << 15

// index finds an account's slot. Accounts are mostly opened in order, so each group of numbers
// keeps one run of consecutive numbers in consecutive slots, and only the others cost an entry
// each. It is derived from the rows, and its layout is no part of the state.
type index struct {
	wide   []wideRun // each in the one place that its number gives it, until a later one takes that
	groups map[uint64]group
	strays map[uint64]slot
}

// wideRun is wideSize accounts in consecutive slots, which are in groups too.
type wideRun struct {
	first uint64
	slot  slot // of the first
	count uint32
}

type group struct {
	slot      slot // of the run's first account
	length    uint16
	start     uint8 // the run's first number, within the group
	hasStrays bool
}

func newIndex() index {
	return index{groups: map[uint64]group{}, strays: map[uint64]slot{}}
}

func (x *index) find(number uint64) (slot, bool) {
	if place := number / wideSize % widePlaces; place < uint64(len(x.wide)) {
		if run := x.wide[place]; number-run.first < uint64(run.count) {
			return run.slot + slot(number-run.first), true
		}
	}
	g := x.groups[number/groupSize]
	if offset := number%groupSize - uint64(g.start); offset < uint64(g.length) {
		return g.slot + slot(offset), true
	}
	if !g.hasStrays {
		return 0, false
	}
	at, found := x.strays[number]
	return at, found
}

// overlaps says whether any number from first to last is taken.
func (x *index) overlaps(first, last uint64) bool {
	for key := first / groupSize; key <= last/groupSize; key++ {
		if _, used := x.groups[key]; !used {
			continue
		}
		from, to := max(first, key*groupSize), min(last, key*groupSize+groupSize-1)
		for i := range to - from + 1 {
			if _, found := x.find(from + i); found {
				return true
			}
		}
	}
	return false
}

// add enters count free numbers from first, in the slots from at.
func (x *index) add(first, count uint64, at slot) {
	for skip := -first % wideSize; skip+wideSize <= count; skip += wideSize {
		place := int((first + skip) / wideSize % widePlaces)
		x.wide = append(x.wide, make([]wideRun, max(0, place+1-len(x.wide)))...)
		x.wide[place] = wideRun{first + skip, at + slot(skip), wideSize}
	}
	for count > 0 {
		key, start := first/groupSize, first%groupSize
		n := min(count, groupSize-start)
		switch g, used := x.groups[key]; {
		case !used:
			x.groups[key] = group{slot: at, length: uint16(n), start: uint8(start)}
		case uint64(g.start)+uint64(g.length) == start && g.slot+slot(g.length) == at:
			g.length += uint16(n)
			x.groups[key] = g
		default:
			g.hasStrays = true
			x.groups[key] = g
			for i := range n {
				x.strays[first+i] = at + slot(i)
			}
		}
		first, count, at = first+n, count-n, at+slot(n)
	}
}
