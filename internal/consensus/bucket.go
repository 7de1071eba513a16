package consensus

import (
	"hash/maphash"
	"math/bits"

	"tally/verify"
)

// bucket maps ids to indexes, and can take back the newest. A Go map would cost the core three misses in the
// processor's cache for each command, and this costs one.
type bucket struct {
	known []known  // in the order of adding
	table []uint32 // linear probing; a used place has part of the hash, above 1 + a position in known
}

type known struct {
	id    verify.ID
	index uint64
}

// placeMask leaves room for more ids than a window holds.
const placeMask = 1<<27 - 1

// idSeed keeps clients from choosing ids that collide. Only speed depends on it.
var idSeed = maphash.MakeSeed()

func newBucket(room int) *bucket {
	return &bucket{make([]known, 0, room), make([]uint32, 8<<bits.Len(uint(room/4)))}
}

// place returns where an id is in the table, or the free place for it, and the hash's part of what stands there.
func (b *bucket) place(id verify.ID) (place *uint32, tag uint32) {
	hash := maphash.Comparable(idSeed, id)
	tag = uint32(hash>>32) &^ placeMask
	for ; ; hash++ {
		place = &b.table[hash&uint64(len(b.table)-1)]
		if *place == 0 || *place&^placeMask == tag && b.known[*place&placeMask-1].id == id {
			return place, tag
		}
	}
}

func (b *bucket) find(id verify.ID) (index uint64, ok bool) {
	if place, _ := b.place(id); *place != 0 {
		return b.known[*place&placeMask-1].index, true
	}
	return 0, false
}

// add reports whether the id was new.
func (b *bucket) add(id verify.ID, index uint64) bool {
	if 4*len(b.known) >= 3*len(b.table) {
		old := b.known
		*b = *newBucket(2 * len(old))
		for _, k := range old {
			b.add(k.id, k.index)
		}
	}
	place, tag := b.place(id)
	if *place != 0 {
		return false
	}
	b.known = append(b.known, known{id, index})
	*place = tag | uint32(len(b.known))
	return true
}

// truncate removes the ids at index size and after, which must be the last added, and returns their number.
// Undoing adds in reverse leaves no hole in any other id's run of probes.
func (b *bucket) truncate(size uint64) (removed int) {
	for n := len(b.known) - 1; n >= 0 && b.known[n].index >= size; n-- {
		place, _ := b.place(b.known[n].id)
		*place, b.known = 0, b.known[:n]
		removed++
	}
	return removed
}
