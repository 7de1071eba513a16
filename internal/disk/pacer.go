package disk

import (
	"context"
	"path/filepath"
	"time"

	"tally/internal/wait"
)

// Piece is how much of a bulk write is on its way to the disk at a time.
const Piece = 256 << 10

const (
	// BriefRest suits work that somebody waits for. Rests alone never take it below 30 MiB/s.
	BriefRest = 8 * time.Millisecond
	// maxTurnWait is when a turn's holder is taken to be frozen.
	maxTurnWait = 5 * time.Second
)

// Pacer takes bulk writes from the page cache to the disk so that a voter's syncs need not queue behind them.
//
// A disk serves its queue in order, and a sync passes through it two to four times. So the pacers of all processes
// on a disk take turns, and however many there are, one piece is in the queue. While pieces take longer than they
// usually do, a pacer also rests between them. It promises nothing about durability, and is safe for concurrent use.
type Pacer struct {
	fs    FS
	using chan struct{} // holds a token while the fields below are in use
	gauge Gauge
	due   time.Time     // the end of the present rest
	late  chan struct{} // closed once the last turn that was given up on has come and gone
}

// NewPacer returns a pacer that rests for at most maxRest after a piece.
func NewPacer(fsys FS, maxRest time.Duration) *Pacer {
	return &Pacer{fs: fsys, using: make(chan struct{}, 1), gauge: Gauge{MaxRest: maxRest}}
}

// WriteOut returns once the disk has been given a range of a file, or ctx has ended.
func (p *Pacer) WriteOut(ctx context.Context, name string, offset, length int64) {
	select {
	case p.using <- struct{}{}:
		defer func() { <-p.using }()
	case <-ctx.Done():
		return
	}
	// The file is opened anew, so that a write error that the wait meets is still reported to the writer's sync.
	f, err := Open(p.fs, name)
	if err != nil {
		return
	}
	defer func() { _ = f.Close() }()
	// A timer fires up to a millisecond late, so shorter rests are left out.
	for end := offset + length; offset < end && wait.Sleep(ctx, time.Until(p.due).Truncate(time.Millisecond)); offset += Piece {
		p.inTurn(ctx, filepath.Dir(name), func() {
			began := time.Now()
			f.WriteOut(offset, min(Piece, end-offset))
			p.due = time.Now().Add(p.gauge.Note(time.Since(began)))
		})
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
