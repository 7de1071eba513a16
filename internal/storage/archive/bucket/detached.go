package bucket

import (
	"context"
	"fmt"
	"sync"
	"time"
)

const (
	// maxSilence is how long a folder may leave every call without an answer before it counts as hung.
	maxSilence = 15 * time.Second
	// maxCalls bounds the threads that a hung folder can keep. Further calls wait for a place.
	maxCalls = 64
)

var errHung = fmt.Errorf("the archive's folder has not answered for %v", maxSilence)

// detached runs each call on a goroutine of its own, since no context ends a system call, and a network folder whose
// server is gone blocks them all. The caller leaves when its context ends or the folder has fallen silent.
// A call that it has left finds its context ended, and so gives no object a name.
type detached struct {
	inner  Bucket
	places chan struct{}

	mu      sync.Mutex
	running int
	heard   time.Time // when a call last made progress, or began with none running
	probed  time.Time // when one was last let through to a silent folder
}

func newDetached(inner Bucket) *detached {
	return &detached{inner: inner, places: make(chan struct{}, maxCalls)}
}

// enter admits a call. While the folder is silent it admits one now and then, since only one file may be stuck.
func (d *detached) enter() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	switch now := time.Now(); {
	case d.running == 0:
		d.heard = now
	case now.Sub(d.heard) < maxSilence:
	case now.Sub(d.probed) < maxSilence:
		return errHung
	default:
		d.probed = now
	}
	d.running++
	return nil
}

func (d *detached) leave() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.running--
}

// hear notes progress.
func (d *detached) hear() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.heard = time.Now()
}

func (d *detached) silence() time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.heard)
}

type progressKey struct{}

// noteProgress says that a long call is getting on.
func noteProgress(ctx context.Context) {
	if d, ok := ctx.Value(progressKey{}).(*detached); ok {
		d.hear()
	}
}

func detach[T any](ctx context.Context, d *detached, call func(context.Context) (T, error)) (none T, _ error) {
	if err := ctx.Err(); err != nil {
		return none, err
	}
	if err := d.enter(); err != nil {
		return none, err
	}
	ctx, abandon := context.WithCancel(context.WithValue(ctx, progressKey{}, d))
	defer abandon()
	var value T
	done := make(chan error, 1)
	look, place := time.NewTicker(time.Second), d.places
	defer look.Stop()
	defer func() {
		if place != nil { // It never ran.
			d.leave()
		}
	}()
	for {
		select {
		case place <- struct{}{}:
			place = nil
			go func() {
				var err error
				value, err = call(ctx)
				<-d.places
				d.hear()
				d.leave()
				done <- err
			}()
		case err := <-done:
			return value, err
		case <-ctx.Done():
			return none, context.Cause(ctx)
		case <-look.C:
			if d.silence() >= maxSilence {
				return none, errHung
			}
		}
	}
}

func (d *detached) Put(ctx context.Context, name string, data []byte) error {
	_, err := detach(ctx, d, func(ctx context.Context) (any, error) { return nil, d.inner.Put(ctx, name, data) })
	return err
}

func (d *detached) Create(ctx context.Context, name string, data []byte) error {
	_, err := detach(ctx, d, func(ctx context.Context) (any, error) { return nil, d.inner.Create(ctx, name, data) })
	return err
}

func (d *detached) Holds(ctx context.Context, name string, data []byte) (bool, error) {
	return detach(ctx, d, func(ctx context.Context) (bool, error) { return d.inner.Holds(ctx, name, data) })
}

func (d *detached) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	return detach(ctx, d, func(ctx context.Context) ([]byte, error) { return d.inner.Get(ctx, name, offset, length) })
}

func (d *detached) List(ctx context.Context, folder string) ([]string, error) {
	return detach(ctx, d, func(ctx context.Context) ([]string, error) { return d.inner.List(ctx, folder) })
}

func (d *detached) Remote() bool { return d.inner.Remote() }
