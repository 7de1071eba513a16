// Package report turns the judged parts of a run, its events and its nodes' resource use
// into the lab's report.
//
// It needs the part of every machine, and times that all count from the same start of
// load. A figure with no cases behind it, or one that lands on a command that never got a
// receipt, is null and never zero.
package report

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tally/internal/testing/lab/judge"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

// eventWindow is how long after an event commands count toward its latency.
const eventWindow = 5 * time.Second

// Report is the verdict on a run and its figures. Times are in milliseconds.
type Report struct {
	Name       string             `json:"name"`
	OK         bool               `json:"ok"`
	Violations []record.Violation `json:"violations"`
	// Unjudged is what the checks could not look at. A run with any is not OK.
	Unjudged []record.Violation     `json:"not_judged,omitempty"`
	Checks   map[record.Check]int64 `json:"checks"`
	// Failures counts the failed cases of each check; Violations spells out only the first few.
	Failures map[record.Check]int64 `json:"failures,omitempty"`

	Commands
	Staleness       Spread            `json:"staleness_ms"`
	ReadLatency     Spread            `json:"read_latency_ms"`
	Reads           record.ReadCounts `json:"reads"`
	OwnWriteLatency Spread            `json:"own_write_latency_ms"`
	ConfirmWait     Spread            `json:"confirm_wait_ms"`

	Events   []Event              `json:"events"`
	Voters   map[string]Resources `json:"voters"`
	Notaries map[string]Resources `json:"notaries,omitempty"`
	Learners LearnerResources     `json:"learners"`
	Cores    Cores                `json:"cores"`
	Hosts    []Host               `json:"hosts,omitempty"`
	// ByWithheld groups the learners that have machines of their own by what their hosts withheld.
	ByWithheld []Band `json:"learners_by_withheld,omitempty"`
	// Laggards are all the learners that never showed some entry, and the few others that lagged most. The worst is first.
	Laggards []Laggard `json:"laggards,omitempty"`
	// Stages says for each voter where its commands spent their time after the warm-up.
	Stages map[string][]Stage `json:"stages,omitempty"`
	// VoterSeconds has the same for each second, with the state of the voter's links.
	VoterSeconds map[string][]VoterSecond `json:"voter_seconds,omitempty"`
}

// Commands holds the figures that come from the commands' times alone.
type Commands struct {
	Submitted int64 `json:"submitted"`
	Saved     int64 `json:"saved"`
	// Unsaved counts the commands with no receipt, by the kind of error.
	Unsaved map[string]int64 `json:"unsaved,omitempty"`
	// SavedPerSecond counts only the receipts that came during the load.
	SavedPerSecond     float64            `json:"saved_per_second"`
	Latency            Spread             `json:"latency_ms"`
	LatencyByRegion    map[string]Spread  `json:"latency_ms_by_region"`
	LongestGap         float64            `json:"longest_gap_ms"`
	LongestGapByRegion map[string]float64 `json:"longest_gap_ms_by_region"`
	// SendLag is how late the lab's own generator was. It is included in every latency.
	SendLag Spread `json:"send_lag_ms"`
	// Seconds describes each second of the load in turn.
	Seconds []Second `json:"seconds"`
}

// Second is one second of load: the commands scheduled in it, and the receipts that came in it.
type Second struct {
	Submitted int64  `json:"submitted"`
	Receipts  int64  `json:"receipts"`
	Latency   Spread `json:"latency_ms"`
	// Staleness is left out if no learner's staleness was measured in this second.
	Staleness *Spread `json:"staleness_ms,omitempty"`
	// Lag is staleness with no allowance for the faults that hit the learners.
	Lag *Spread `json:"lag_ms,omitempty"`
}

// Event is what one of the scenario's events cost.
type Event struct {
	Do     scenario.Action `json:"do"`
	Target string          `json:"target"`
	// Seats are the seats that the target came to.
	Seats      []string `json:"seats,omitempty"`
	At         float64  `json:"at_ms"`
	Delayed    float64  `json:"delayed_ms,omitempty"`
	Lasted     float64  `json:"lasted_ms"`
	Latency    Spread   `json:"latency_ms"`
	LongestGap float64  `json:"longest_gap_ms"`
	// RecoveredAfter counts from the end of the fault; it is null if there was no recovery.
	RecoveredAfter *float64 `json:"recovered_after_ms"`
	// CurrentAfter is the same for each of the learners that the event hit.
	CurrentAfter *Spread `json:"current_after_ms,omitempty"`
	// Learners counts those, and CurrentSoon the ones that were current within 5 s.
	Learners    int     `json:"learners,omitempty"`
	CurrentSoon int     `json:"current_within_5s,omitempty"`
	HeldFrom    *uint64 `json:"held_from,omitempty"`
	HeldTo      *uint64 `json:"held_to,omitempty"`
	Index       *uint64 `json:"index,omitempty"`
	// Staleness is that of the learners that a withhold hit, over the run after its warm-up.
	Staleness *Spread `json:"staleness_ms,omitempty"`
	// LandedAfter counts from the start of a replace until a client first held a certificate of the new membership.
	LandedAfter *float64 `json:"landed_after_ms,omitempty"`
	// Setbacks says why its operator's command had to be tried again.
	Setbacks []string `json:"setbacks,omitempty"`
}

