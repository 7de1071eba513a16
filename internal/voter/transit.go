package voter

import (
	"io"
	"sync/atomic"
	"time"
)

const (
	// longFrame is more than a batch of small commands holds, so that the time that a fault takes to find never depends on those.
	longFrame = 64 << 10
	// A frame comes in steadily if no wait for its bytes is over this part of the whole. One long wait is a loss or a pause.
	steadyWaits = 3
)

// frameTimer reads a peer's connection, and times the long frames as they come in. See [consensus.Core.Arriving].
type frameTimer struct {
	io.Reader
	longest *atomic.Int64 // of all connections, since the core was last told

	long        bool // of the frame in hand
	began, last time.Time
	longestWait time.Duration
}

// begin is told the size of each frame, once its header has come.
func (f *frameTimer) begin(size int) {
	if f.long = size >= longFrame; f.long {
		f.began = time.Now()
		f.last, f.longestWait = f.began, 0
	}
}

func (f *frameTimer) Read(p []byte) (int, error) {
	n, err := f.Reader.Read(p)
	if !f.long || n == 0 {
		return n, err
	}
	now := time.Now()
	took := now.Sub(f.began)
	f.last, f.longestWait = now, max(f.longestWait, now.Sub(f.last))
	if took >= steadyWaits*f.longestWait && int64(took) > f.longest.Load() {
		f.longest.Store(int64(took))
	}
	return n, err
}
