package peer

import (
	"context"
	"sync"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/load"
	"tally/internal/testing/lab/record"
)

const (
	// maxBatch is under every peer's default limit on a write.
	maxBatch = 512 << 10
	// maxWaiting bounds the bytes that a region has in flight; past it, commands are refused.
	maxWaiting = 256 << 20
	// With this much time's worth of batches in flight, only full ones are sent. A peer that is
	// behind then gets few large writes, which it clears far sooner than many small ones.
	window = 100 * time.Millisecond
	// A node that has not answered after suspectAfter gets no new batches, and after
	// resendAfter the batch is sent again. Clients go back to the best node after stayAway.
	suspectAfter = 200 * time.Millisecond
	resendAfter  = 3 * time.Second
	retryPause   = 50 * time.Millisecond
	stayAway     = 2 * time.Second
)

// batcher is one region's clients: it gathers their commands, and finds a node that takes them.
type batcher struct {
	ctx    context.Context
	system System
	region int
	every  time.Duration

	mu       sync.Mutex
	data     []byte
	done     []func(record.Answer)
	waiting  int
	inFlight int
	node     int
	moved    time.Time
}

func newBatchers(ctx context.Context, system System, every time.Duration) (all [regions]*batcher) {
	for region := range all {
		b := &batcher{ctx: ctx, system: system, region: region, every: every}
		all[region] = b
		go func() {
			for tick := time.Tick(every); ctx.Err() == nil; <-tick {
				b.mu.Lock()
				if time.Duration(b.inFlight)*every < window {
					b.flush()
				}
				b.mu.Unlock()
			}
		}()
	}
	return all
}

func (b *batcher) add(offer load.Offer, done func(record.Answer)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.waiting > maxWaiting {
		done(record.Answer{})
		return
	}
	b.data = appendOffer(b.data, offer)
	if b.done = append(b.done, done); len(b.data) >= maxBatch {
		b.flush()
	}
}

// flush needs the lock.
func (b *batcher) flush() {
	if len(b.done) == 0 {
		return
	}
	data, done := b.data, b.done
	b.data, b.done, b.waiting = make([]byte, 0, len(data)*3/2), nil, b.waiting+len(data)
	b.inFlight++
	go func() {
		saved := b.deliver(data)
		for _, each := range done {
			each(record.Answer{Saved: saved})
		}
		b.mu.Lock()
		b.waiting -= len(data)
		b.inFlight--
		b.mu.Unlock()
	}()
}

// deliver tries until the batch is saved or the run ends. An attempt that is overtaken by
// another still counts if it succeeds, or a slow peer would look like a dead one.
func (b *batcher) deliver(data []byte) bool {
	ctx, cancel := context.WithCancel(b.ctx)
	defer cancel()
	for ctx.Err() == nil {
		failed := make(chan struct{})
		go func() {
			if b.attempt(ctx, data) {
				cancel()
			} else if wait.Sleep(ctx, retryPause) {
				close(failed)
			}
		}()
		select {
		case <-ctx.Done():
		case <-failed:
		case <-time.After(resendAfter):
		}
	}
	return b.ctx.Err() == nil
}

func (b *batcher) attempt(ctx context.Context, data []byte) bool {
	node := b.choose()
	suspicion := time.AfterFunc(suspectAfter, func() { b.leave(node) })
	err := b.system.send(ctx, b.region, node, data)
	if suspicion.Stop() && err != nil && ctx.Err() == nil {
		b.leave(node)
	}
	return err == nil
}

func (b *batcher) choose() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	if time.Since(b.moved) > stayAway {
		b.node = b.system.prefers(b.region, b.node)
	}
	return b.node
}

// leave moves on from a node. The many batches that fail together move it once.
func (b *batcher) leave(node int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.node == node && time.Since(b.moved) > retryPause {
		b.node, b.moved = (node+1)%regions, time.Now()
	}
}