// Spread summarises a distribution of times.
type Spread struct {
	P50  *float64 `json:"p50"`
	P99  *float64 `json:"p99"`
	P999 *float64 `json:"p999"`
	Max  *float64 `json:"max"`
}

// Resources is what one node used during a run.
type Resources struct {
	CPUSeconds      float64 `json:"cpu_seconds"`
	PeakMemoryBytes int64   `json:"peak_memory_bytes"`
	BytesSent       int64   `json:"bytes_sent"`
	BytesWritten    int64   `json:"bytes_written"`
	// LogBytesWritten is the part of a voter's BytesWritten that is in its log files, without the index and the snapshots.
	LogBytesWritten int64 `json:"log_bytes_written,omitempty"`
}

// LearnerResources gives, for each resource by itself, the median and the worst over the learners.
type LearnerResources struct {
	Median Resources `json:"median"`
	Worst  Resources `json:"worst"`
}

// Usage is the resource use of all nodes: voters by seat.
type Usage struct {
	Voters       map[string]Resources
	Notaries     map[string]Resources
	Learners     []Resources
	Stages       map[string][]Stage
	VoterSeconds map[string][]VoterSecond
	Hosts        []Host
	// LabSeconds is the processor time of the lab itself, on all machines.
	LabSeconds float64
}

// Build judges the parts together and works out the figures.
func Build(sc *scenario.Scenario, parts []*record.Part, events []record.Event, usage Usage) *Report {
	findings := judge.Together(sc, parts, events)
	r := &Report{
		Name: sc.Name, OK: len(findings.Violations)+len(findings.Unjudged) == 0, Unjudged: findings.Unjudged, Checks: findings.Cases, Failures: findings.Failures,
		Violations: append([]record.Violation{}, findings.Violations...),
		Events:     []Event{}, Voters: usage.Voters, Notaries: usage.Notaries, Learners: summariseLearners(usage.Learners),
		Stages: usage.Stages, VoterSeconds: usage.VoterSeconds,
	}
	driver := cmp.Or(record.JoinDrivers(parts), &record.Driver{Timing: &record.Timing{}})
	var readLatency, ownWrite, confirmWait record.Histogram
	var learners []record.Progress
	for _, part := range parts {
		readLatency.Merge(part.ReadLatency)
		ownWrite.Merge(part.OwnWriteLatency)
		confirmWait.Merge(part.ConfirmWait)
		r.Reads.Offered += part.Reads.Offered
		r.Reads.Answered += part.Reads.Answered
		r.Reads.FirstUnanswered = cmp.Or(r.Reads.FirstUnanswered, part.Reads.FirstUnanswered)
		learners = append(learners, part.Learners...)
	}
	lags := newLags(driver.Probes, learners)
	r.Commands = Summarise(sc, driver.Timing)
	r.ReadLatency, r.OwnWriteLatency, r.ConfirmWait = SpreadOf(readLatency), SpreadOf(ownWrite), SpreadOf(confirmWait)
	staleness, bySecond := lags.staleness(sc.Warmup.D(), events)
	r.Staleness, r.Laggards = SpreadOf(staleness), lags.laggards(sc.Warmup.D())
	r.Cores, r.Hosts = CoresOf(usage, sc.Duration.D()), summariseHosts(usage.Hosts)
	r.ByWithheld = lags.byWithheld(r.Hosts, sc.Warmup.D(), events)
	dropLearnersSeconds(r.Hosts)
	_, unexcused := lags.staleness(0, nil)
	for i := range r.Seconds {
		if h := unexcused[i]; h != nil {
			r.Seconds[i].Lag = new(SpreadOf(*h))
		}
		if h := bySecond[i]; h != nil {
			r.Seconds[i].Staleness = new(SpreadOf(*h))
		}
	}
	for _, event := range events {
		measured := measure(event, driver.Timing, lags)
		measured.LandedAfter = landedAfter(event, driver.Epochs)
		if event.Do == scenario.Withhold && len(event.Learners) > 0 {
			own, _ := lags.of(event.Learners).staleness(sc.Warmup.D(), events)
			measured.Staleness = new(SpreadOf(own))
		}
		r.Events = append(r.Events, measured)
	}
	return r
}

