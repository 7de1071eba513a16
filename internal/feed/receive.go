package feed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"tally/internal/feed/local"
	"tally/internal/hashing"
	"tally/verify"
)

const (
	// An answer is read ahead by this much while earlier blocks are applied.
	inboxBytes  = 16 << 20
	inboxBlocks = 128
	// maxArrival is the largest slot behind a block's worth of smaller ones.
	maxArrival = verify.MaxBlock + 4*blockBytes
	// maxPieces refuses a block cut into crumbs, which would cost more memory than its bytes.
	maxPieces = 2 * maxArrival / pieceBytes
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
	checked verify.Block // with no runs; set by placing
	end     *end
}

type piece struct {
	run verify.Run
	err error
}

func (a *arrival) add(raw []byte) error {
	a.bytes += len(raw)
	if a.bytes > maxArrival || len(a.pieces) > maxPieces {
		return forged(fmt.Errorf("a block of over %d bytes or %d pieces", maxArrival, maxPieces))
	}
	p := new(piece)
	a.pieces = append(a.pieces, p)
	hash := func() { p.run, p.err = hashing.ParseRun(raw) }
	if a.bytes <= inlineBytes {
		hash()
	} else {
		a.hashing.Go(hash)
	}
	return nil
}

// place hashes a block's part of the tree, so that the goroutine that applies blocks need not.
func (a *arrival) place() {
	pieces, index := a.pieces, a.First
	a.placing.Go(func() {
		a.hashing.Wait()
		for _, p := range pieces {
			p.run = hashing.At(p.run, index)
			index += uint64(p.run.Len())
		}
	})
}

// checkAhead does the same for its signatures.
func (a *arrival) checkAhead(log local.Log) {
	a.placing.Go(func() { a.checked = verify.Block{Certificate: a.Certificate}.CheckedAhead(log.Head().Trust.History()) })
}

// block waits for the hashes. A thin entry hashes like a full one, so only here can it be refused.
func (a *arrival) block(thin bool, lost verify.Lost) (verify.Block, error) {
	if a.end != nil {
		return verify.Block{}, *a.end
	}
	a.hashing.Wait()
	a.placing.Wait()
	b := a.checked
	b.First, b.Certificate, b.Order = a.First, a.Certificate, a.Order
	for _, p := range a.pieces {
		if p.err != nil {
			return verify.Block{}, forged(p.err)
		}
		b.Runs = append(b.Runs, p.run)
	}
	if !thin && lost.Stripped(b.First, b.Runs...) {
		return verify.Block{}, forged(errors.New("attachments were left out"))
	}
	return b, nil
}

func (n *Node) lost() verify.Lost { return n.cfg.Log.Head().Trust.History().Genesis().Lost() }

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

// inbox carries the blocks of one answer from the goroutine that reads a connection to the one that applies them.
type inbox struct {
	ctx      context.Context // the connection's
	arrivals chan *arrival
	room     *semaphore.Weighted
	full     atomic.Bool // a block waits for room
	held     *arrival    // taken out, and not merged
	err      error       // why arrivals was closed
}

func newInbox(ctx context.Context) *inbox {
	return &inbox{ctx: ctx, arrivals: make(chan *arrival, inboxBlocks), room: semaphore.NewWeighted(inboxBytes)}
}

// weight is the room that a block takes. No more than inboxBlocks fit.
func (a *arrival) weight() int64 { return int64(min(max(a.bytes, inboxBytes/inboxBlocks), inboxBytes)) }

// put waits for room, and drops the block if it is no longer wanted.
func (in *inbox) put(wanted context.Context, a *arrival) {
	if wanted.Err() != nil {
		return
	}
	if !in.room.TryAcquire(a.weight()) {
		in.full.Store(true)
		defer in.full.Store(false)
		if in.room.Acquire(wanted, a.weight()) != nil {
			return
		}
	}
	in.arrivals <- a
}

// close follows the last put. Even after a whole answer, to take more is an error.
func (in *inbox) close(err error) {
	in.err = cmp.Or(err, io.EOF)
	close(in.arrivals)
}

func (in *inbox) waiting() bool { return in.held != nil || len(in.arrivals) > 0 }

func readArrival(c *conn) (*arrival, error) {
	a := new(arrival)
	for {
		m, err := c.read()
		switch m := m.(type) {
		case nil:
		case entries:
			err = a.add(m)
		case seal:
			a.seal = m
			return a, nil
		case end:
			a.Serial, a.end = m.Serial, &m
			return a, nil
		default:
			err = unexpected(m)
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
		in.room.Release(a.weight())
		return a, nil
	case <-timeout:
		return nil, errSlow
	case <-in.ctx.Done():
		return nil, in.ctx.Err()
	}
}

// takeMerged is take, and also merges the blocks that are already waiting, up to a size. So a node
// that is short of CPU checks fewer signatures.
func (in *inbox) takeMerged(timeout <-chan time.Time, most int) (*arrival, error) {
	a, err := in.take(timeout)
	if err != nil {
		return nil, err
	}
	for a.bytes < most && len(in.arrivals) > 0 {
		b, err := in.take(nil) // one is waiting
		if err != nil {
			return nil, err
		}
		if b.First != a.Certificate.Size || b.bytes > most ||
			!local.Mergeable(a.Certificate, b.Certificate) || a.closesEpoch() {
			in.held = b
			break
		}
		b.First, b.pieces, b.bytes = a.First, append(a.pieces, b.pieces...), a.bytes+b.bytes
		a = b
	}
	return a, nil
}

// judged turns the result of accepting a block into what it says about the source.
func judged(err error) error {
	if err == nil || errors.Is(err, verify.ErrStale) {
		return nil
	}
	if local.IsRefusal(err) {
		return forged(err)
	}
	return fmt.Errorf("%w: %w", errLocal, err)
}

// errLocal marks a failure of this node's own, for which no source is blamed.
var errLocal = errors.New("this node cannot take blocks")
