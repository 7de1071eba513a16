package witness

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/recovery/rollback"
	"tally/internal/storage/disk"
)

// registerOn is a voter's after a start, as far as its outages go.
func registerOn(fsys disk.FS) *Register {
	g := &Register{fs: fsys, dir: "/data", logger: slog.New(slog.DiscardHandler), unsaved: map[string][]byte{}}
	g.readOutage()
	return g
}

func TestAPowerCutRightAfterAStartAsksNoMoreOfAWitnessThanTheOneBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fsys, now := disk.NewMem(), func() int64 { return time.Now().UnixMilli() }
		first := now()
		end := first
		for range 3 {
			time.Sleep(time.Hour)
			registerOn(fsys).NoteOutage(end)
			time.Sleep(time.Second)
			end = now()
			if tip := registerOn(fsys).outage.Tip(end); tip != first {
				t.Fatalf("a witness must have come %d ms further", tip-first)
			}
		}
		if later := end + rollback.NearEnd.Milliseconds(); registerOn(fsys).outage.Tip(later) != later {
			t.Error("a log that has run for long asks for no witness of that")
		}
		g := registerOn(fsys)
		g.seenTo = end
		if g.NoteOutage(end); registerOn(fsys).outage.Tip(end) != end {
			t.Error("less is asked of a witness than one has shown")
		}
	})
}

func TestTheBytesOfAnOutage(t *testing.T) {
	const want = "\x01\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x00\x02\x00\x00\x00\x00\x00\x00\x00\x03"
	if got := encodeOutage(rollback.Outage{From: 1, To: 2, Again: 3}); string(got[:len(got)-4]) != want {
		t.Errorf("they are %x", got)
	}
}