// Fail adds a violation that was found outside the clients' record, such as a node that crashed.
func (r *Report) Fail(promise, detail string) {
	r.OK = false
	r.Violations = append(r.Violations, record.Violation{Promise: record.Check(promise), Detail: detail})
}

// Summarise works out the figures of a scenario's commands.
func Summarise(sc *scenario.Scenario, timing *record.Timing) Commands {
	c := Commands{
		Submitted: timing.Submitted, Saved: timing.Saved, Unsaved: timing.Unsaved,
		SavedPerSecond:  float64(timing.Between(0, sc.Duration.D()).Receipts) / sc.Duration.D().Seconds(),
		LatencyByRegion: map[string]Spread{}, LongestGapByRegion: map[string]float64{},
		LongestGap: Millis(timing.Between(0, timing.End()).Gap),
		SendLag:    SpreadOf(timing.SendLag),
	}
	var everywhere record.Histogram
	for i, region := range scenario.Regions {
		everywhere.Merge(timing.ByRegion[i])
		c.LatencyByRegion[string(region)] = SpreadOf(timing.ByRegion[i])
		c.LongestGapByRegion[string(region)] = Millis(timing.GapByRegion[i])
	}
	c.Latency = SpreadOf(everywhere)
	for at := time.Duration(0); at < sc.Duration.D(); at += time.Second {
		second := timing.Between(at, at+time.Second)
		c.Seconds = append(c.Seconds, Second{Submitted: second.Latency.Total(), Receipts: second.Receipts, Latency: SpreadOf(second.Latency)})
	}
	return c
}

func measure(event record.Event, timing *record.Timing, lags lags) Event {
	from, ended := event.At, max(event.At, event.Ended)
	if event.Do == scenario.Hold {
		from = ended
	}
	recovered := event.Recovered
	if len(event.Learners) > 0 {
		recovered = lags.allCurrent(event.Learners, ended)
	}
	measured := Event{
		Do: event.Do, Target: event.Target, Seats: event.Seats, At: Millis(event.At), Delayed: Millis(event.Delayed), Lasted: Millis(ended - event.At),
		Latency:  SpreadOf(timing.Between(from, from+eventWindow).Latency),
		HeldFrom: event.HeldFrom, HeldTo: event.HeldTo, Index: event.Index,
	}
	if len(event.Learners) > 0 {
		measured.CurrentAfter = new(lags.of(event.Learners).currentAfter(ended))
		measured.Learners, measured.CurrentSoon = len(event.Learners), lags.of(event.Learners).currentBy(ended, ended+eventWindow)
	}
	for _, s := range event.Setbacks {
		measured.Setbacks = append(measured.Setbacks, fmt.Sprintf("%d failed from %.1f to %.1f s: %s", s.Tries, s.From.Seconds(), s.To.Seconds(), s.Reason))
	}
	until := max(from+eventWindow, ended)
	if recovered != nil {
		until = max(until, *recovered)
		measured.RecoveredAfter = new(Millis(max(0, *recovered-ended)))
	}
	measured.LongestGap = Millis(timing.Between(from, until).Gap)
	return measured
}

func landedAfter(event record.Event, epochs []record.Epoch) *float64 {
	for _, epoch := range epochs {
		if event.Index != nil && epoch.Start > *event.Index && epoch.Seen != nil {
			return new(Millis(*epoch.Seen - event.At))
		}
	}
	return nil
}

// SpreadOf reads a Spread off a histogram.
func SpreadOf(h record.Histogram) Spread {
	at := func(q float64) *float64 {
		if d, ok := h.Quantile(q); ok {
			return new(Millis(d))
		}
		return nil
	}
	return Spread{at(0.5), at(0.99), at(0.999), at(1)}
}

// Millis is a time as a report gives it.
func Millis(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func summariseLearners(all []Resources) (s LearnerResources) {
	if len(all) == 0 {
		return s
	}
	s.Median.CPUSeconds, s.Worst.CPUSeconds = medianAndWorst(all, func(r Resources) float64 { return r.CPUSeconds })
	s.Median.PeakMemoryBytes, s.Worst.PeakMemoryBytes = medianAndWorst(all, func(r Resources) int64 { return r.PeakMemoryBytes })
	s.Median.BytesSent, s.Worst.BytesSent = medianAndWorst(all, func(r Resources) int64 { return r.BytesSent })
	s.Median.BytesWritten, s.Worst.BytesWritten = medianAndWorst(all, func(r Resources) int64 { return r.BytesWritten })
	return s
}

func medianAndWorst[R any, T cmp.Ordered](all []R, field func(R) T) (median, worst T) {
	values := make([]T, len(all))
	for i, r := range all {
		values[i] = field(r)
	}
	slices.Sort(values)
	return values[len(values)/2], values[len(values)-1]
}
