package store

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// busyVoter writes 8 MB/s.
type busyVoter struct {
	*Store
	disk *meteredDisk
	last Position
}

// startBusyVoter returns once the log has reached its third segment.
func startBusyVoter(t *testing.T, writeOut time.Duration) *busyVoter {
	return startBusyVoterOn(t, &meteredDisk{Mem: disk.NewMem(), cached: map[string]int64{}, writeOut: writeOut})
}

func startBusyVoterOn(t *testing.T, d *meteredDisk) *busyVoter {
	o := newHistory(0, 0).options(d)
	o.Manual, o.Voter, o.SegmentSize = false, true, minPrepared
	v := &busyVoter{Store: open(t, o), disk: d}
	for v.last < 2*minPrepared+minPrepared/4 {
		testkit.Must(t, v.vote())
	}
	synctest.Wait()
	return v
}

var aVote = bytes.Repeat([]byte("vote"), 20_000)

func (v *busyVoter) vote() error {
	const every = 10 * time.Millisecond
	time.Sleep(time.Until(time.Now().Truncate(every).Add(every + every/20))) // Fake time stands still if the upkeep waits for a slow sync.
	v.last = v.Stage(aVote)
	v.Release(v.last)
	return v.Sync()
}

func (v *busyVoter) wantLastVoteAfterAPowerCut(t *testing.T) {
	t.Helper()
	o := v.options
	o.FS, o.Boot, o.Manual = v.disk.Crash(rand.New(rand.NewPCG(1, 2))), [32]byte{1}, true
	var last Position
	after := open(t, o)
	testkit.Must(t, after.Replay(func(at Position, _ []byte) error { last = at; return nil }))
	if kept, _ := o.FS.List(after.path(SetAsideDir)); after.Damaged() || last != v.last || len(kept) > 0 {
		t.Errorf("after a power cut the last vote is at %d of %d, with %v set aside, and damage: %v", last, v.last, kept, after.Damaged())
	}
}

func TestZerosAheadOfTheLogAreNoDamageAndAreNotKept(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := startBusyVoter(t, 0)
		if _, held := files(t, v.disk, logPath); held <= 3*minPrepared {
			t.Fatalf("the files hold only %d bytes", held)
		}
		v.wantLastVoteAfterAPowerCut(t)
		testkit.Must(t, v.Close())
		if _, held := files(t, v.disk, logPath); held != int64(v.log.progress().end) {
			t.Errorf("a closed log of %d bytes holds %d", v.log.progress().end, held)
		}
	})
}

// The file is as long as before.
func TestAnOlderCopyOfAZeroedSegmentStopsTheNextSync(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := startBusyVoter(t, 0)
		name := v.log.name(2 * minPrepared)
		older := logtest.Must(disk.ReadFile(v.disk, name))
		testkit.Must(t, v.vote())
		testkit.Must(t, disk.Overwrite(v.disk, name, older))
		testkit.WantError(t, v.vote(), disk.ErrReplaced)
	})
}

func TestADiskThatIsNotAmplyFastIsSparedTheZeros(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := startBusyVoter(t, 12*time.Millisecond)
		if written, _ := v.disk.totals(); written > int64(v.last)*11/10 {
			t.Errorf("a log of %d bytes took %d of writes", v.last, written)
		}
	})
}

func TestSlowZerosGoOnWhileTheyLeaveSlowSyncsNoSlower(t *testing.T) {
	t.Parallel()
	const plain = 4 * time.Millisecond
	for beside, wantZeros := range map[time.Duration]bool{plain: true, 9 * time.Millisecond: false} {
		synctest.Test(t, func(t *testing.T) {
			d := &meteredDisk{Mem: disk.NewMem(), cached: map[string]int64{}, writeOut: 11 * time.Millisecond}
			var votes int64
			d.SetHook(func(op disk.Op, name string) error {
				if op != disk.OpSync || !strings.HasPrefix(name, logPath) {
					return nil
				}
				votes += int64(len(aVote))
				if written, _ := d.totals(); written > votes+disk.Piece {
					time.Sleep(beside)
				} else {
					time.Sleep(plain)
				}
				return nil
			})
			v := startBusyVoterOn(t, d)
			if written, _ := d.totals(); written > int64(v.last)+minPrepared != wantZeros {
				t.Errorf("with syncs of %v beside the zeros, a log of %d bytes took %d of writes", beside, v.last, written)
			}
		})
	}
}

func TestADiskThatFillsWhileItIsZeroedLosesNoVote(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		v := startBusyVoter(t, 0)
		space := logtest.Must(v.disk.Space(""))
		v.disk.SetCapacity(int64(space.Total-space.Free) + 3*disk.Piece/2)
		var err error
		for err == nil {
			err = v.vote()
		}
		testkit.WantError(t, err, ErrFull)
		v.disk.SetCapacity(int64(space.Total))
		for v.last < 4*minPrepared+minPrepared/4 {
			testkit.Must(t, v.vote())
		}
		v.wantLastVoteAfterAPowerCut(t)
	})
}
