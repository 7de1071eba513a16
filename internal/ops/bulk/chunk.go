package bulk

import (
	"cmp"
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
		} else if cut && s.outdated > 0 && s.last > s.alone+manyDebits {
			return grouped[:s.alone], s.outdated // The next chunk reads the funds again.
		}
	}
	return grouped, len(lines)
}

// schedule gives each line the earliest wave, counted from 1, that keeps the file's meaning.
// It takes credits for booked, and so holds only until one of those is not.
type schedule struct {
	submitter         string
	credits           map[int]bool // the places of the lines that it counts on
	added             int
	inOrder           bool
	funds             map[uint64]*funds // of the accounts for which they are known
	last              int
	alone             int            // the last wave of a line that everything after it waits for
	outdated          int            // how many lines end with that one, if it or an earlier one outdates the funds
	debited, credited map[uint64]int // the last wave that did so to each account; opening counts as both
}

func newSchedule(inOrder bool, known map[uint64]*funds) *schedule {
	return &schedule{inOrder: inOrder, funds: known, credits: map[int]bool{}, debited: map[uint64]int{}, credited: map[uint64]int{}}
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
		if s.outdated > 0 || len(s.funds) > 0 && outdatesFunds(plain) {
			s.outdated = s.added + 1
		}
		for account, f := range s.funds {
			f.pass(account, plain)
			s.countOn(plain, account)
		}
	case known:
		wave = s.addMoves(m, wave)
		if s.funds[m.to] != nil {
			plain, _ := ledger.Unwrap(l.parsed())
			s.countOn(plain, m.to)
		}
	}
	s.last, s.added = max(s.last, wave), s.added+1
	return wave
}

// countOn adds what a command pays into an account to its funds. Its later debits wait for the command.
func (s *schedule) countOn(command ledger.Command, account uint64) {
	if command == nil || s.submitter == "" {
		return
	}
	f := s.funds[account]
	change, touched := command.Change(account)
	if open, is := command.(ledger.Open); is && touched && change >= 0 && account != open.From && cmp.Or(open.Owner, s.submitter) == s.submitter {
		if *f = (funds{most: change, room: math.MaxInt64}); open.Issuing {
			f.most = math.MaxInt64
		}
	} else if change <= 0 || f.room <= 0 || f.least < 0 {
		return
	}
	gain := min(change, f.room, math.MaxInt64-f.least)
	f.least, f.room = f.least+gain, f.room-gain
	s.credits[s.added] = true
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
		f.mayGain(m.amount)
	}
	return wave
}
