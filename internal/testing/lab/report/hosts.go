package report

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tally/internal/testing/lab/probe"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

// Host is one machine during the load, as its kernel counted.
type Host struct {
	Place        int      `json:"place"`
	Nodes        []string `json:"nodes,omitempty"`
	HasClients   bool     `json:"has_clients,omitempty"`
	OnlyLearners bool     `json:"only_learners,omitempty"`
	// Mean is that of Seconds, which a report leaves out for the learners' machines.
	Mean    probe.Counters   `json:"mean_second"`
	Seconds []probe.Counters `json:"seconds,omitempty"`
}

func (h Host) withheld() float64 { return h.Mean.Percent(h.Mean.Withheld) }

func summariseHosts(hosts []Host) []Host {
	hosts = slices.SortedFunc(slices.Values(hosts), func(x, y Host) int { return cmp.Compare(x.Place, y.Place) })
	for i := range hosts {
		hosts[i].Mean = probe.Mean(hosts[i].Seconds)
	}
	return hosts
}

func dropLearnersSeconds(hosts []Host) {
	for i := range hosts {
		if hosts[i].OnlyLearners {
			hosts[i].Seconds = nil
		}
	}
}

func meanSeconds(hosts []Host) (means []probe.Counters) {
	for at := 0; ; at++ {
		var samples []probe.Counters
		for _, h := range hosts {
			if at < len(h.Seconds) {
				samples = append(samples, h.Seconds[at])
			}
		}
		if samples == nil {
			return means
		}
		means = append(means, probe.Mean(samples))
	}
}

// Cores is the processor time that each role took in a second of load, summed over its nodes.
type Cores struct {
	Voters   float64 `json:"voters"`
	Notaries float64 `json:"notaries"`
	Learners float64 `json:"learners"`
	// EachLearner is the mean.
	EachLearner float64 `json:"each_learner"`
	Lab         float64 `json:"lab"`
	// Withheld is what the hosts kept from the machines, and WithheldPercent its share of all their time.
	Withheld        float64 `json:"withheld"`
	WithheldPercent float64 `json:"withheld_percent"`
}

// CoresOf spreads what was used over the length of the load.
func CoresOf(usage Usage, length time.Duration) Cores {
	cores := func(nodes []Resources) (sum float64) {
		for _, node := range nodes {
			sum += node.CPUSeconds / length.Seconds()
		}
		return sum
	}
	c := Cores{
		Voters: cores(slices.Collect(maps.Values(usage.Voters))), Notaries: cores(slices.Collect(maps.Values(usage.Notaries))),
		Learners: cores(usage.Learners), Lab: usage.LabSeconds / length.Seconds(),
	}
	c.EachLearner = c.Learners / float64(max(len(usage.Learners), 1))
	mean := meanOf(summariseHosts(usage.Hosts))
	c.Withheld, c.WithheldPercent = mean.Withheld*float64(len(usage.Hosts)), mean.Percent(mean.Withheld)
	return c
}

func meanOf(hosts []Host) probe.Counters {
	var means []probe.Counters
	for _, h := range hosts {
		means = append(means, h.Mean)
	}
	return probe.Mean(means)
}

// Band is the learners whose hosts withheld from one percentage of their time up to another.
type Band struct {
	From     float64 `json:"from_percent"`
	To       float64 `json:"to_percent"`
	Learners int     `json:"learners"`
	// NeverLevel counts those that never showed the last probed entry.
	NeverLevel int    `json:"never_level"`
	Staleness  Spread `json:"staleness_ms"`
	// CurrentAfter counts from the end of the first hold.
	CurrentAfter Spread         `json:"current_after_ms"`
	Mean         probe.Counters `json:"mean_second"`
	// Seconds has the mean over its machines for each second.
	Seconds []probe.Counters `json:"seconds,omitempty"`
}

