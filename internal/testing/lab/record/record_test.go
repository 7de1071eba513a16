package record

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"testing"
	"time"
	"unsafe"
)

const ms = time.Millisecond

func TestAnIDCarriesItsNumberAndTime(t *testing.T) {
	for range 1000 {
		number := rand.Uint64N(1 << numberBits)
		if id := NewID(12345, rand.Uint64(), number); Number(id) != number || !id.Valid() || id.Time() != 12345 {
			t.Fatalf("%s, made for number %d, gives %d", id, number, Number(id))
		}
	}
}

func TestACommandStaysSmall(t *testing.T) {
	if size := unsafe.Sizeof(Command{}); size > 64 {
		t.Errorf("a command takes %d bytes, so 36 million take %d", size, 36e6*size)
	}
}

func TestQuantilesRoundUpAndRankTheUnfinishedLast(t *testing.T) {
	var h Histogram
	if _, ok := h.Quantile(0.5); ok {
		t.Error("an empty histogram has a median")
	}
	for i := range 999 {
		h.Add(time.Duration(i)*ms + 1)
	}
	h.Never++
	for q, want := range map[float64]time.Duration{0.01: 9010 * time.Microsecond, 0.5: 500 * ms, 0.999: 998*ms + 1} {
		if got, ok := h.Quantile(q); !ok || got != want {
			t.Errorf("quantile %v = %v, %t; want %v", q, got, ok, want)
		}
	}
	if got, ok := h.Quantile(1); ok {
		t.Errorf("the maximum is %v, though a case never finished", got)
	}
}

func TestGapsNeedCommandsWaiting(t *testing.T) {
	command := func(scheduled, ended time.Duration, saved bool) Command {
		return Command{Scheduled: scheduled * ms, Sent: scheduled * ms, Answer: Answer{Ended: ended * ms, Saved: saved}}
	}
	for name, test := range map[string]struct {
		commands []Command
		want     time.Duration
	}{
		"idle time is no gap":           {[]Command{command(0, 10, true), command(500, 512, true)}, 12},
		"any receipt ends a gap":        {[]Command{command(0, 300, true), command(50, 100, true)}, 200},
		"refusals do not end a gap":     {[]Command{command(100, 100, false), command(400, 410, true)}, 310},
		"a gap may last to the run end": {[]Command{command(0, 10, true), command(5, 900, false)}, 890},
	} {
		timing := Time(test.commands, 0)
		if got := timing.Between(0, timing.End()).Gap; got != test.want*ms {
			t.Errorf("%s: the longest gap is %v, want %v", name, got, test.want*ms)
		}
	}
}

func TestMergedFindingsKeepTheCountAndBoundTheDetails(t *testing.T) {
	var one, all Findings
	for range 25 {
		one.Fail(Once, "twice")
	}
	all.Merge(one)
	all.Merge(one)
	if all.Failures[Once] != 50 || len(all.Violations) != detailsKept {
		t.Errorf("%d failures, %d spelt out", all.Failures[Once], len(all.Violations))
	}
}

func TestALearnersPartIsUnder50KBAtItsLargest(t *testing.T) {
	part := &Part{Roots: map[uint64]Digest{}, Learners: []Progress{{Learner: "learner-1", Stride: 400}}}
	for range MaxProbes {
		part.Learners[0].Steps = append(part.Learners[0].Steps, rand.Int64N(5000))
	}
	for i := range uint64(100_000) {
		part.ReadLatency.Add(rand.N(time.Duration(1) << (10 + i%24)))
		part.Roots[i%65] = Digest(rand.Uint64())
	}
	var packed bytes.Buffer
	packer := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(packer).Encode(part), packer.Close()); err != nil || packed.Len() >= 50_000 {
		t.Errorf("the part takes %d bytes (%v)", packed.Len(), err)
	}
}
