package report

import (
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/lab/probe"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

const ms = time.Millisecond

// heldRun lasts 20 s with a command every 10 ms. Commands take 10 ms, but 80 ms in the warm-up
// and 30 ms in the 5 s after the release. The learner lags by 5 ms; it is held from 5 s to 8 s,
// and then shows what it missed at 8.5 s.
func heldRun(spoil func([]record.Command)) *Report {
	sc := &scenario.Scenario{Duration: scenario.Duration(20 * time.Second), Warmup: scenario.Duration(time.Second), Learners: 1}
	commands, driver := make([]record.Command, 2000), &record.Driver{}
	learner := record.Progress{Learner: "l", Stride: 1, Size: 2000}
	var previous time.Duration
	for i := range commands {
		at, latency := time.Duration(i)*10*ms, 10*ms
		if at < time.Second {
			latency = 80 * ms
		} else if at >= 8*time.Second && at < 13*time.Second {
			latency = 30 * ms
		}
		commands[i] = record.Command{Scheduled: at, Sent: at, Region: uint8(i % 2), Answer: record.Answer{Ended: at + latency, Saved: true}}
		driver.Probes = append(driver.Probes, record.Probe{Index: uint64(i), At: at + latency})
		readable := at + latency + 5*ms
		if readable > 5*time.Second {
			readable = max(readable, 8500*ms)
		}
		learner.Steps = append(learner.Steps, int64((readable-previous)/record.ProgressUnit))
		previous = readable
	}
	spoil(commands)
	driver.Timing = record.Time(commands, sc.Warmup.D())
	events := []record.Event{
		{Do: scenario.Hold, Target: "learners:100%", Learners: []string{"l"}, At: 5 * time.Second, Ended: 8 * time.Second},
		{Do: scenario.Kill, Target: "voter:a", At: 13 * time.Second, Ended: 14 * time.Second, Recovered: new(14090 * ms)},
	}
	usage := Usage{Learners: []Resources{{CPUSeconds: 9, BytesSent: 1}, {CPUSeconds: 1, BytesSent: 2}, {CPUSeconds: 2, BytesSent: 7}}}
	return Build(sc, []*record.Part{{Driver: driver}, {Learners: []record.Progress{learner}}}, events, usage)
}

func TestCommandsWithNoReceiptAreCountedByKind(t *testing.T) {
	r := heldRun(func(commands []record.Command) {
		for i, kind := range []record.Failure{record.Full, record.Full, record.Unknown, record.Unanswered} {
			commands[i].Saved, commands[i].Failure = false, kind
		}
	})
	if want := map[string]int64{"full": 2, "unknown": 1, "unanswered": 1}; !maps.Equal(r.Unsaved, want) {
		t.Errorf("got %v, want %v", r.Unsaved, want)
	}
}

func TestFigures(t *testing.T) {
	r := heldRun(func([]record.Command) {})
	for name, figure := range map[string]struct {
		got  *float64
		want float64
	}{
		"saved per second during the load":  {&r.SavedPerSecond, 99.95},
		"longest gap in the second region":  {new(r.LongestGapByRegion["b"]), 80},
		"median latency":                    {r.Latency.P50, 10},
		"worst latency after the warm-up":   {r.Latency.Max, 30},
		"longest gap":                       {&r.LongestGap, 80},
		"latency after the release":         {r.Events[0].Latency.P50, 30},
		"recovery from the release":         {r.Events[0].RecoveredAfter, 500},
		"the learner's own recovery":        {r.Events[0].CurrentAfter.Max, 500},
		"learners that were soon current":   {new(float64(r.Events[0].CurrentSoon)), 1},
		"lag during the hold":               {r.Seconds[6].Lag.Max, 2500},
		"latency after the kill":            {r.Events[1].Latency.Max, 10},
		"recovery from the restart":         {r.Events[1].RecoveredAfter, 90},
		"staleness outside the hold":        {r.Staleness.Max, 5},
		"staleness in the third second":     {r.Seconds[2].Staleness.Max, 5},
		"the median learner's processor":    {&r.Learners.Median.CPUSeconds, 2},
		"the worst learner's processor use": {&r.Learners.Worst.CPUSeconds, 9},
	} {
		if figure.got == nil || *figure.got != figure.want {
			t.Errorf("%s is %s, want %v", name, Figure(figure.got), figure.want)
		}
	}
}

func TestAPercentileOnALostCommandIsNull(t *testing.T) {
	r := heldRun(func(commands []record.Command) {
		for i := range 5 {
			commands[1500+i].Saved = false
		}
	})
	encoded, err := json.Marshal(r)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{
		`"submitted":2000,"saved":1995,`,
		`"latency_ms":{"p50":10,"p99":30,"p999":null,"max":null}`,
		`"c":{"p50":null,`,
	} {
		if !strings.Contains(string(encoded), want) {
			t.Errorf("the report lacks %s: %.600s", want, encoded)
		}
	}
}

func TestALearnerThatNeverCatchesUpHasNoRecovery(t *testing.T) {
	l := newLags([]record.Probe{{Index: 0, At: ms}, {Index: 2, At: 2 * ms}}, []record.Progress{{Learner: "l", Stride: 2, Steps: []int64{20}}})
	if at := l.allCurrent([]string{"l"}, time.Second); at != nil {
		t.Errorf("current at %v", *at)
	}
	if h, _ := l.staleness(0, nil); h.Never != 1 || h.Total() != 2 {
		t.Errorf("staleness is %+v", h)
	}
}

func TestALearnerWipedBetweenTwoProbesIsNotCurrentAtOnce(t *testing.T) {
	l := lags{"l": {{100 * ms, 105 * ms}, {600 * ms, 3000 * ms}, {3500 * ms, 3505 * ms}}}
	if at := l.current("l", 400*ms); at != 3000*ms {
		t.Errorf("current at %v", at)
	}
}

func TestPrintEndsWithTheVerdictAndEscapesDetails(t *testing.T) {
	r := heldRun(func([]record.Command) {})
	r.Fail("recovery", "voter a said \x1b[2J")
	var text strings.Builder
	if err := r.Print(&text); err != nil {
		t.Fatal(err)
	}
	before, summary, _ := strings.Cut(text.String(), "\nsummary of ")
	if !strings.HasSuffix(before, "VIOLATION recovery: \"voter a said \\x1b[2J\"\n") || !strings.HasSuffix(summary, "\nFAILED\n") {
		t.Error(text.String())
	}
}

func TestTheSummaryIsShortWhateverTheRun(t *testing.T) {
	r := heldRun(func([]record.Command) {})
	long := new(123456.7)
	slow := Spread{long, long, long, long}
	r.Name, r.Latency, r.Staleness, r.OwnWriteLatency, r.SendLag = strings.Repeat("n", 1000), slow, slow, slow, slow
	r.LatencyByRegion, r.Hosts = map[string]Spread{"a": slow, "b": slow, "c": slow}, make([]Host, 1000)
	r.Events = slices.Repeat([]Event{{Do: scenario.PowerCut, At: *long, Latency: slow, LongestGap: *long, CurrentAfter: &slow}}, 100)
	var text strings.Builder
	if r.printSummary(&text); text.Len() > 840 {
		t.Errorf("%d characters leave no room for the verdict:%s", text.Len(), &text)
	}
}

func TestLearnersAreGroupedByWhatTheirHostsWithheld(t *testing.T) {
	host := func(name string, withheld float64) Host {
		return Host{Nodes: []string{name}, OnlyLearners: true, Seconds: []probe.Counters{{Withheld: withheld, Idle: 2 - withheld}, {Idle: 2}}}
	}
	usage := Usage{Hosts: []Host{host("calm", 0.1), host("weak", 1.6), host("lost", 2)}, Learners: []Resources{{CPUSeconds: 1}, {CPUSeconds: 2}}}
	l := lags{"calm": {{ms, 6 * ms}}, "weak": {{ms, never}}}
	bands := l.byWithheld(summariseHosts(usage.Hosts), 0, nil)
	if len(bands) != 2 || *bands[0].Staleness.Max != 5 || bands[0].NeverLevel != 0 || bands[1].From != 30 || bands[1].Learners != 1 || bands[1].NeverLevel != 1 {
		t.Errorf("the bands are %+v", bands)
	}
	if c := CoresOf(usage, 2*time.Second); c.EachLearner != 0.75 || math.Round(c.WithheldPercent) != 31 || math.Abs(c.Withheld-1.85) > 0.02 {
		t.Errorf("the cores are %+v", c)
	}
}
