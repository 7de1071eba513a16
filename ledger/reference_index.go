package ledger

import (
	"encoding/binary"

	"tally/machine"
)

// referenceIndex finds a reference's slot by its key. A Go map would take more memory than the rows do, so this
// keeps only slots, and reads the keys from the rows. Its shards grow one by one, so no command waits for all of them.
type referenceIndex struct {
	rows   *machine.Table
	shards [1 << shardBits]shard
}

const shardBits = 14

// shard is a table with linear probing, at most 5/8 full. A cell is a slot plus one, or zero.
type shard struct {
	cells []slot
	used  int
}

// Keys are keyed hashes, so their own bits spread them evenly.
func (x *referenceIndex) shardOf(key Digest) *shard {
	return &x.shards[binary.BigEndian.Uint16(key[:])>>(16-shardBits)]
}

func (s *shard) wrap(place int) int  { return place & (len(s.cells) - 1) }
func (s *shard) home(key Digest) int { return s.wrap(int(binary.BigEndian.Uint32(key[2:]) >> 1)) }

func (x *referenceIndex) keyIn(cell slot) Digest { return Digest(x.rows.Read(cell - 1)) }

// probe gives the place of a key, or the empty one where it would go.
func (x *referenceIndex) probe(s *shard, key Digest) int {
	place := s.home(key)
	for s.cells[place] != 0 && x.keyIn(s.cells[place]) != key {
		place = s.wrap(place + 1)
	}
	return place
}

func (x *referenceIndex) find(key Digest) (slot, bool) {
	s := x.shardOf(key)
	if s.used == 0 {
		return 0, false
	}
	cell := s.cells[x.probe(s, key)]
	return cell - 1, cell != 0
}

// add enters a row whose key is not there yet.
func (x *referenceIndex) add(at slot) {
	key := x.keyIn(at + 1)
	s := x.shardOf(key)
	s.used++
	if old := s.cells; 8*s.used > 5*len(old) {
		s.cells = make([]slot, max(4, 2*len(old)))
		for _, cell := range old {
			if cell != 0 {
				s.put(x.keyIn(cell), cell)
			}
		}
	}
	s.put(key, at+1)
}

func (s *shard) put(key Digest, cell slot) {
	place := s.home(key)
	for s.cells[place] != 0 {
		place = s.wrap(place + 1)
	}
	s.cells[place] = cell
}

// remove takes out a key that is there, and moves later cells back so that no probe ends early.
func (x *referenceIndex) remove(key Digest) {
	s := x.shardOf(key)
	hole := x.probe(s, key)
	for place := s.wrap(hole + 1); s.cells[place] != 0; place = s.wrap(place + 1) {
		if fromHome := s.wrap(place - s.home(x.keyIn(s.cells[place]))); fromHome >= s.wrap(place-hole) {
			s.cells[hole], hole = s.cells[place], place
		}
	}
	s.cells[hole] = 0
	s.used--
}
