// Package probe measures what a machine and its links give with no Tally in the way: round trips, syncs,
// pauses of the whole machine, and the offset of its clock. A stall in a run can then be laid to the link,
// the machine or Tally.
package probe

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/record"
)

const (
	// every is the pace of each probe: quick enough to see a stall that would show in a p99.
	every = 10 * time.Millisecond
	// A sample that is this much slower than the quickest so far is a stall.
	stallOver = 30 * time.Millisecond
	maxStalls = 200
)

// Series is the samples of one probe.
type Series struct {
	Times  record.Histogram `json:"times"`
	Stalls []Stall          `json:"stalls,omitempty"`

	quickest time.Duration
}

// Stall is a stretch of slow samples. At counts from the start of load.
type Stall struct {
	At      time.Duration `json:"at"`
	Longest time.Duration `json:"longest"`
}

func (s *Series) add(at, took time.Duration) {
	s.Times.Add(took)
	if s.quickest == 0 || took < s.quickest {
		s.quickest = took
	}
	last := len(s.Stalls) - 1
	switch {
	case took < s.quickest+stallOver:
	case last >= 0 && at <= s.Stalls[last].At+s.Stalls[last].Longest:
		s.Stalls[last].Longest = max(s.Stalls[last].Longest, took)
	case len(s.Stalls) < maxStalls:
		s.Stalls = append(s.Stalls, Stall{at, took})
	}
}

// Pauses measures how late a sleeper wakes, until ctx ends.
func Pauses(ctx context.Context, start time.Time) (s Series) {
	for began := time.Now(); wait.Sleep(ctx, every); began = time.Now() {
		s.add(began.Sub(start), max(time.Since(began)-every, time.Microsecond))
	}
	return s
}

// Syncs measures appends of a page with a sync, in a folder, until ctx ends.
func Syncs(ctx context.Context, start time.Time, dir string) (s Series, err error) {
	file, err := os.CreateTemp(dir, "probe")
	if err != nil {
		return s, err
	}
	defer file.Close()
	page := make([]byte, 4096)
	for wait.Sleep(ctx, 2*every) {
		began := time.Now()
		if _, err := file.Write(page); err != nil {
			return s, err
		}
		if err := unix.Fdatasync(int(file.Fd())); err != nil {
			return s, err
		}
		s.add(began.Sub(start), time.Since(began))
	}
	return s, nil
}
