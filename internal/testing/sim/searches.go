package sim

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"tally/internal/consensus"
	"tally/internal/references"
	"tally/ledger"
	"tally/verify"
)

// searches gives a run the batches of a cluster that has runs of old references. A cut skips one that has expired.
// Each batch then ends with a marker, which no rule on ids leaves out, so the log shows which batches it has taken.
type searches struct {
	rand    *rand.Rand   // of its own, so that a seed's other choices do not depend on it; nil if the run has no searches
	batches []batchPlace // by the number in their markers
	logged  map[batchPlace]bool
}

type batchPlace struct {
	boot   consensus.Boot
	number uint64
}

func (w *world) chooseSearches(seed uint64) {
	if seed%5 == 1 {
		w.searches = searches{rand: rand.New(rand.NewPCG(seed, 4)), logged: map[batchPlace]bool{}}
	}
}

// searched returns the entries of a batch. Some searches last no longer than a fault does.
func (w *world) searched(entries []verify.Entry) []verify.Entry {
	s := &w.searches
	if s.rand == nil {
		return entries
	}
	switch choice := s.rand.IntN(100); {
	case w.calm:
	case choice < 20:
		search := references.Search{Until: w.trueTime() + s.rand.Int64N(300), IfClaimed: choice < 5}
		entries = slices.Insert(entries, 0, verify.Entry{Kind: verify.KindSearch, Command: search.Append(nil)})
	case choice < 22:
		entries = append(entries, verify.Entry{Kind: verify.KindRun})
	case choice < 24: // Its voter has yet to learn of the first run.
		var random [10]byte
		binary.BigEndian.PutUint64(random[:], s.rand.Uint64())
		bill := ledger.Referenced{Reference: ledger.Reference{Text: "bill"}, Command: ledger.Note("")}
		entries = append(entries, verify.Entry{ID: verify.NewID(w.trueTime(), random), Kind: verify.KindCommand, Command: bill.Encode()})
	}
	return append(entries, verify.Entry{Kind: verify.KindCheckpoint, Command: binary.BigEndian.AppendUint64(nil, uint64(len(s.batches)))})
}

// submitted is given what the core has made of the last entries from searched.
func (s *searches) submitted(b *consensus.Batch) {
	if s.rand != nil {
		s.batches = append(s.batches, batchPlace{b.Boot, b.Number})
	}
}

// checkOrder demands that no batch overtakes the one before it in its lane. Clients rest the order of their commands on that.
func (w *world) checkOrder(e verify.Entry) {
	s := &w.searches
	if s.rand == nil || e.Kind != verify.KindCheckpoint {
		return
	}
	b := s.batches[binary.BigEndian.Uint64(e.Command)]
	if b.number > 1 && !s.logged[batchPlace{b.boot, b.number - 1}] {
		w.fail("order", "batch %d of lane %x is in the log, and the one before it is not", b.number, b.boot)
	}
	s.logged[b] = true
}

// checkSearches demands that the entries up to a tail have no search that had expired at the tail before.
func (t *truth) checkSearches(before, tail verify.Tail) {
	for index := before.Size; index < min(tail.Size, uint64(len(t.log))); index++ {
		if t.log[index].Kind(0) != verify.KindSearch {
			continue
		}
		t.w.result.Stats["searches logged"]++
		if new(references.Claims).Expired(t.log[index], before.Time) {
			t.w.fail("references", "the search at index %d had expired", index)
		}
	}
}
