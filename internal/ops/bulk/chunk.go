package bulk

import (
	"crypto/sha256"
	"math"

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
// visit gets the most lines that a chunk may have, and says how many it took.
func eachChunk(all []line, earlier []chunk, visit func(place, start int, lines []line) (int, error)) error {
	for start, place := 0, 0; start < len(all); place++ {
		most := maxChunkLines
		if place < len(earlier) {
			most = earlier[place].Count
		}
		took, err := visit(place, start, all[start:min(start+most, len(all))])
		if err != nil {
			return err
		}
		start += took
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

// waves groups lines, by their place, so that no line depends on one in its own or a later wave.
// With cut, it takes only as many as make a chunk.
func (s *schedule) waves(lines []line, cut bool) (grouped [][]int, took int) {
	size := 0
	for i, l := range lines {
		wave := s.add(l)
		if wave > len(grouped) {
			grouped = append(grouped, nil)
		}
		grouped[wave-1] = append(grouped[wave-1], i)
		if size += len(l.command.Data) + len(l.command.Attachment); cut && (size >= maxChunkBytes || s.last == maxChunkWaves) {
			return grouped, i + 1
		}
	}
	return grouped, len(lines)
}

// schedule gives each line the earliest wave, counted from 1, that keeps the file's meaning.
type schedule struct {
	inOrder           bool
	funds             map[uint64]*funds // of the accounts for which they are known
	last              int
	alone             int            // the last wave of a line that everything after it waits for
	debited, credited map[uint64]int // the last wave that did so to each account; opening counts as both
}

func newSchedule(inOrder bool, known map[uint64]*funds) *schedule {
	return &schedule{inOrder: inOrder, funds: known, debited: map[uint64]int{}, credited: map[uint64]int{}}
}

// moves is what a transfer, or the open of one account, does.
type moves struct {
	from, to uint64
	amount   int64
	opens    bool
}

func movesOf(l line) (m moves, known bool) {
	plain, _ := ledger.Unwrap(l.parsed())
	switch c := plain.(type) {
	case ledger.Transfer:
		return moves{c.From, c.To, c.Amount, false}, true
	case ledger.Open:
		return moves{c.From, c.Account, c.Amount, true}, c.Count <= 1
	}
	return moves{}, false
}

func (s *schedule) add(l line) int {
	wave := s.alone + 1
	switch m, known := movesOf(l); {
	case s.inOrder || !known && !l.command.Opaque:
		wave = s.last + 1
		s.alone = wave
		plain, _ := ledger.Unwrap(l.parsed())
		for account, f := range s.funds {
			f.pass(account, plain)
		}
	case known:
		wave = s.addMoves(m, wave)
	}
	s.last = max(s.last, wave)
	return wave
}

func (s *schedule) addMoves(m moves, wave int) int {
	wave = max(wave, s.debited[m.to]+1)
	if m.opens {
		wave = max(wave, s.credited[m.to]+1)
	}
	if m.amount != 0 || !m.opens {
		wave = max(wave, s.credited[m.from]+1)
		if !s.funds[m.from].decide(m.amount) {
			wave = max(wave, s.debited[m.from]+1)
		}
		s.debited[m.from] = max(s.debited[m.from], wave)
	}
	if m.opens {
		s.debited[m.to] = wave
	}
	s.credited[m.to] = max(s.credited[m.to], wave)
	if f := s.funds[m.to]; f != nil {
		f.most = math.MaxInt64
	}
	return wave
}
