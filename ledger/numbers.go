package ledger

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/tidwall/btree"
)

// NumbersTable lists every account's number with its slot, in order, from version 6 on. Its rows divide all numbers among them,
// so one of them proves any absence.
const NumbersTable = "numbers"

// MaxAccounts is the most accounts that a ledger can hold from version 6 on.
const MaxAccounts = 1<<31 - 1

const (
	listWidth     = 512
	listLastAt    = 16
	listCountAt   = 24
	listNumbersAt = 32
	listSlotsAt   = listNumbersAt + 8*listRoom
	listRoom      = 40

	// endsRun marks the slot of an item whose account is the last of some consecutive numbers in consecutive slots. The item before is their first.
	endsRun = 1 << 31
)

// numberList is a row of NumbersTable. Its first item ends no run.
type numberList struct{ row }

func (l numberList) first() uint64       { return l.u64(keyAt) }
func (l numberList) last() uint64        { return l.u64(listLastAt) }
func (l numberList) len() int            { return int(l.row[listCountAt]) }
func (l numberList) number(i int) uint64 { return l.u64(listNumbersAt + 8*i) }
func (l numberList) place(i int) slot    { return slot(l.u32(listSlotsAt+4*i) &^ endsRun) }
func (l numberList) endsRun(i int) bool  { return l.u32(listSlotsAt+4*i)&endsRun != 0 }

// search gives the first item whose number is not below one.
func (l numberList) search(number uint64) int {
	return sort.Search(l.len(), func(i int) bool { return l.number(i) >= number })
}

func (l numberList) find(number uint64) (slot, bool) {
	i := l.search(number)
	if i == l.len() || l.number(i) != number && !l.endsRun(i) {
		return 0, false
	}
	return l.place(i) - slot(l.number(i)-number), true
}

func (l numberList) set(i int, number uint64, marked slot) {
	l.setU64(listNumbersAt+8*i, number)
	l.setU32(listSlotsAt+4*i, uint32(marked))
}

// copyItems puts another list's items from a place on after this one's first few, in place of its others.
func (l numberList) copyItems(kept int, from numberList, start int) {
	end := from.len()
	copy(l.row[listNumbersAt+8*kept:], from.row[listNumbersAt+8*start:listNumbersAt+8*end])
	copy(l.row[listSlotsAt+4*kept:], from.row[listSlotsAt+4*start:listSlotsAt+4*end])
	l.row[listCountAt] = byte(kept + end - start)
}

func (l numberList) insert(i int, number uint64, marked slot) {
	l.copyItems(i+1, l, i)
	l.set(i, number, marked)
}

// ShowsAbsent says whether a row of [GapsTable] or [NumbersTable] shows that no account has a number.
func ShowsAbsent(table string, r []byte, number uint64) bool {
	l := numberList{r}
	if table != NumbersTable || len(r) != listWidth || l.len() > listRoom || number < l.first() || number > l.last() {
		return table == GapsTable && GapHas(r, number)
	}
	_, open := l.find(number)
	return !open
}

// NumbersQuery asks which row of [NumbersTable] spans a number. The answer is a [Place].
func NumbersQuery(number uint64) []byte {
	w := newQuery(queryNumbers)
	w.U64(number)
	return w
}

// listOf finds the list that spans a number.
func (b *book) listOf(number uint64) slot { return floor(&b.listsByFirst, number) }

// floor gives the slot under the highest key that is not above a number, or noSlot.
func floor(slots *btree.Map[uint64, slot], number uint64) slot {
	at := noSlot
	slots.Descend(number, func(_ uint64, found slot) bool {
		at = found
		return false
	})
	return at
}

func (b *book) readList(at slot) numberList { return numberList{b.numbers.Read(at)} }

func (b *book) writeList(at slot) numberList {
	l := numberList{b.numbers.Write(at)}
	l.setU64(changedAt, b.step.Index)
	return l
}

// listed says that the lists have taken the place of the index.
func (b *book) listed() bool { return b.numbers.Len() > 0 }

// slotOf finds an account.
func (b *book) slotOf(number uint64) (slot, bool) {
	if at, known := b.foreseen.find(number); known {
		return at, true
	}
	if !b.listed() {
		return b.index.find(number)
	}
	return b.readList(b.listOf(number)).find(number)
}

// anyOpen says whether an account has any number from first to last.
func (b *book) anyOpen(first, last uint64) bool {
	if !b.listed() {
		return b.index.overlaps(first, last)
	}
	l := b.readList(b.listOf(first))
	if i := l.search(first); i < l.len() {
		return l.number(i) <= last || l.endsRun(i)
	}
	return l.last() < last && b.anyOpen(l.last()+1, last)
}

// enter takes free numbers.
func (b *book) enter(s span) {
	if !b.listed() {
		b.index.add(s.first, s.last-s.first+1, s.at)
		return
	}
	at := b.listOf(s.first)
	l := b.writeList(at)
	i, last := l.search(s.first), min(s.last, l.last())
	continues := i > 0 && l.number(i-1)+1 == s.first && l.place(i-1)+1 == s.at
	end := (s.at + slot(last-s.first)) | endsRun
	switch {
	case continues && l.endsRun(i-1):
		l.set(i-1, last, end)
	case l.len() == listRoom, l.len() == listRoom-1 && last > s.first:
		b.split(l, i)
		b.enter(s)
		return
	case continues:
		l.insert(i, last, end)
	default:
		if last > s.first {
			l.insert(i, last, end)
		}
		l.insert(i, s.first, s.at)
	}
	if last < s.last {
		b.enter(span{last + 1, s.last, s.at + slot(last+1-s.first)})
	}
}

// split makes room for an item at a place. It halves the list, unless that place is near the end, as it is while numbers come in rising order.
func (b *book) split(l numberList, place int) {
	kept := listRoom / 2
	if place >= listRoom*3/4 {
		kept = place
	} else if l.endsRun(kept) {
		kept++
	}
	b.addList(l.number(kept-1)+1, l.last()).copyItems(0, l, kept)
	for i := kept; i < listRoom; i++ {
		l.set(i, 0, 0)
	}
	l.row[listCountAt] = byte(kept)
	l.setU64(listLastAt, l.number(kept-1))
}

func (b *book) addList(first, last uint64) numberList {
	at, bytes := b.numbers.Append()
	l := numberList{bytes}
	l.setU64(keyAt, first)
	l.setU64(changedAt, b.step.Index)
	l.setU64(listLastAt, last)
	b.listsByFirst.Set(first, at)
	return l
}

// beginLists lists the accounts of earlier versions.
func (b *book) beginLists() {
	b.index = index{}
	b.addList(0, math.MaxUint64)
	for _, s := range b.sortedSpans() {
		b.enter(s)
	}
}

func (b *book) indexLists() {
	starts := make([]span, b.numbers.Len())
	for at := range b.numbers.Len() {
		starts[at] = span{first: b.readList(at).first(), at: at}
	}
	slices.SortFunc(starts, func(a, b span) int { return cmp.Compare(a.first, b.first) })
	for _, s := range starts {
		b.listsByFirst.Load(s.first, s.at)
	}
}
