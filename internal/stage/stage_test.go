package stage_test

import (
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/stage"
	"tally/internal/stage/stagepb"
)

const ms = time.Millisecond

func TestTheMeansOfATripAddUpThoughSomeSkipAStage(t *testing.T) {
	t.Parallel()
	var times stage.Times
	start := time.Now()
	whole, overtaken := stage.Trip{Times: &times, Commands: 3, Since: start}, stage.Trip{Times: &times, Commands: 1, Since: start}
	whole.End(stage.Sync, start.Add(4*ms))
	whole.End(stage.Agreement, start.Add(20*ms))
	overtaken.End(stage.Agreement, start.Add(20*ms))
	if all := times.Read(); all.Mean(stage.Sync) != 3*ms || all.Mean(stage.Agreement) != 17*ms {
		t.Errorf("20 ms were split into %v and %v", all.Mean(stage.Sync), all.Mean(stage.Agreement))
	}
}

func TestQuantilesSurviveAStatusMessage(t *testing.T) {
	t.Parallel()
	var times stage.Times
	for i := range time.Duration(1000) {
		times.Observe(stage.Total, (i+1)*ms/10, 7)
		times.Observe(stage.Notary, i*i*ms/50, 1)
	}
	var status tallyv1.VoterStatus
	stagepb.Write(&status, times.Read())
	all := stagepb.Read(&status)
	if all != times.Read() {
		t.Error("the histograms changed on their way")
	}
	if p50, p99 := all[stage.Total].Quantile(0.5), all[stage.Total].Quantile(0.99); p50 != 50*ms || p99 != 99*ms {
		t.Errorf("p50 is %v, and p99 %v", p50, p99)
	}
}

func TestOnlyLastingSlownessCountsAndItDoesNotFlicker(t *testing.T) {
	t.Parallel()
	// Each second is slow, quick or idle.
	for seconds, want := range map[string]string{
		"qqsssqqqqsssqqqqsssqqq":           "......................",
		"sqsqsqsqsqsqsqsqsqsqsq":           "......................",
		"ssssssssssqsqsqsqqssqqqqqqqqqqsq": ".........!!!!!!!!!!!!!!!!!!!!...",
		"s--s--s--sssssss-----------s":     "...............!!!!!!!!!!...",
	} {
		var times stage.Times
		var watch stage.Watch
		var got []byte
		for _, second := range seconds {
			if second != '-' {
				sync := map[rune]time.Duration{'s': 790 * ms, 'q': ms}[second]
				times.Observe(stage.Cut, 12*ms, 100)
				times.Observe(stage.Sync, sync, 100)
				times.Observe(stage.Total, 12*ms+sync, 100)
			}
			recent, slow := watch.Second(times.Read(), 100*ms)
			got = append(got, map[bool]byte{false: '.', true: '!'}[slow])
			if slow && (recent.Largest != stage.Sync || recent.P99 < 750*ms) {
				t.Errorf("%s: the summary is %+v", seconds[:len(got)], recent)
			}
		}
		if string(got) != want {
			t.Errorf("seconds\n%s gave\n%s, and not\n%s", seconds, got, want)
		}
	}
}