func (l lags) byWithheld(hosts []Host, warmup time.Duration, events []record.Event) (bands []Band) {
	edges := []float64{0, 5, 15, 30, 100}
	for i, from := range edges[:len(edges)-1] {
		b := Band{From: from, To: edges[i+1]}
		within := slices.DeleteFunc(slices.Clone(hosts), func(h Host) bool { return !h.OnlyLearners || h.withheld() < b.From || h.withheld() >= b.To })
		var names []string
		for _, h := range within {
			names = append(names, h.Nodes...)
		}
		some := l.of(names)
		if len(some) == 0 {
			continue
		}
		staleness, _ := some.staleness(warmup, events)
		b.Learners, b.Staleness, b.Mean, b.Seconds = len(some), SpreadOf(staleness), meanOf(within), meanSeconds(within)
		for _, entries := range some {
			if n := len(entries); n > 0 && entries[n-1].readable == never {
				b.NeverLevel++
			}
		}
		if hold := slices.IndexFunc(events, func(e record.Event) bool { return e.Do == scenario.Hold }); hold >= 0 {
			b.CurrentAfter = some.of(events[hold].Learners).currentAfter(events[hold].Ended)
		}
		bands = append(bands, b)
	}
	return bands
}

func (r *Report) printHosts(text *strings.Builder) {
	row := func(name string, c probe.Counters) {
		fmt.Fprintf(text, "%s\t%.0f\t%.0f\t%.0f\t%.1f\t%.0f\t%.0f, %.0f\t%.0f, %.0f\t%.0f\n", name,
			c.Percent(c.Computing), c.Percent(c.Kernel), c.Percent(c.DiskWait), c.Percent(c.Withheld), c.Percent(c.Idle),
			c.BytesIn/1e6, c.BytesOut/1e6, c.PacketsIn, c.PacketsOut, c.DiskWritten/1e6)
	}
	text.WriteString("\nmachine, % of its time\tcomputing\tkernel\tdisk\twithheld\tidle\tMB/s in, out\tpackets/s in, out\tMB/s to disk\n")
	for _, h := range r.Hosts {
		switch {
		case len(r.Hosts) == 1:
			row("this one", h.Mean)
		case h.HasClients:
			row(fmt.Sprintf("%d: clients", h.Place), h.Mean)
		case !h.OnlyLearners:
			row(fmt.Sprintf("%d: %s", h.Place, strings.Join(h.Nodes, " ")), h.Mean)
		}
	}
	for _, b := range r.ByWithheld {
		row(fmt.Sprintf("learners, %.0f to %.0f%% withheld", b.From, b.To), b.Mean)
	}
	if len(r.ByWithheld) > 0 {
		text.WriteString("\nwithheld\tlearners\tnever level\tstaleness p50\tp99\tcurrent after the first hold, p50\tmax\n")
	}
	for _, b := range r.ByWithheld {
		fmt.Fprintf(text, "%.0f to %.0f%%\t%d\t%d\t%s\t%s\t%s\t%s\n", b.From, b.To, b.Learners, b.NeverLevel,
			Figure(b.Staleness.P50), Figure(b.Staleness.P99), Figure(b.CurrentAfter.P50), Figure(b.CurrentAfter.Max))
	}
}

// printLag samples the seconds evenly, so that the table fits a line.
func (r *Report) printLag(text *strings.Builder) {
	const columns = 12
	rows := [...]string{"\nlearners' lag in ms, at s", "p50", "p99", "max"}
	shown := false
	for at := 0; at < len(r.Seconds); at += int(math.Ceil(float64(len(r.Seconds)) / columns)) {
		if lag := r.Seconds[at].Lag; lag != nil {
			for i, cell := range []string{strconv.Itoa(at), Figure(lag.P50), Figure(lag.P99), Figure(lag.Max)} {
				rows[i] += "\t" + cell
			}
			shown = true
		}
	}
	if shown {
		text.WriteString(strings.Join(rows[:], "\n") + "\n")
	}
}
