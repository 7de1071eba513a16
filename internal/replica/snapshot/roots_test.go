package snapshot

import (
	"net"
	"sync"
	"testing"

	"tally/internal/storage/roots"
)

// anyRoots has every subtree, and fails the test on a question that is out of range.
type anyRoots struct {
	Source
	t *testing.T
}

func (a anyRoots) Roots(first roots.Subtree, count int) ([]roots.Node, error) {
	if last := first.After(count - 1); count < 1 || count > roots.MaxRun || last.End()<<roots.PackLevel <= first.First()<<roots.PackLevel {
		a.t.Errorf("it was asked for %d subtrees of height %d from number %d", count, first.Height, first.N)
	}
	return roots.Each(first, count, func(s roots.Subtree) (roots.Node, error) { return roots.Node{IDs: roots.Span{Oldest: int64(s.N)}}, nil })
}

func FuzzAskForRoots(f *testing.F) {
	f.Add(uint8(8), uint64(3), uint16(roots.MaxRun))
	f.Add(uint8(0), uint64(0), uint16(0))
	f.Add(uint8(0), uint64(0), uint16(roots.MaxRun+1))
	f.Add(uint8(60), uint64(1), uint16(1))
	f.Add(uint8(0), ^uint64(0), uint16(2))
	f.Fuzz(func(t *testing.T, height uint8, n uint64, count uint16) {
		asker, answerer := net.Pipe()
		var serving sync.WaitGroup
		defer serving.Wait()
		serving.Go(func() { _ = NewServer(anyRoots{t: t}, 1, 1<<30).Serve(answerer) }) // The asker gets its error too.
		run, err := FetchRoots(t.Context(), asker, roots.Subtree{Height: int(height), N: n}, int(count))
		modest := height < 20 && n < 1<<20 && count >= 1 && count <= roots.MaxRun
		if modest && err != nil || err == nil && (len(run) != int(count) || run[count-1].IDs.Oldest != int64(n)+int64(count)-1) {
			t.Fatalf("got %d subtrees, %v", len(run), err)
		}
	})
}
