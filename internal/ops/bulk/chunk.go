package bulk

import (
	"crypto/sha256"

	"tally/internal/base/wire"
	"tally/ledger"
	"tally/verify"
)

// A chunk's ids are all made when it starts, so it must finish while they are young.
const (
	maxChunkLines = 4096
	maxChunkBytes = 16 << 20
	maxChunkWaves = 64
)

// eachChunk cuts the file into chunks: first the ones that earlier runs cut, then new ones.
func eachChunk(all []line, earlier []chunk, inOrder bool, visit func(place int, lines []line) error) error {
	start, place, size, order := 0, 0, 0, newSchedule(inOrder)
	for i, l := range all {
		lines := all[start : i+1]
		size += len(l.command.Data) + len(l.command.Attachment)
		order.add(l)
		complete := len(lines) == maxChunkLines || size >= maxChunkBytes || order.waves == maxChunkWaves
		if place < len(earlier) {
			complete = len(lines) == earlier[place].Count
		}
		if complete || i == len(all)-1 {
			if err := visit(place, lines); err != nil {
				return err
			}
			start, place, size, order = i+1, place+1, 0, newSchedule(inOrder)
		}
	}
	return nil
}

// digest identifies the commands of a chunk, whatever the layout of their text.
func digest(lines []line) verify.Hash {
	sum := sha256.New()
	var w wire.Writer
	for _, l := range lines {
		w = l.command.Entry("").Append(w[:0])
		sum.Write(w)
	}
	return verify.Hash(sum.Sum(nil))
}

// waves groups a chunk's lines, by their place in it, so that no line depends on one in its own or a later wave.
func waves(lines []line, inOrder bool) (grouped [][]int) {
	order := newSchedule(inOrder)
	for i, l := range lines {
		wave := order.add(l)
		if wave > len(grouped) {
			grouped = append(grouped, nil)
		}
		grouped[wave-1] = append(grouped[wave-1], i)
	}
	return grouped
}

// schedule gives each line the earliest wave, counted from 1, that keeps the file's meaning.
type schedule struct {
	inOrder           bool
	waves             int
	alone             int            // the last wave of a line that everything after it waits for
	debited, credited map[uint64]int // the last wave that did so to each account; opening counts as both
}

func newSchedule(inOrder bool) *schedule {
	return &schedule{inOrder: inOrder, debited: map[uint64]int{}, credited: map[uint64]int{}}
}

func (s *schedule) add(l line) int {
	var debits, credits []uint64
	known := l.command.Opaque
	plain, _ := ledger.Unwrap(l.parsed())
	switch c := plain.(type) {
	case ledger.Transfer:
		known, debits, credits = true, []uint64{c.From}, []uint64{c.To}
	case ledger.Open:
		known, debits, credits = c.Count <= 1, []uint64{c.Account}, []uint64{c.Account}
		if c.Amount != 0 {
			debits = append(debits, c.From)
		}
	}
	if s.inOrder || !known {
		s.waves++
		s.alone = s.waves
		return s.waves
	}
	wave := s.alone + 1
	for _, account := range debits {
		wave = max(wave, s.credited[account]+1, s.debited[account]+1)
	}
	for _, account := range credits {
		wave = max(wave, s.debited[account]+1)
	}
	for _, account := range debits {
		s.debited[account] = wave
	}
	for _, account := range credits {
		s.credited[account] = max(s.credited[account], wave)
	}
	s.waves = max(s.waves, wave)
	return wave
}
