package witness

import (
	"context"
	"log/slog"
	"testing"
	"time"
	"unsafe"

	"tally/internal/storage/disk"
)

// beforeASuspension is a moment that is an hour old by the wall clock alone.
func beforeASuspension(t *testing.T) time.Time {
	// No call makes a time whose two readings disagree. The monotonic one is its second word.
	moment := time.Now().Add(-time.Hour)
	(*[2]int64)(unsafe.Pointer(&moment))[1] += int64(time.Hour) //nolint:gosec // It is checked below.
	if time.Since(moment) > time.Hour/2 || time.Since(moment.Round(0)) < time.Hour/2 {
		t.Fatal("the layout of time.Time has changed")
	}
	return moment
}

func TestALearnerIsNoWitnessForWhatItTakesAfterItsHostWasSuspended(t *testing.T) {
	slept := beforeASuspension(t)
	l := &movingLog{view: *stillLog{}.View()}
	l.view.Certificate.Time = slept.UnixMilli()
	m := &Memory{replica: l, fs: disk.NewMem(), path: "/held", logger: slog.New(slog.DiscardHandler), now: time.Now, takenAt: slept}
	for range 3 { // The voters' disks are from half an hour after it fell asleep.
		m.Taking()
		l.view.Certificate.Time += (10 * time.Minute).Milliseconds()
	}
	if !m.inDoubt || m.held != slept.UnixMilli() {
		t.Errorf("in doubt: %v; its own log ends at %d, and it fell asleep at %d", m.inDoubt, m.held, slept.UnixMilli())
	}
}

// stoppingLog passes one barrier, and no more.
type stoppingLog struct {
	stillLog
	passed bool
}

func (l *stoppingLog) SeeLogGoOn(context.Context) error {
	if l.passed {
		return context.DeadlineExceeded
	}
	l.passed = true
	return nil
}

func TestABarrierFromBeforeASuspensionEndsNoDoubt(t *testing.T) {
	m := &Memory{replica: &stoppingLog{}, now: func() time.Time { return beforeASuspension(t) }}
	if m.seesLogGoOn(t.Context()) {
		t.Error("restored disks that hold an hour-old barrier pass for a log that goes on")
	}
}
