package stage

import "time"

const (
	// recentSeconds is the time that a [Summary] covers.
	recentSeconds = 10
	// slowSeconds is by how many the slow seconds must outnumber the quick ones for a voter to count as slow, and the
	// quick ones then the slow for that to end. So a failover raises no alarm, and a p99 near the limit does not make it flicker.
	slowSeconds = 10
)

// Summary describes a voter's recent commands. It is zero if there were none.
type Summary struct {
	P99       time.Duration // of [Total]
	Largest   Stage         // the one with the highest p99
	Its       time.Duration // that p99
	Processor time.Duration // the p99 of the wait to be run
}

// Summarise names the stage that does most to make commands late.
func (h *Histograms) Summarise() Summary {
	if h[Total].Count() == 0 {
		return Summary{}
	}
	summary := Summary{P99: h[Total].Quantile(0.99), Processor: h[Processor].Quantile(0.99)}
	for s := range Total {
		if p99 := h[s].Quantile(0.99); p99 > summary.Its {
			summary.Largest, summary.Its = s, p99
		}
	}
	return summary
}

// Watch judges whether a voter's commands are slow. It has no clock or lock, and its zero value is ready.
type Watch struct {
	readings [recentSeconds]Histograms // a ring
	seconds  int
	idle     int // seconds since the last command
	score    int // from 0 to slowSeconds
	slow     bool
}

// Second takes a reading of the voter's [Times], a second after the last. That second was slow if its p99 is over limit.
func (w *Watch) Second(reading Histograms, limit time.Duration) (recent Summary, slow bool) {
	last := reading.Since(&w.readings[w.seconds%recentSeconds])[Total]
	w.seconds++
	oldest := &w.readings[w.seconds%recentSeconds]
	window := reading.Since(oldest)
	*oldest = reading
	switch {
	case last.Quantile(0.99) > limit:
		w.idle, w.score = 0, min(w.score+1, slowSeconds)
	case last.Count() > 0:
		w.idle, w.score = 0, max(w.score-1, 0)
	default:
		if w.idle++; w.idle >= recentSeconds {
			w.score = 0
		}
	}
	w.slow = w.score == slowSeconds || w.slow && w.score > 0
	return window.Summarise(), w.slow
}
