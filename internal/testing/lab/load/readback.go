package load

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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
	// A learner's machine has few cores, but one can serve while another judges.
	stretchesAheadBeside = 3
)

// ReadBack passes on the log in order, without attachments. A machine that sent commands reads all of it from the voters.
// Any other reads only as far as its learners answered, from them if they are current, and else from other learners.
// Each turns to the other nodes for what those cannot give.
func (w *Workload) ReadBack(ctx context.Context, each func(record.Entry)) error {
	own, ahead, wanted := w.beside, stretchesAheadBeside, w.sizeInRecord()
	if w.rec.Driver {
		own, ahead = w.voters, stretchesAhead
	} else if wanted == 0 || len(own) == 0 {
		return nil
	} else if !slices.ContainsFunc(own, func(n *node) bool { return n.current }) {
		own = slices.Concat(own, w.neighbours(ctx, wanted))
	}
	from := newLogSources(own, slices.Concat(w.voters, w.beside[:min(len(w.beside), 3)]))
	end, err := w.findEnd(ctx, from.inTurn(0), wanted)
	if err != nil {
		return err
	}
	if !w.rec.Driver {
		end = min(end, wanted)
	}
	return readInOrder(ctx, end, ahead, from.read, each)
}

// neighbours gives a few other machines' learners, marked as current if they have so many entries.
// Serving an entry takes 8 µs, so the voters could not serve some dozens of laggards' machines in time.
func (w *Workload) neighbours(ctx context.Context, size uint64) (found []*node) {
	const asked = 6
	ctx, cancel := context.WithTimeout(ctx, w.lastTry())
	defer cancel()
	var asking sync.WaitGroup
	all := w.config.Learners
	own := slices.Index(all, w.beside[0].name)
	others := slices.DeleteFunc(slices.Concat(all[own:], all[:own]), func(name string) bool { return slices.Contains(w.config.Beside, name) })
	for _, name := range others[:min(len(others), asked)] {
		if n, err := w.addNode(name); err == nil {
			found = append(found, n)
			asking.Go(func() { n.current = n.reach(ctx, client.Freshness{MinIndex: size}) == nil })
		}
	}
	asking.Wait()
	return found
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

// logSources are the nodes that the log may be read from. The best share the work, and the rest stand in for them.
type logSources struct{ best, rest []*node }

// newLogSources leaves a machine's own nodes alone while they lag, since they have no processor to spare.
func newLogSources(own, others []*node) (s logSources) {
	s.best = slices.DeleteFunc(slices.Clone(own), func(n *node) bool { return !n.current })
	if len(s.best) == 0 {
		s.best = slices.DeleteFunc(slices.Clone(others), func(n *node) bool { return slices.Contains(own, n) && !n.current })
	}
	s.rest = slices.DeleteFunc(slices.Clone(others), func(n *node) bool { return slices.Contains(s.best, n) })
	return s
}

// inTurn lists the nodes to ask for a stretch. Those that have failed come last, so that one that is down is waited for only once.
func (s logSources) inTurn(stretch uint64) []*node {
	first := stretch % uint64(max(len(s.best), 1))
	var working, failed []*node
	for _, n := range slices.Concat(s.best[first:], s.best[:first], s.rest) {
		if n.failed.Load() {
			failed = append(failed, n)
		} else {
			working = append(working, n)
		}
	}
	return append(working, failed...)
}

func (s logSources) read(ctx context.Context, from, to uint64) ([]record.Entry, error) {
	entries := make([]record.Entry, 0, to-from)
	var failures []error
	for _, n := range s.inTurn(from / stretchLength) {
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
			return entries, nil
		}
		n.failed.Store(true)
	}
	return entries, errors.Join(failures...)
}

// sizeInRecord is the largest size of the log that anything in the record speaks of.
func (w *Workload) sizeInRecord() (wanted uint64) {
	for _, n := range w.nodes {
		wanted = max(wanted, n.size.Load())
		for _, handover := range w.rec.Handovers[n.name] {
			wanted = max(wanted, handover.Certificate.Size)
		}
	}
	for certificate := range w.rec.Certificates {
		wanted = max(wanted, certificate.Size)
	}
	return wanted
}

// findEnd gives a size of the log that is at least the wanted one or, if no node has so
// much, the largest there is: the checks then say what was lost.
func (w *Workload) findEnd(ctx context.Context, sources []*node, wanted uint64) (end uint64, err error) {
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
	if end > 0 && ctx.Err() == nil {
		return end, nil
	}
	return 0, fmt.Errorf("no node says how long the log is: %w", cmp.Or(ctx.Err(), err))
}
