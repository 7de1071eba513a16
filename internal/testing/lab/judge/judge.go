// Package judge checks what a lab run's clients saw against Tally's promises.
//
// It believes nothing but the genesis and the clients' record, which ends with the whole log
// as read back through the public API. It derives every root, membership and balance from
// that log by itself, in one pass and without keeping the log. Run judges one machine's
// record where it was made, and Together gives the verdict on all machines' parts.
package judge

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"tally/internal/testing/lab/record"
	"tally/verify"
)

// Witness is a machine's clients once the load has ended and the faults are healed.
type Witness interface {
	// Finish waits for the nodes to catch up, makes the last reads and gives the record.
	Finish(ctx context.Context) *record.Record
	// ReadBack passes on every entry of the log in order, at least as far as any answer in the record reaches.
	ReadBack(ctx context.Context, each func(record.Entry)) error
}

// Run judges one machine's record.
func Run(ctx context.Context, w Witness) *record.Part {
	rec := w.Finish(ctx)
	j := newJudge(rec)
	err := w.ReadBack(ctx, j.entry)
	switch {
	case err == nil:
		j.finish()
	case ctx.Err() != nil:
		j.finishEarly()
	default:
		// With part of the log, every later receipt would look lost; one violation says it better.
		j.Fail(record.Saved, "the checks could not run: the log could not be read back beyond index %d: %v", j.tree.Size(), err)
		j.finishEarly()
	}
	part := j.summarise()
	part.Partial = err != nil
	return part
}

// judge is the state of one pass over the log.
type judge struct {
	record.Findings
	rec *record.Record

	tree verify.Frontier
	// root is the tree's root, which is only worked out for the sizes that need it.
	root     verify.Hash
	rootSize uint64
	// roots is kept for other machines to compare with: one for every stride, and one at the end
	// of each stretch of commands. The last of those stretches ends at commandsEnd.
	roots       map[uint64]record.Digest
	commandsEnd uint64

	ledger       *reference
	receipts     receipts
	answers      answers
	certificates certificates
}

func newJudge(rec *record.Record) *judge {
	j := &judge{rec: rec, ledger: newReference(rec.Genesis.Issuer), roots: map[uint64]record.Digest{}}
	j.root = j.tree.Root()
	j.Merge(rec.Findings)
	j.receipts = newReceipts(&j.Findings, rec)
	j.answers = newAnswers(&j.Findings, rec, j.ledger)
	j.certificates = newCertificates(&j.Findings, rec)
	j.prefix()
	return j
}

// entry judges everything that speaks of the log's next entry.
func (j *judge) entry(e record.Entry) {
	index, leaf := j.tree.Size(), e.Hash
	if e.Kind == verify.KindCommand {
		j.commandsEnd = index + 1
	} else if j.commandsEnd == index {
		j.roots[index] = record.Short(j.currentRoot())
	}
	j.tree.Push(leaf)
	j.answers.entry(index, record.Short(leaf))
	switch e.Kind {
	case verify.KindMembership:
		j.certificates.membership(index, e.Command)
	case verify.KindCommand:
		result := j.ledger.apply(record.Step{Index: index, Leaf: record.Short(leaf)}, e.Submitter, e.Command)
		j.Count(record.Ledger, 1)
		if string(result) != string(e.Result) {
			j.Fail(record.Ledger, "the log gives entry %d the result %x, and the reference ledger %x", index, e.Result, result)
		}
		j.receipts.entry(index, e.ID, record.Short(leaf), result)
	default:
	}
	j.prefix()
}

// prefix judges everything that speaks of the log at its present size.
func (j *judge) prefix() {
	size := j.tree.Size()
	j.answers.prefix(size, j.currentRoot)
	j.certificates.prefix(size, j.currentRoot)
	if size%j.rec.Stride == 0 {
		j.roots[size] = record.Short(j.currentRoot())
	}
}

func (j *judge) currentRoot() verify.Hash {
	if j.rootSize != j.tree.Size() {
		j.root, j.rootSize = j.tree.Root(), j.tree.Size()
	}
	return j.root
}

// finish judges what the log never came to.
func (j *judge) finish() {
	size := j.tree.Size()
	j.receipts.finish(size, math.MaxUint64)
	j.answers.finish(size)
	j.certificates.finish(size)
}

// finishEarly judges what speaks of the entries that were read, and nothing beyond them.
func (j *judge) finishEarly() {
	size := j.tree.Size()
	j.receipts.finish(size, size)
	j.answers.checkConservation()
	j.certificates.checkSigners(size)
}

// rootsKept is how many roots a learner's part has. A root commits to all before it, so a
// few near the end are enough to meet the voters' log even if that was read a little earlier.
const rootsKept = 64

func (j *judge) summarise() *record.Part {
	part := &record.Part{
		Findings: j.Findings,
		LogSize:  j.tree.Size(), Roots: j.roots, Learners: j.rec.Learners,
	}
	part.Roots[part.LogSize] = record.Short(j.currentRoot())
	part.ConfirmWait = j.rec.ConfirmWait
	timeReads(j.rec, part)
	if j.rec.Driver {
		part.Driver = j.receipts.summarise()
		part.Driver.Epochs = j.certificates.epochs
		return part
	}
	for size := range part.Roots {
		if size > j.commandsEnd {
			delete(part.Roots, size)
		}
	}
	sizes := slices.Sorted(maps.Keys(part.Roots))
	for _, size := range sizes[:max(0, len(sizes)-rootsKept)] {
		delete(part.Roots, size)
	}
	return part
}

// timeReads summarises the scenario's reads. A read that timed out counts as slower than
// any other; one that was refused has no latency, and shows as offered but not answered.
func timeReads(rec *record.Record, part *record.Part) {
	part.Reads.FirstUnanswered = rec.FirstUnanswered
	for i := range rec.Reads {
		read := &rec.Reads[i]
		if !read.Offered() {
			continue
		}
		part.Reads.Offered++
		if read.Answered {
			part.Reads.Answered++
		}
		latency := &part.ReadLatency
		if read.Reason == record.OwnWrite {
			latency = &part.OwnWriteLatency
		}
		switch {
		case read.Scheduled < rec.Warmup:
		case read.Answered:
			latency.Add(read.Ended - read.Scheduled)
		case read.TimedOut:
			latency.Never++
		}
	}
}

// queue hands out things as the pass over the log reaches the position that each speaks of.
type queue[T any] struct {
	items    []T
	position func(T) uint64
}

// due removes and gives the items up to a position.
func (q *queue[T]) due(position uint64) []T {
	n := 0
	for n < len(q.items) && q.position(q.items[n]) <= position {
		n++
	}
	due := q.items[:n]
	q.items = q.items[n:]
	return due
}

func newQueue[T any](items []T, position func(T) uint64) queue[T] {
	slices.SortFunc(items, func(x, y T) int { return cmp.Compare(position(x), position(y)) })
	return queue[T]{items, position}
}
