package load

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"tally/client"
	"tally/internal/base/pipeline"
	"tally/internal/testing/lab/record"
)

const (
	// The log is read back in stretches, side by side, since a node serves one stream on one core
	// and must hash whatever it takes from the archive. Each one in flight holds about 10 MB.
	stretchLength  = 1 << 15
	stretchesAhead = 12
)

// ReadBack passes on the whole log in order, without attachments. The machine that sent the commands
// reads it from the voters, and any other from its own learner; each turns to the other nodes
// for what those cannot give.
func (w *Workload) ReadBack(ctx context.Context, each func(record.Entry)) error {
	from, ahead := logSources{nodes: slices.Concat(w.beside, w.voters)}, 1
	if w.rec.Driver { // A learner's machine has neither the cores nor the memory to read ahead.
		from.nodes, ahead = slices.Concat(w.voters, w.beside[:min(len(w.beside), 3)]), stretchesAhead
	}
	end, err := w.findEnd(ctx, from.nodes)
	if err != nil {
		return err
	}
	return readInOrder(ctx, end, ahead, from.read, each)
}

// readStretch gives the entries from one index up to another, or those before a failure.
type readStretch func(ctx context.Context, from, to uint64) ([]record.Entry, error)

// readInOrder passes on the entries up to end or the first failure, while it reads that many stretches ahead.
func readInOrder(ctx context.Context, end uint64, ahead int, read readStretch, each func(record.Entry)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	jobs := func(yield func(pipeline.Job[[]record.Entry]) bool) {
		for from := uint64(0); from < end; from += stretchLength {
			if !yield(pipeline.Task(func() ([]record.Entry, error) { return read(ctx, from, min(from+stretchLength, end)) })) {
				return
			}
		}
	}
	for entries, err := range pipeline.InOrder(ctx, ahead-1, jobs) {
		for _, entry := range entries {
			each(entry)
		}
		if err != nil {
			cancel() // Leaving the loop waits for the later stretches.
			return err
		}
	}
	return nil
}

// logSources are the nodes that the log may be read from, the best first.
type logSources struct {
	nodes []*node
	// working is the place of the node to ask first, so that one that is down is waited for only once.
	working atomic.Int64
}

func (s *logSources) read(ctx context.Context, from, to uint64) ([]record.Entry, error) {
	entries, first := make([]record.Entry, 0, to-from), int(s.working.Load())
	var failures []error
	for try := range s.nodes {
		place := (first + try) % len(s.nodes)
		n := s.nodes[place]
		// A tail waits for entries that have yet to come, and in a stalled cluster they never do.
		reading, giveUp := context.WithCancel(ctx)
		silence := time.AfterFunc(patience/2, giveUp)
		for batch, err := range n.reader.Tail(reading, client.TailQuery{From: from + uint64(len(entries)), Until: &to, Unproved: true}) {
			if err != nil {
				failures = append(failures, fmt.Errorf("%s: %w", n.name, err))
				break
			}
			silence.Reset(patience / 2)
			for i, result := range batch.Results {
				entries = append(entries, record.NewEntry(batch.Entries.Entry(i), result))
			}
		}
		silence.Stop()
		giveUp()
		if from+uint64(len(entries)) == to {
			s.working.CompareAndSwap(int64(first), int64(place))
			return entries, nil
		}
	}
	return entries, errors.Join(failures...)
}

// findEnd gives a size of the log that covers everything in the record or, if no node has so
// much, the largest there is: the checks then say what was lost.
func (w *Workload) findEnd(ctx context.Context, sources []*node) (end uint64, err error) {
	var wanted uint64
	for _, n := range w.nodes {
		wanted = max(wanted, n.size.Load())
		for _, handover := range w.rec.Handovers[n.name] {
			wanted = max(wanted, handover.Certificate.Size)
		}
	}
	for certificate := range w.rec.Certificates {
		wanted = max(wanted, certificate.Size)
	}
	for _, fresh := range []client.Freshness{{MinIndex: wanted}, {}} {
		for _, n := range sources {
			try, cancel := context.WithTimeout(ctx, w.lastTry())
			certificate, failure := n.reader.Certificate(try, fresh)
			cancel()
			if err = failure; err == nil {
				if end = max(end, certificate.Size); end >= wanted {
					return end, nil
				}
			}
		}
	}
	if end > 0 {
		return end, nil
	}
	return 0, fmt.Errorf("no node says how long the log is: %w", err)
}
