package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tally/internal/base/wire"
	"tally/verify"
)

const (
	// A connection is read ahead by this much while earlier blocks are applied.
	inboxBytes  = 16 << 20
	inboxBlocks = 128
	// maxChunk is the largest slot behind a chunk's worth of smaller ones.
	maxChunk = verify.MaxBlock + 4*chunkBytes
	// maxPieces refuses a block cut into crumbs, which would cost more memory than its bytes.
	maxPieces = 2 * maxChunk / pieceBytes
	// inlineBytes of a block are hashed on the spot, while they are in the cache. That is all of a block
	// for a node that keeps up, which then wakes no other thread for it.
	inlineBytes = 3 * pieceBytes / 2
)

// arrival is a block that has been received, and may still be being hashed, or the end of a request.
type arrival struct {
	seal
	pieces  []*piece
	bytes   int
	hashing sync.WaitGroup
	placing sync.WaitGroup
	end     *end
}

type piece struct {
	run verify.Run
	err error
}

func (a *arrival) add(raw []byte) error {
	if a.bytes += len(raw); a.bytes > maxChunk || len(a.pieces) > maxPieces {
		return forged(fmt.Errorf("a block of over %d bytes or %d pieces", maxChunk, maxPieces))
	}
	p := new(piece)
	a.pieces = append(a.pieces, p)
	hash := func() { p.run, p.err = verify.ParseRun(raw) }
	if a.bytes <= inlineBytes {
		hash()
	} else {
		a.hashing.Go(hash)
	}
	return nil
}

// place hashes a large block's part of the tree, so that the goroutine that applies blocks need not.
func (a *arrival) place() {
	if a.bytes <= 2*pieceBytes {
		return
	}
	pieces, index := a.pieces, a.First
	a.placing.Go(func() {
		a.hashing.Wait()
		for _, p := range pieces {
			p.run = p.run.At(index)
			index += uint64(p.run.Len())
		}
	})
}

// block waits for the hashes. A thin entry hashes like a full one, so only here can it be refused.
func (a *arrival) block(thin bool) (verify.Block, error) {
	if a.end != nil {
		return verify.Block{}, *a.end
	}
	a.hashing.Wait()
	a.placing.Wait()
	b := verify.Block{First: a.First, Certificate: a.Certificate, Order: a.Order}
	for _, p := range a.pieces {
		if p.err != nil {
			return verify.Block{}, forged(p.err)
		}
		if !thin && p.run.Thin() {
			return verify.Block{}, forged(errors.New("attachments were left out"))
		}
		b.Runs = append(b.Runs, p.run)
	}
	return b, nil
}

// closesEpoch waits for the hashes, and reports whether the block ends with a membership entry.
func (a *arrival) closesEpoch() bool {
	a.hashing.Wait()
	a.placing.Wait()
	if len(a.pieces) == 0 {
		return false
	}
	run := a.pieces[len(a.pieces)-1].run
	return run.Len() > 0 && run.Kind(run.Len()-1) == verify.KindMembership
}

// inbox carries blocks from the goroutine that reads a connection to the one that applies them.
type inbox struct {
	arrivals chan *arrival
	room     *semaphore.Weighted
	held     *arrival // taken out, and not merged
	err      error    // why arrivals was closed
	// preview, unless nil, sees each arrival first, on the goroutine that reads.
	preview func(*arrival)
}

func newInbox() *inbox {
	return &inbox{arrivals: make(chan *arrival, inboxBlocks), room: semaphore.NewWeighted(inboxBytes)}
}

// fill reads c until it fails. It hands messages that are not part of a block to other.
func (in *inbox) fill(ctx context.Context, c *conn, other func(any) error) {
	defer close(in.arrivals)
	for in.err == nil {
		var a *arrival
		if a, in.err = readArrival(c, other); in.err != nil {
			return
		}
		if in.preview != nil {
			in.preview(a)
		}
		if in.err = in.room.Acquire(ctx, int64(min(a.bytes, inboxBytes))); in.err != nil {
			return
		}
		select {
		case in.arrivals <- a:
		case <-ctx.Done():
			in.err = ctx.Err()
		}
	}
}

func readArrival(c *conn, other func(any) error) (*arrival, error) {
	a := new(arrival)
	for {
		m, err := c.read()
		switch m := m.(type) {
		case nil:
		case entries:
			err = a.add(m)
		case seal:
			a.seal = m
			a.place()
			return a, nil
		case end:
			a.Serial, a.end = m.Serial, &m
			return a, nil
		default:
			err = other(m)
		}
		if err != nil {
			return nil, err
		}
	}
}

func unexpected(m any) error { return forged(fmt.Errorf("an unexpected %T", m)) }

var errSlow = errors.New("the source is too slow")

// take waits for the next arrival, until timeout fires. A nil timeout never does.
func (in *inbox) take(timeout <-chan time.Time) (*arrival, error) {
	if a := in.held; a != nil {
		in.held = nil
		return a, nil
	}
	select {
	case a, open := <-in.arrivals:
		if !open {
			return nil, in.err
		}
		in.room.Release(int64(min(a.bytes, inboxBytes)))
		return a, nil
	case <-timeout:
		return nil, errSlow
	}
}

// takeMerged is take, and also merges the small blocks that are already waiting. So a node
// that is short of CPU checks fewer signatures.
func (in *inbox) takeMerged() (*arrival, error) {
	a, err := in.take(nil)
	if err != nil {
		return nil, err
	}
	return in.mergeWaiting(a, pieceBytes), nil
}

func (in *inbox) mergeWaiting(a *arrival, bytes int) *arrival {
	for a.end == nil && a.bytes < bytes && len(in.arrivals) > 0 {
		b, _ := in.take(nil) // one is waiting
		if b.end != nil || b.Serial != a.Serial || b.First != a.Certificate.Size || !mergeable(a.Certificate, b.Certificate) || a.closesEpoch() {
			in.held = b
			break
		}
		b.First, b.pieces, b.bytes = a.First, append(a.pieces, b.pieces...), a.bytes+b.bytes
		a = b
	}
	return a
}

// judged turns the result of accepting a block into what it says about the source.
func judged(err error) error {
	if err == nil || errors.Is(err, verify.ErrStale) {
		return nil
	}
	for _, refusal := range []error{
		verify.ErrCluster, verify.ErrSignature, verify.ErrUnknownEpoch, verify.ErrOldEpoch,
		verify.ErrMembership, verify.ErrProof, verify.ErrGap, wire.ErrMalformed,
	} {
		if errors.Is(err, refusal) {
			return forged(err)
		}
	}
	return fmt.Errorf("%w: %w", errLocal, err)
}

// errLocal marks a failure of this node's own, for which no source is blamed.
var errLocal = errors.New("this node cannot take blocks")

// workMeter tells whether a node spends nearly all its time applying blocks.
type workMeter struct {
	mu       sync.Mutex
	workers  int
	total    time.Duration
	markedAt time.Time
	askedAt  time.Time
}

func (w *workMeter) during(work func() error) error {
	w.mark(1)
	defer w.mark(-1)
	return work()
}

func (w *workMeter) mark(change int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	if w.workers > 0 {
		w.total += now.Sub(w.markedAt)
	}
	w.workers, w.markedAt = w.workers+change, now
}

// busy judges the time since it was last called.
func (w *workMeter) busy() bool {
	w.mark(0)
	w.mu.Lock()
	defer w.mu.Unlock()
	busy := w.total > w.markedAt.Sub(w.askedAt)/5*4
	w.total, w.askedAt = 0, w.markedAt
	return busy
}
