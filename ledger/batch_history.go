package ledger

import (
	"iter"
	"slices"
	"sort"

	"tally/internal/base/wire"
	"tally/internal/references"
)

// These queries let a sender tie a file to the batches before it. They need version 7.

// Fate is what has become of a reference.
type Fate uint8

// The fates.
const (
	FateUntried Fate = iota
	FateBooked
	FateWaiting
	FateRefused
	// FateUnknown is that of a text which the ledger may have booked and forgotten.
	FateUnknown
)

// Try is a reference's fate, and the entry that sealed it or in which it waits.
type Try struct {
	Fate  Fate
	Entry uint64
}

// TriesQuery asks what has become of some of the caller's references. It takes as many as fit in one query, and says how many.
// [ParseTries] reads the answer.
func TriesQuery(texts []string) (query []byte, taken int) {
	w := newQuery(queryTries)
	for ; taken < min(len(texts), MaxLinesQuery) && len(w) < maxOverlapQuery; taken++ {
		w.Text(texts[taken])
	}
	return w, taken
}

// ParseTries decodes the answer to a TriesQuery of so many references.
func ParseTries(answer []byte, count int) ([]Try, error) {
	r, tries := wire.NewReader(answer), make([]Try, count)
	for i := range tries {
		tries[i] = Try{Fate(r.U8()), r.U64()}
	}
	return tries, r.Done()
}

func triedTexts(r *wire.Reader) iter.Seq[string] {
	return func(yield func(string) bool) {
		for count := 0; r.Len() > 0 && r.Err() == nil; count++ {
			if count == MaxLinesQuery {
				r.Fail("it asks about too many references")
			} else if !yield(r.Text()) {
				return
			}
		}
	}
}

func (b *book) answerTries(s *references.Search, owner string, r *wire.Reader) []byte {
	var w wire.Writer
	for text := range triedTexts(r) {
		try := b.lastTry(s, owner, b.referenceKey(owner, text))
		w.U8(uint8(try.Fate))
		w.U64(try.Entry)
	}
	return w
}

func (b *book) lastTry(s *references.Search, owner string, key Digest) Try {
	if w := b.waitsByKey[key]; w != nil {
		return Try{FateWaiting, w.deadline.of}
	} else if entry, _, booked := b.bookingIn(s, key); booked {
		return Try{FateBooked, entry}
	} else if b.isSpent(key) || b.hasLostTexts(owner) || !b.sees(s, owner, key) {
		return Try{Fate: FateUnknown}
	} else if at, refused := b.findRefusal(key); refused {
		return Try{FateRefused, row(b.refusals.Read(at)).u64(refusalEntryAt)}
	}
	return Try{}
}

// PastBatch is one of the batches that a PastBatchesQuery lists. [BatchState] explains the fields that it shares.
type PastBatch struct {
	Name string
	File Digest
	// Closed is the entry that last closed it, or zero while it is open.
	Began, Closed              uint64
	Booked, Repeated, Unlisted uint32
	// Unsent and Refused say that its newest run has such lines.
	Unsent, Refused bool
	// Settled says that every line which it had refused is known to be booked since.
	Settled bool
	// PaidBy is up to a day after it last paid a line, in Unix milliseconds.
	PaidBy int64
}

// PastBatchesQuery asks for the last [MaxOpenBatches] of the caller's batches that began before an entry, newest first.
// [ParsePastBatches] reads the answer.
func PastBatchesQuery(before uint64) []byte {
	w := newQuery(queryPastBatches)
	w.U64(before)
	return w
}

// ParsePastBatches decodes the answer to a PastBatchesQuery.
func ParsePastBatches(answer []byte) (batches []PastBatch, _ error) {
	r := wire.NewReader(answer)
	for r.Len() > 0 && r.Err() == nil {
		batches = append(batches, PastBatch{r.Text(), readDigest(r), r.U64(), r.U64(), r.U32(), r.U32(), r.U32(), r.Bool(), r.Bool(), r.Bool(), r.I64()})
	}
	return batches, r.Done()
}

func (b *book) answerPastBatches(owner string, before uint64) []byte {
	n := b.namesByText[owner]
	if n == nil {
		return nil
	}
	end := sort.Search(len(n.batches), func(i int) bool { return b.batches.row(n.batches[i]).u64(batchBeganAt) >= before })
	var w wire.Writer
	refusal := b.newestRefusal(n)
	for _, x := range slices.Backward(n.batches[max(0, end-MaxOpenBatches):end]) {
		r := b.batches.row(x)
		w.Text(r.text(batchNameAt, MaxReference))
		w.Raw(r[batchFileAt:][:len(Digest{})])
		w.U64(r.u64(batchBeganAt))
		w.U64(r.u64(batchClosedAt))
		w.U32(r.u32(batchBookedAt))
		w.U32(r.u32(batchRepeatedAt))
		w.U32(r.u32(batchUnlistedAt))
		w.Bool(r.u32(batchDoneAt) < r.u32(batchLinesAt))
		w.Bool(r.u32(batchRefusedAt) > 0)
		w.Bool(r[batchKeptAt] != 0 && refusal < r.u64(batchBeganAt) && (r[batchWaitedAt] == 0 || n.waiting == 0))
		last := max(r.u64(batchBeganAt), r.u64(batchClosedAt))
		if len(x.lines.blocks) > 0 {
			last = row(b.payments.Read(x.lines.next - 1)).paymentEntry()
		}
		w.I64(b.bookedBy(last))
	}
	return w
}

// newestRefusal gives the last entry among the refusals that an owner keeps, or zero. Those of one time are in no order.
func (b *book) newestRefusal(n *name) (entry uint64) {
	if n.refusals == nil {
		return 0
	}
	newest, _ := n.refusals.Max()
	n.refusals.Reverse(func(d deadline) bool {
		entry = max(entry, row(b.refusals.Read(slot(d.of))).u64(refusalEntryAt))
		return d.time == newest.time
	})
	return entry
}
