package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestIdleBlocksGiveTheirRoomBack(t *testing.T) {
	t.Parallel()
	h, fsys, random := &history{Log: logtest.New("idle")}, disk.NewMem(), rand.New(rand.NewPCG(9, 9))
	for range 2 {
		h.Fill(200)
		for range 100 {
			h.Fill(0)
		}
	}
	h.catchUp()
	s := open(t, h.options(fsys))
	var p promised
	fsys.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync && random.IntN(8) == 0 {
			h.checkRecovery(t, fsys.Crash(random), p)
		}
		return nil
	})
	// The second block of entries is staged long before it is appended, as when a link was cut.
	var early Position
	for n, v := range h.verified {
		var at []Position
		if b := v.Block(); n == 60 {
			early = s.Stage(h.verified[101].Block().Runs[1].Bytes())
		} else if b.Len() > 0 {
			at, early = []Position{0, early}, 0
		}
		testkit.Must(t, s.Append(v, at, resultsOf(v.Block())))
		if vote := s.Stage(bytes.Repeat([]byte{'#'}, 10_000)); early == 0 {
			s.Release(vote)
		}
		testkit.Must(t, s.upkeep(true))
		p.tail = v.Block().Certificate.Tail
	}
	fsys.SetHook(nil)
	journal, held := journalOf(t, s), 0
	testkit.Must(t, s.Close())
	names, _ := files(t, fsys, logPath)
	for _, name := range names {
		held += bytes.Count(logtest.Must(disk.ReadFile(fsys, name)), []byte{'#'})
	}
	if held > 700_000 {
		t.Fatalf("%d bytes of 2,000,000 idle ones are still held", held)
	}

	for range 2 { // The second time, the whole stream is replayed across its gaps.
		s = h.checkRecovery(t, fsys, p)
		if h.checkFeed(t, s, 1); !slices.Equal(journalOf(t, s), journal) {
			t.Fatal("the journal has changed")
		}
		testkit.Must(t, errors.Join(s.Close(), s.removeCheckpoints()))
	}
}

func TestTheRoomBetweenRareCommandsIsGivenBack(t *testing.T) {
	t.Parallel()
	h, fsys := &history{Log: logtest.New("light")}, disk.NewMem()
	for range 40 {
		h.Fill(3)
		for range 20 {
			h.Fill(0)
		}
	}
	h.catchUp()
	s := open(t, h.options(fsys))
	var early Position
	for n, v := range h.verified {
		var at []Position
		if n%42 == 15 { // Every other command waits in the journal for a while.
			early = s.Stage([]byte("batch"), h.verified[n+6].Block().Runs[1].Bytes()) + Position(len("batch"))
		} else if v.Block().Len() > 0 {
			at, early = []Position{0, early}, 0
		}
		testkit.Must(t, s.Append(v, at, resultsOf(v.Block())))
		if vote := s.Stage(bytes.Repeat([]byte{'#'}, 5000)); early == 0 {
			s.Release(vote)
		}
		testkit.Must(t, s.upkeep(true))
	}
	testkit.Must(t, s.Close())
	names, _ := files(t, fsys, logPath)
	held := 0
	for _, name := range names {
		held += bytes.Count(logtest.Must(disk.ReadFile(fsys, name)), []byte{'#'})
	}
	if held > 1_000_000 {
		t.Fatalf("%d bytes of 4,200,000 idle ones are still held", held)
	}
	for range 2 {
		s = h.checkRecovery(t, fsys, promised{tail: h.Tail})
		h.checkFeed(t, s, 1)
		testkit.Must(t, errors.Join(s.Close(), s.removeCheckpoints()))
	}
}
