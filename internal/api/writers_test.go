package api

import (
	"testing"
	"testing/synctest"
	"time"
)

type flushFunc func()

func (f flushFunc) flush() { f() }

func TestClientsThatStopReadingHoldUpNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w writers
		release, served := make(chan struct{}), make(chan struct{}, 1000)
		defer close(release)
		for range 3 * maxWriters {
			w.add(flushFunc(func() { <-release }))
			time.Sleep(2 * writerStall)
		}
		for range cap(served) {
			w.add(flushFunc(func() { served <- struct{}{} }))
		}
		if synctest.Wait(); len(served) != cap(served) {
			t.Errorf("%d of %d streams were served", len(served), cap(served))
		}
	})
}
