package record

import "time"

const (
	// SliceWidth is the stretch of time that one Slice covers.
	SliceWidth = 20 * time.Millisecond
	// gapTick is the resolution of gaps between receipts.
	gapTick = 100 * time.Microsecond
)

// Timing is all that a report needs of the commands' times. It is cut into slices because
// the machine that sends the commands does not know when faults on other machines began.
type Timing struct {
	Submitted int64 `json:"submitted"`
	Saved     int64 `json:"saved"`
	// Unsaved counts the rest, by the [Failure] of their first try.
	Unsaved map[string]int64 `json:"unsaved,omitempty"`
	// ByRegion holds latencies from after the warm-up, in seat order.
	ByRegion [3]Histogram `json:"by_region"`
	// SendLag is how late the generator handed commands to their clients. It is part of every latency.
	SendLag Histogram `json:"send_lag"`
	Slices  []Slice   `json:"slices"`
	// GapByRegion is the longest that each region had commands waiting and no receipt.
	GapByRegion [3]time.Duration `json:"gap_by_region"`
}

// Slice describes SliceWidth of a run.
type Slice struct {
	// Latency is of the commands scheduled in the slice.
	Latency Histogram `json:"latency"`
	// Receipts counts the commands whose receipt came in the slice.
	Receipts int64 `json:"receipts,omitempty"`
	// Gap is the whole length of the longest gap that touches the slice.
	Gap time.Duration `json:"gap,omitempty"`
}

// Time summarises the commands' times.
func Time(commands []Command, warmup time.Duration) *Timing {
	var end time.Duration
	for i := range commands {
		end = max(end, commands[i].Ended, commands[i].Scheduled)
	}
	t := &Timing{Submitted: int64(len(commands)), Slices: make([]Slice, end/SliceWidth+1)}
	for i := range commands {
		c := &commands[i]
		c.countLatency(&t.Slices[c.Scheduled/SliceWidth].Latency)
		if c.Scheduled >= warmup {
			c.countLatency(&t.ByRegion[c.Region])
			t.SendLag.Add(c.Sent - c.Scheduled)
		}
		if c.Saved {
			t.Saved++
			t.Slices[c.Ended/SliceWidth].Receipts++
		} else {
			t.countUnsaved(c.Failure.String(), 1)
		}
	}
	findGaps(commands, end, func(*Command) bool { return true }, t.addGap)
	for region := range t.GapByRegion {
		findGaps(commands, end, func(c *Command) bool { return int(c.Region) == region }, func(from, to time.Duration) {
			t.GapByRegion[region] = max(t.GapByRegion[region], to-from)
		})
	}
	return t
}

func (t *Timing) countUnsaved(kind string, n int64) {
	if t.Unsaved == nil {
		t.Unsaved = map[string]int64{}
	}
	t.Unsaved[kind] += n
}

func (c *Command) countLatency(h *Histogram) {
	if c.Saved {
		h.Add(c.Ended - c.Scheduled)
	} else {
		h.Never++
	}
}

// findGaps finds the stretches with commands waiting and no receipt. A command that was
// given up waits until the next receipt: refusing everything at once is still an outage.
func findGaps(commands []Command, end time.Duration, counts func(*Command) bool, found func(from, to time.Duration)) {
	type tick struct {
		waiting int32 // change in the number of commands waiting
		receipt bool
		givenUp bool
	}
	ticks := make([]tick, end/gapTick+1)
	for i := range commands {
		c := &commands[i]
		if !counts(c) {
			continue
		}
		ticks[c.Scheduled/gapTick].waiting++
		last := &ticks[max(c.Ended, c.Scheduled)/gapTick]
		last.waiting--
		last.receipt = last.receipt || c.Saved
		last.givenUp = last.givenUp || !c.Saved
	}
	var waiting int32
	began := time.Duration(-1)
	for i, tick := range ticks {
		now := time.Duration(i) * gapTick
		if began >= 0 && (tick.receipt || i == len(ticks)-1) {
			found(began, now)
			began = -1
		}
		if waiting += tick.waiting; began < 0 && (waiting > 0 || tick.givenUp) {
			began = now
		}
	}
}

func (t *Timing) addGap(from, to time.Duration) {
	for i := from / SliceWidth; i <= to/SliceWidth; i++ {
		t.Slices[i].Gap = max(t.Slices[i].Gap, to-from)
	}
}

// Between merges the slices that overlap the time from from up to to.
func (t *Timing) Between(from, to time.Duration) Slice {
	var merged Slice
	for i := max(from, 0) / SliceWidth; i*SliceWidth < to && int(i) < len(t.Slices); i++ {
		merged.Latency.Merge(t.Slices[i].Latency)
		merged.Receipts += t.Slices[i].Receipts
		merged.Gap = max(merged.Gap, t.Slices[i].Gap)
	}
	return merged
}

// End is when the last command was answered or given up.
func (t *Timing) End() time.Duration { return time.Duration(len(t.Slices)) * SliceWidth }
