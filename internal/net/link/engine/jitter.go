package engine

import "time"

// A longer wait than [jitter.presume] allows is taken for jitter only after a trial within all these bounds. journal/bugs/herds-6.md says what each is for.
const (
	trialRounds = 5 // with losses
	trialTime   = time.Second
	rareLoss    = 2000                  // packets; losses that lie further apart hold no sender back
	overflow    = 16                    // to lose more than one packet in this many is the sign of a short queue
	mostJitter  = 20 * time.Millisecond // or a quarter of the round trip; a longer wait is always a queue
)

// jitter tells a path's jitter from a queue, which looks the same. Slowing down shortens a queue and ends its losses.
// If the wait stays and the losses go on, the sender is the cause of neither.
type jitter struct {
	allowed   time.Duration // this much of a wait is no queue
	mean      time.Duration // of the latest waits
	sinceLoss int           // packets
	trial     trial
}

// trial is a series of slowdowns that have not halved the wait. It is zero if there is none.
type trial struct {
	window float64 // before the first, as is calm
	calm   bool

	began, cutAt, lostAt  time.Duration
	highest               time.Duration // of the mean waits at each slowdown
	rounds, packets, lost int           // since it began; only rounds with losses count
}

// sample takes a packet's wait, and the round trip.
func (j *jitter) sample(now, wait, trip time.Duration) {
	j.mean += (wait - j.mean) / 8
	if now-j.trial.cutAt < 3*trip && j.mean < j.trial.highest/2 {
		j.allowed, j.trial = 0, trial{} // it was a queue
	}
}

// presume gives a path with no known limit the benefit of the doubt, for a wait that is short beside its round trip.
// There a needless slowdown takes minutes to undo, and rare losses never complete a trial. The first sign of a queue ends this.
func (j *jitter) presume(t *trips) { j.allowed = max(j.allowed, t.least.value()/8-queued) }

// cut comes before a slowdown. A window that has regrown to its last limit, and is in use, may have met that limit again.
func (j *jitter) cut(now time.Duration, c *control, regrown bool) {
	if regrown {
		j.allowed = 0
	}
	if regrown || j.trial.window == 0 {
		j.trial = trial{window: c.window, calm: c.calm, began: now, lostAt: now}
	}
	j.trial.highest, j.trial.cutAt = max(j.trial.highest, j.mean), now
}

// judge takes an outcome. If that shows a series of slowdowns to have been needless, it returns the series.
func (j *jitter) judge(now time.Duration, o outcome, t *trips) (needless trial, ok bool) {
	if j.sinceLoss += o.acked; j.sinceLoss > rareLoss {
		j.sinceLoss, j.trial = 0, trial{}
	}
	if o.runs > 0 {
		j.sinceLoss = 0
	}
	r := &j.trial
	if r.window == 0 {
		return trial{}, false
	}
	r.packets, r.lost = r.packets+o.acked+o.lost, r.lost+o.lost
	if o.runs == 0 || now-r.lostAt < t.smooth {
		return trial{}, false
	}
	r.rounds, r.lostAt = r.rounds+1, now
	most := max(mostJitter, t.least.value()/4)
	futile := r.rounds >= trialRounds && now-r.began >= trialTime && r.lost*overflow <= r.packets
	if !futile || j.mean < max(queued, j.allowed) || j.mean >= most {
		return trial{}, false
	}
	needless, j.trial, j.allowed = *r, trial{}, min(2*j.mean, most)
	return needless, true
}
