package store

import (
	"sync"
	"testing"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
)

// Its caller keeps queries out meanwhile, and a voter's journal can take the room between the two calls.
func TestABlockThatWasReadyWaitsForNoDisk(t *testing.T) {
	h, fsys := newHistory(10, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	healed := make(chan struct{})
	heal := sync.OnceFunc(func() { close(healed) })
	defer heal()
	fsys.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpWrite {
			<-healed
		}
		return nil
	})
	testkit.Must(t, s.Ready())
	for range 64 {
		s.Stage(make([]byte, 1<<20))
	}
	added := make(chan error, 1)
	first := h.verified[0]
	go func() { added <- s.AppendApplying(first, nil, func() [][]byte { return resultsOf(first.Block()) }) }()
	select {
	case err := <-added:
		testkit.Must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("it waits for the disk")
	}
}
