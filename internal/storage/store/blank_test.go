package store

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/testing/kit"
)

func blankNext(s *Store) error {
	end := s.log.progress().end
	return s.log.blank(end-end%s.log.length+s.log.length, zeros[:s.log.unit])
}

func TestACrashAmongZerosLosesNothingAndAlarmsNobody(t *testing.T) {
	h, fsys, random := newHistory(400, 40), disk.NewMem(), rand.New(rand.NewPCG(3, 4))
	s := open(t, h.options(fsys))
	var p promised
	for n, v := range h.verified {
		testkit.Must(t, blankNext(s))
		testkit.Must(t, h.add(s, n))
		testkit.Must(t, s.log.flush())
		for _, left := range []*disk.Mem{fsys.Clone(), fsys.Crash(random)} {
			h.fill(t, h.checkRecovery(t, left, p))
		}
		testkit.Must(t, s.Sync())
		p.tail = v.Block().Certificate.Tail
	}
	files, err := listSegments(fsys, s.log.dir)
	if _, end := bounds(files); err != nil || end <= s.log.progress().end {
		t.Fatalf("the files end at %d, so no zeros follow the log: %v", end, err)
	}
}

func TestZerosNeverLandOnTheLog(t *testing.T) {
	h, fsys := newHistory(1000, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	ctx, stop := context.WithCancel(t.Context())
	var blanking sync.WaitGroup
	blanking.Go(func() {
		for ctx.Err() == nil {
			if err := blankNext(s); err != nil {
				t.Error(err)
				return
			}
		}
	})
	for n := range h.verified {
		testkit.Must(t, h.add(s, n))
		testkit.Must(t, s.Sync())
	}
	stop()
	blanking.Wait()
	testkit.Must(t, s.log.blank(0, zeros[:s.log.unit])) // as if the stream had overtaken its caller
	h.checkRecovery(t, fsys.Clone(), promised{tail: h.Tail})
}
