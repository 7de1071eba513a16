package disk

import (
	"context"
	"path/filepath"
	"time"

	"tally/internal/base/wait"
)

// MinPiece is the least of a bulk write that goes to the disk at a time.
const MinPiece = 256 << 10

const (
	// Pieces grow while they take under quickPiece longer than the smallest usually do, and shrink above slowPiece.
	// A disk with bandwidth to spare is then not held back by the time that each request and each turn costs.
	maxPiece   = 2 << 20
	quickPiece = 750 * time.Microsecond
	slowPiece  = 1500 * time.Microsecond
	// BriefRest suits work that somebody waits for. Rests alone never take it below 30 MiB/s.
	BriefRest = 8 * time.Millisecond
	// maxTurnWait is when a turn's holder is taken to be frozen.
	maxTurnWait = 5 * time.Second
)

// Pacer takes bulk writes from the page cache to the disk so that a voter's syncs need not queue behind them.
//
// A disk serves its queue in order, and a sync passes through it two to four times. So the pacers of all processes
// on a disk take turns, and however many there are, one piece is in the queue. While pieces take longer than they
// usually do, a pacer also rests between them. It promises nothing about durability, and is for one goroutine.
type Pacer struct {
	fs    FS
	gauge Gauge
	piece int64
	due   time.Time     // the end of the present rest
	late  chan struct{} // closed once the last turn that was given up on has come and gone
}

// NewPacer returns a pacer that rests for at most maxRest after a piece.
func NewPacer(fsys FS, maxRest time.Duration) *Pacer {
	return &Pacer{fs: fsys, gauge: Gauge{MaxRest: maxRest}, piece: MinPiece}
}

// Piece is how many bytes the next turn can take.
func (p *Pacer) Piece() int64 { return p.piece }

// SkipRest has the next piece wait only for its turn.
func (p *Pacer) SkipRest() { p.due = time.Time{} }

// WriteOut returns once the disk has been given a range of a file, or ctx has ended.
func (p *Pacer) WriteOut(ctx context.Context, name string, offset, length int64) {
	// The file is opened anew, so that a write error that the wait meets is still reported to the writer's sync.
	f, err := Open(p.fs, name)
	if err != nil {
		return
	}
	defer func() { _ = f.Close() }()
	// A timer fires up to a millisecond late, so shorter rests are left out.
	for end := offset + length; offset < end && wait.Sleep(ctx, time.Until(p.due).Truncate(time.Millisecond)); {
		p.inTurn(ctx, filepath.Dir(name), func() {
			began, n := time.Now(), min(p.piece, end-offset)
			f.WriteOut(offset, n)
			p.note(n, time.Since(began))
			offset += n
		})
	}
}

// note sets the size of the next piece and the rest before it. Only the smallest pieces lead to rests.
func (p *Pacer) note(n int64, took time.Duration) {
	if n <= MinPiece {
		p.due = time.Now().Add(p.gauge.Note(took))
	}
	switch extra := took - p.gauge.usual; {
	case extra > slowPiece:
		p.piece = max(p.piece/2/MinPiece, 1) * MinPiece
	case extra < quickPiece && n == p.piece && p.gauge.rest < time.Millisecond:
		p.piece = min(p.piece+MinPiece, maxPiece)
	}
}

// inTurn calls write in a turn, unless ctx ends first. While no turn can be had, it does without.
func (p *Pacer) inTurn(ctx context.Context, dir string, write func()) {
	if p.late != nil {
		select {
		case <-p.late:
			p.late = nil
		default:
			write()
			return
		}
	}
	granted, finished, over := make(chan struct{}), make(chan struct{}), make(chan struct{})
	defer close(finished)
	go func() { // The wait for a turn cannot be interrupted.
		defer close(over)
		turn, err := p.fs.AwaitTurn(dir)
		close(granted)
		if <-finished; err == nil {
			_ = turn.Close()
		}
	}()
	timer := time.NewTimer(maxTurnWait)
	defer timer.Stop()
	select {
	case <-granted:
	case <-timer.C:
		p.late = over
	case <-ctx.Done():
		return
	}
	write()
}
