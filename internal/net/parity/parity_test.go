package parity

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// stream is both ends of some symbols.
type stream struct {
	t       *testing.T
	sent    [][]byte
	known   map[uint64][]byte
	decoder Decoder
}

func newStream(t *testing.T, random *rand.Rand, count int) *stream {
	s := &stream{t: t, known: map[uint64][]byte{}}
	for range count {
		symbol := make([]byte, 1+random.IntN(1<<random.IntN(11)))
		for i := range symbol {
			symbol[i] = byte(random.Int())
		}
		s.sent = append(s.sent, symbol)
	}
	return s
}

func (s *stream) arrive(number uint64) {
	if s.known[number] == nil {
		s.known[number] = s.sent[number]
		s.decoder.Learn(number, Symbol{Head: s.sent[number]})
		s.collect()
	}
}

func (s *stream) repair(first uint64, count int, seed uint64) {
	longest := 0
	for _, symbol := range s.sent[first:][:count] {
		longest = max(longest, len(symbol))
	}
	r := Repair{first, count, seed, make([]byte, Overhead+longest)}
	r.Encode(func(number uint64) Symbol { return Symbol{s.sent[number][:1], s.sent[number][1:]} })
	s.decoder.Add(r, func(number uint64) (Symbol, bool) { return Symbol{Head: s.known[number]}, s.known[number] != nil })
	s.collect()
}

func (s *stream) collect() {
	for number, symbol, ok := s.decoder.Mended(); ok; number, symbol, ok = s.decoder.Mended() {
		if s.known[number] != nil || !bytes.Equal(symbol, s.sent[number]) {
			s.t.Fatalf("symbol %d was mended twice, or wrongly", number)
		}
		s.known[number] = symbol
	}
}

func TestAlmostAnyNRepairsMendNLosses(t *testing.T) {
	const count, trials = denseSymbols, 300
	spare := 0
	for seed := range uint64(trials) {
		random := rand.New(rand.NewPCG(seed, 0))
		s, lost := newStream(t, random, count), 1+random.IntN(count)
		for _, number := range random.Perm(count)[lost:] {
			s.arrive(uint64(number))
		}
		repairs := 0
		for ; len(s.known) < count && repairs < lost+3; repairs++ {
			s.repair(0, count, 1000*seed+uint64(repairs))
		}
		if len(s.known) < count || repairs < lost {
			t.Fatalf("seed %d: %d repairs mended %d of %d", seed, repairs, len(s.known)-count+lost, lost)
		}
		spare += repairs - lost
	}
	if spare > trials/50 {
		t.Errorf("%d trials needed %d repairs more than their losses", trials, spare)
	}
}

func TestAnOldClumpNeedsFewRepairsMoreThanItsLength(t *testing.T) {
	const count, clump, trials = 200, 30, 100
	repairs := 0
	for seed := range uint64(trials) {
		s := newStream(t, rand.New(rand.NewPCG(seed, 0)), count)
		for number := uint64(clump); number < count; number++ {
			s.arrive(number)
		}
		for ; len(s.known) < count; repairs++ {
			s.repair(0, count, uint64(repairs))
		}
	}
	if repairs > trials*(clump+1) {
		t.Errorf("it took %.1f repairs", float64(repairs)/trials)
	}
}

// Symbols and repairs of any span come in any order. Each arrival that is news must remove one unknown.
func FuzzAnyOrder(f *testing.F) {
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		const count = 60
		random := rand.New(rand.NewPCG(seed, 0))
		s := newStream(t, random, count)
		for i := uint64(0); len(s.known) < count; i++ {
			if first := random.IntN(count); random.IntN(2) == 0 {
				s.arrive(uint64(first))
			} else {
				s.repair(uint64(first), 1+random.IntN(count-first), i)
			}
			if len(s.known)+len(s.decoder.rows) > count {
				t.Fatalf("%d equations are kept for %d unknowns", len(s.decoder.rows), count-len(s.known))
			}
		}
	})
}

func TestADecoderIsBounded(t *testing.T) {
	const count = 40 * maxUnknown
	s := newStream(t, rand.New(rand.NewPCG(1, 0)), count)
	s.repair(0, count, 1)
	if len(s.decoder.rows) > 0 {
		t.Error("it kept a repair with too many unknowns")
	}
	for first := uint64(0); first < count; first += 2 {
		s.repair(first, 2, first)
	}
	if len(s.decoder.rows) != maxUnknown {
		t.Errorf("it keeps %d equations", len(s.decoder.rows))
	}
}
