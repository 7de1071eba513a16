package statuspage

import (
	"context"
	"slices"
	"sync"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/ops/operator"
)

const (
	// surveyGap is the least time between surveys, however many pages are open.
	surveyGap     = 900 * time.Millisecond
	surveyTimeout = 10 * time.Second
	// Surveys further apart than this say nothing of the present rate.
	longestInterval = 2 * surveyTimeout
	keptSamples     = 300
)

// view is all that the page shows.
type view struct {
	// Error says why the latest survey failed. The rest is then from the one before.
	Error       string                `json:"error,omitempty"`
	SurveyedMS  int64                 `json:"surveyed_ms"`
	Cluster     operator.Cluster      `json:"cluster"`
	Memberships []*tallyv1.Membership `json:"memberships"`
	Samples     []sample              `json:"samples"`
}

// sample is the traffic between two surveys.
type sample struct {
	AtMS    int64              `json:"at_ms"`
	Rate    float64            `json:"rate"` // entries a second
	Latency *latency           `json:"latency"`
	BySeat  map[string]latency `json:"by_seat"`
}

// latency is from a voter's taking a command until its receipt is ready, in milliseconds.
type latency struct {
	P50 float64 `json:"p50"`
	P99 float64 `json:"p99"`
}

// watcher turns surveys into views.
type watcher struct {
	survey Survey

	mu    sync.Mutex
	tried time.Time
	view  view
}

func (w *watcher) look(ctx context.Context) view {
	w.mu.Lock()
	defer w.mu.Unlock()
	if time.Since(w.tried) >= surveyGap {
		ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
		defer cancel()
		started := time.Now() // The voters are asked first.
		cluster, err := w.survey(ctx)
		w.tried, w.view = time.Now(), w.view.next(started.UnixMilli(), cluster, err)
	}
	return w.view
}

func (v view) next(nowMS int64, c operator.Cluster, err error) view {
	if err != nil {
		v.Error = err.Error()
		return v
	}
	samples := slices.Clone(v.Samples[max(0, len(v.Samples)+1-keptSamples):])
	if interval := nowMS - v.SurveyedMS; interval > 0 && interval <= longestInterval.Milliseconds() && c.VerifiedIndex >= v.Cluster.VerifiedIndex {
		s := latencies(v.Cluster.Voters, c.Voters)
		s.AtMS, s.Rate = nowMS, float64(c.VerifiedIndex-v.Cluster.VerifiedIndex)*1000/float64(interval)
		samples = append(samples, s)
	}
	return view{SurveyedMS: nowMS, Cluster: c, Memberships: c.Memberships, Samples: samples}
}

// latencies compares each voter's histogram with its own earlier one, unless it has restarted since.
func latencies(before, after []operator.Node) sample {
	s := sample{BySeat: map[string]latency{}}
	var all histogram
	for i := range min(len(before), len(after)) {
		was, is := before[i].Status, after[i].Status
		if was.GetName() != is.GetName() || was.GetStartedMs() != is.GetStartedMs() {
			continue
		}
		h := difference(was.GetVoter().GetCommitLatency(), is.GetVoter().GetCommitLatency())
		if l := h.latency(); l != nil {
			s.BySeat[after[i].Seat] = *l
			all = append(all, h...)
		}
	}
	s.Latency = all.latency()
	return s
}
