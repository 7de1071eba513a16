package ledger

import (
	"bytes"
	"encoding/binary"

	"tally/internal/base/cacheline"
	"tally/internal/base/hugepage"
	"tally/internal/references"
	"tally/machine"
)

// keyIndex finds the slot of a reference or payment by the key that starts its row. A Go map would take more memory than the rows do, so this
// keeps only slots and tags, and reads keys from the rows. Its shards grow one by one, so no command waits for all of them.
type keyIndex struct {
	rows   *machine.Table
	size   int // of a key, which is padded with zeros to a Digest
	shards [1 << shardBits]shard
	spare  map[int][]cell // by the length of the shards that it is for
}

const shardBits = 14

// shard is a table with linear probing, at most 5/8 full.
type shard struct {
	cells []cell
	used  int
}

// cell is a slot plus one, or zero, in two halves so that it takes six bytes. Its tag is 16 bits of the key, which give
// its home too. Without it, every cell on the way would cost a miss in the processor's cache to read its row.
type cell struct{ high, low, tag uint16 }

func newCell(at slot, tag uint16) cell { return cell{uint16((at + 1) >> 16), uint16(at + 1), tag} }

func (c cell) empty() bool { return c.high|c.low == 0 }
func (c cell) slot() slot  { return (slot(c.high)<<16 | slot(c.low)) - 1 }

// Keys are keyed hashes, so their own bits spread them evenly.
func (x *keyIndex) shardOf(key []byte) (_ *shard, tag uint16) {
	return &x.shards[binary.BigEndian.Uint16(key)>>(16-shardBits)], binary.BigEndian.Uint16(key[2:])
}

func (s *shard) wrap(place int) int { return place & (len(s.cells) - 1) }

// newCells cuts the shards of a large index from huge pages. All shards grow at about the same time, so a slab is soon left whole.
func (x *keyIndex) newCells(n int) []cell {
	const leastShared, slabCells = 32, 1 << 20
	if n < leastShared || n > slabCells {
		return make([]cell, n)
	}
	if x.spare == nil {
		x.spare = map[int][]cell{}
	}
	slab := x.spare[n]
	if len(slab) == 0 {
		slab = hugepage.Make[cell](slabCells)
		delete(x.spare, n/4)
	}
	x.spare[n] = slab[n:]
	return slab[:n:n]
}

// probe gives the place of a key, or an empty one.
func (x *keyIndex) probe(s *shard, tag uint16, key []byte) int {
	for place := s.wrap(int(tag)); ; place = s.wrap(place + 1) {
		if c := s.cells[place]; c.empty() || c.tag == tag && bytes.HasPrefix(x.rows.Read(c.slot()), key) {
			return place
		}
	}
}

func (x *keyIndex) find(key Digest) (slot, bool) {
	s, tag := x.shardOf(key[:])
	if s.used == 0 {
		return 0, false
	}
	c := s.cells[x.probe(s, tag, key[:x.size])]
	return c.slot(), !c.empty()
}

// add enters a row whose key is not there yet.
func (x *keyIndex) add(at slot) {
	s, tag := x.shardOf(x.rows.Read(at))
	s.used++
	if old := s.cells; 8*s.used > 5*len(old) {
		s.cells = x.newCells(max(4, 2*len(old)))
		for _, c := range old {
			if !c.empty() {
				s.put(c)
			}
		}
	}
	s.put(newCell(at, tag))
}

// replace enters a row, in place of any other with its key.
func (x *keyIndex) replace(at slot) (earlier slot, had bool) {
	key := x.rows.Read(at)[:x.size]
	if s, tag := x.shardOf(key); s.used > 0 {
		if c := &s.cells[x.probe(s, tag, key)]; !c.empty() {
			earlier, *c = c.slot(), newCell(at, tag)
			return earlier, true
		}
	}
	x.add(at)
	return 0, false
}

func (s *shard) put(c cell) {
	place := s.wrap(int(c.tag))
	for !s.cells[place].empty() {
		place = s.wrap(place + 1)
	}
	s.cells[place] = c
}

// remove takes out a row, if it is there, and moves later cells back so that no probe ends early.
func (x *keyIndex) remove(at slot) {
	s, tag := x.shardOf(x.rows.Read(at))
	if s.used == 0 {
		return
	}
	hole := s.wrap(int(tag))
	for ; s.cells[hole].slot() != at; hole = s.wrap(hole + 1) {
		if s.cells[hole].empty() {
			return
		}
	}
	for place := s.wrap(hole + 1); !s.cells[place].empty(); place = s.wrap(place + 1) {
		if fromHome := s.wrap(place - int(s.cells[place].tag)); fromHome >= s.wrap(place-hole) {
			s.cells[hole], hole = s.cells[place], place
		}
	}
	s.cells[hole] = cell{}
	s.used--
}

// prefetch asks for the homes of up to blockRows rows.
func (x *keyIndex) prefetch(first, count slot) {
	var prefixes [blockRows]references.Prefix
	for i := range count {
		cacheline.Fetch(&x.rows.Read(first + i)[0])
	}
	for i := range count {
		prefixes[i] = references.Prefix(binary.BigEndian.Uint64(x.rows.Read(first + i)))
	}
	x.prefetchKeys(prefixes[:count])
}

// prefetchKeys asks for the homes of the keys with some prefixes. The second loop needs what the first has asked for.
func (x *keyIndex) prefetchKeys(prefixes []references.Prefix) {
	var key [8]byte
	for _, p := range prefixes {
		s, _ := x.shardOf(binary.BigEndian.AppendUint64(key[:0], uint64(p)))
		cacheline.Fetch(s)
	}
	for _, p := range prefixes {
		if s, tag := x.shardOf(binary.BigEndian.AppendUint64(key[:0], uint64(p))); s.used > 0 {
			cacheline.Fetch(&s.cells[s.wrap(int(tag))])
		}
	}
}
