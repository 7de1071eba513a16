package feed

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"tally/internal/feed/local"
	"tally/verify"
)

const (
	// A connection is read ahead by this much while earlier blocks are applied.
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
func (a *arrival) block(thin bool, lost verify.Lost) (verify.Block, error) {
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

// inbox carries blocks from the goroutine that reads a connection to the one that applies them.
type inbox struct {
	arrivals chan *arrival
	room     *semaphore.Weighted
	held     *arrival // taken out, and not merged
	err      error    // why arrivals was closed
}

func newInbox() *inbox {
	return &inbox{arrivals: make(chan *arrival, inboxBlocks), room: semaphore.NewWeighted(inboxBytes)}
}

// fill reads c until it fails.
func (in *inbox) fill(ctx context.Context, c *conn) {
	defer close(in.arrivals)
	for in.err == nil {
		var a *arrival
		a, in.err = readArrival(c)
		if in.err != nil {
			return
		}
		in.err = in.room.Acquire(ctx, int64(min(a.bytes, inboxBytes)))
		if in.err != nil {
			return
		}
		select {
		case in.arrivals <- a:
		case <-ctx.Done():
			in.err = ctx.Err()
		}
	}
}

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
			a.place()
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
	for a.end == nil && a.bytes < pieceBytes && len(in.arrivals) > 0 {
		b, _ := in.take(nil) // one is waiting
		if b.end != nil || b.Serial != a.Serial || b.First != a.Certificate.Size || !local.Mergeable(a.Certificate, b.Certificate) || a.closesEpoch() {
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
