// Package logqueue keeps logging from holding up work. Records wait in a bounded queue for the real
// handler. If that stalls they are dropped, and a line says how many once it moves again.
package logqueue

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"
)

const (
	capacity = 4096
	// patience is how long the last words of a process may take.
	patience = time.Second
)

// Queue feeds one logger.
type Queue struct {
	target  slog.Handler
	waiting chan func()
	dropped atomic.Uint64
	closing chan struct{}
	closed  chan struct{}
}

// Start returns a logger that never waits for target. Close the queue after the logger's last use.
func Start(target *slog.Logger) (*slog.Logger, *Queue) {
	q := &Queue{target: target.Handler(), waiting: make(chan func(), capacity), closing: make(chan struct{}), closed: make(chan struct{})}
	go q.run()
	return slog.New(handler{q.target, q}), q
}

func (q *Queue) run() {
	defer close(q.closed)
	var reported uint64
	for {
		select {
		case write := <-q.waiting:
			write()
		case <-q.closing:
			for range len(q.waiting) {
				write := <-q.waiting
				write()
			}
			return
		}
		if dropped := q.Dropped(); dropped > reported && len(q.waiting) == 0 {
			slog.New(q.target).Warn("log lines were dropped, because the log's reader stalled", "lines", dropped-reported)
			reported = dropped
		}
	}
}

// Dropped counts the records that found the queue full.
func (q *Queue) Dropped() uint64 { return q.dropped.Load() }

// Close writes what is waiting, unless that takes over a second.
func (q *Queue) Close() {
	close(q.closing)
	select {
	case <-q.closed:
	case <-time.After(patience):
	}
}

type handler struct {
	slog.Handler
	queue *Queue
}

func (h handler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attrs), h.queue}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.queue}
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	// The caller may change a slice or map as soon as this returns.
	frozen := slog.NewRecord(record.Time, record.Level, record.Message, record.PC)
	record.Attrs(func(attr slog.Attr) bool {
		if value := attr.Value.Resolve(); value.Kind() == slog.KindAny {
			attr.Value = slog.StringValue(fmt.Sprintf("%+v", value.Any()))
		}
		frozen.AddAttrs(attr)
		return true
	})
	select {
	case h.queue.waiting <- func() { _ = h.Handler.Handle(ctx, frozen) }: // there is nowhere to report a failure
	default:
		h.queue.dropped.Add(1)
	}
	return nil
}

// Impatient returns a writer that gives up on a write after a second, so that a process can always exit.
func Impatient(w io.Writer) io.Writer { return impatient{w} }

type impatient struct{ io.Writer }

func (w impatient) Write(p []byte) (int, error) {
	done, kept := make(chan error, 1), slices.Clone(p)
	go func() {
		_, err := w.Writer.Write(kept)
		done <- err
	}()
	select {
	case err := <-done:
		if err != nil {
			return 0, err
		}
		return len(p), nil
	case <-time.After(patience):
		return 0, os.ErrDeadlineExceeded
	}
}
