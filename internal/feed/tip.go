package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/verify"
)

const (
	tipBytes  = 16 << 20
	tipChunks = 128
	// liveBytes is the size of a chunk at the tip. Each hop waits for a whole chunk, so they stay this
	// small even when a stall has queued many: merged, they would delay every hop below it further.
	liveBytes = 128 << 10
	// A voter certifies every millisecond, and each certificate costs every learner two signature
	// checks. So it gathers liveBytes of entries under one, and under a light load waits the longer
	// the more learners that saves work for. Relays pass chunks on at once, so the wait is paid once.
	gatherStep    = 2 * time.Millisecond
	gatherForFew  = 10 * time.Millisecond
	gatherForEach = 500 * time.Microsecond
	maxGather     = 70 * time.Millisecond
	// A read waits for each barrier. For this long after one, only the number of learners justifies a wait.
	barrierHurry = 100 * time.Millisecond
)

// tip holds the newest chunks of the log, in memory for all the children.
type tip struct {
	log       Log
	wanted    chan struct{}             // wakes the pump for the first subscriber
	barrierAt atomic.Pointer[time.Time] // when this voter last logged one

	mu          sync.Mutex
	subscribers int
	chunks      []*tipChunk // contiguous
	bytes       int
	grown       chan struct{}
}

type tipChunk struct {
	Chunk
	size int
	thin func() [][]byte
}

func newTip(log Log) *tip {
	return &tip{log: log, wanted: make(chan struct{}, 1), grown: make(chan struct{})}
}

// subscribe keeps the tip filled until the function that it returns is called.
func (t *tip) subscribe() func() {
	t.mu.Lock()
	t.subscribers++
	t.mu.Unlock()
	if _, started := t.last(); !started {
		t.add(emptyChunk(t.log.Head()))
	}
	wait.Nudge(t.wanted)
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.subscribers--; t.subscribers == 0 {
			t.chunks, t.bytes = nil, 0
		}
	}
}

// emptyChunk starts the tip afresh at the head, and so sends children behind that to the store.
func emptyChunk(head Head) Chunk {
	return Chunk{First: head.Size, Certificate: head.Certificate, Order: head.Order}
}

func (t *tip) last() (tail verify.Tail, started bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.chunks) == 0 {
		return verify.Tail{}, false
	}
	return t.chunks[len(t.chunks)-1].Certificate.Tail, true
}

func (t *tip) unwanted() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.subscribers == 0
}

// pump fills a voter's tip from its store. A learner adds the blocks that it verifies instead.
func (t *tip) pump(ctx context.Context, learners func() int) {
	for entrySize := uint64(liveBytes); ctx.Err() == nil; {
		head := t.log.Head()
		last, started := t.last()
		if t.unwanted() {
			waitFor(ctx, t.wanted)
			continue
		} else if !newer(head.Certificate.Tail, last) {
			waitFor(ctx, head.Next)
			continue
		}
		chunk := emptyChunk(head)
		if started && last.Size < head.Size {
			if read, err := t.log.Read(last.Size, liveBytes*5/4); err == nil {
				chunk, entrySize = read, max(1, uint64(read.bytes())/max(1, read.Certificate.Size-read.First))
			}
		}
		if t.add(chunk); chunk.Certificate.Size >= head.Size {
			t.gather(ctx, chunk.Certificate.Size+liveBytes*3/4/entrySize, gatherForEach*time.Duration(learners()))
		}
	}
}

// gather waits until the log has reached a size, or for as long as is justified. forAll is the learners' part of that.
func (t *tip) gather(ctx context.Context, size uint64, forAll time.Duration) {
	began := time.Now()
	for {
		limit := min(maxGather, gatherForFew+forAll)
		if at := t.barrierAt.Load(); at != nil && time.Since(*at) < barrierHurry {
			limit = min(limit, forAll)
		}
		left := limit - time.Since(began)
		if left <= 0 || !wait.Sleep(ctx, min(left, gatherStep)) || t.log.Head().Size >= size {
			return
		}
	}
}

// add appends a verified chunk, if anyone wants it and it is news.
func (t *tip) add(c Chunk) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var last verify.Tail
	if len(t.chunks) > 0 {
		last = t.chunks[len(t.chunks)-1].Certificate.Tail
	}
	if t.subscribers == 0 || !newer(c.Certificate.Tail, last) {
		return
	}
	if last.Size != c.First {
		t.chunks, t.bytes = nil, 0
	}
	added := &tipChunk{c, c.bytes(), sync.OnceValue(func() [][]byte { return thinned(c.Entries) })}
	t.chunks, t.bytes = append(t.chunks, added), t.bytes+added.size
	for len(t.chunks) > tipChunks || t.bytes > tipBytes && len(t.chunks) > 1 {
		t.bytes -= t.chunks[0].size
		t.chunks = slices.Delete(t.chunks, 0, 1)
	}
	close(t.grown)
	t.grown = make(chan struct{})
}

// next returns what follows from for a child that was last sent a given tail: a chunk, which may
// start earlier, or a channel to wait on, or neither if the child is behind the tip.
func (t *tip) next(from uint64, sent verify.Tail, thin bool) (chunk Chunk, wait <-chan struct{}, found bool) {
	parts, wait := t.following(from, sent)
	if len(parts) == 0 {
		return Chunk{}, wait, false
	}
	last := parts[len(parts)-1]
	chunk = Chunk{First: parts[0].First, Certificate: last.Certificate, Order: last.Order}
	for _, part := range parts {
		if thin {
			chunk.Entries = append(chunk.Entries, part.thin()...)
		} else {
			chunk.Entries = append(chunk.Entries, part.Entries...)
		}
	}
	return chunk, nil, true
}

func (t *tip) following(from uint64, sent verify.Tail) ([]*tipChunk, <-chan struct{}) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.chunks) > 0 && from < t.chunks[0].First {
		return nil, nil
	}
	first := slices.IndexFunc(t.chunks, func(c *tipChunk) bool {
		return c.Certificate.Size > from || c.First == from && newer(c.Certificate.Tail, sent)
	})
	if first < 0 {
		return nil, t.grown
	}
	last, size := first, t.chunks[first].size
	for last+1 < len(t.chunks) && size < liveBytes/2 && mergeable(t.chunks[last].Certificate, t.chunks[last+1].Certificate) {
		last++
		size += t.chunks[last].size
	}
	return slices.Clone(t.chunks[first : last+1]), nil
}

// mergeable reports whether the later certificate can stand for the earlier one too.
func mergeable(earlier, later verify.Certificate) bool {
	return earlier.Cluster == later.Cluster && earlier.Epoch == later.Epoch
}
