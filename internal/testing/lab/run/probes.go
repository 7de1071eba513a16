package run

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"net"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/probe"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/report"
	"tally/internal/testing/lab/scenario"
)

const (
	// probePortAbove is how far above a voter's port its machine answers echoes.
	probePortAbove = 5000
	// Every machine watches its own pauses, but only this many of the learners' send echoes.
	sampledLearners = 20
	offsetWithin    = 20 * time.Second
)

// The kinds of probe.
const (
	roundTrip = "round_trip"
	bareSync  = "sync"
	pause     = "pause"
)

// Probed is one probe's samples. Of is a node's name, or two names for a link.
type Probed struct {
	Kind string `json:"kind"`
	Of   string `json:"of"`
	probe.Series
}

// Probe is what the machines and links of a run across machines gave by themselves, in milliseconds.
// Learners are summed up under "learners".
type Probe struct {
	RoundTrip   map[string]report.Spread `json:"round_trip_ms"`
	Sync        map[string]report.Spread `json:"sync_ms"`
	Pause       map[string]report.Spread `json:"pause_ms"`
	ClockOffset float64                  `json:"largest_clock_offset_ms"`
	// Stalls are the longest that any probe saw, in order of time.
	Stalls []ProbedStall `json:"stalls"`
}

// ProbedStall is a stall that is not Tally's.
type ProbedStall struct {
	Kind    string  `json:"kind"`
	Of      string  `json:"of"`
	At      float64 `json:"at_ms"`
	Longest float64 `json:"longest_ms"`
}

func probeAddress(voter cluster.Member) (host, port string) {
	host, port, _ = net.SplitHostPort(voter.Address)
	number, _ := strconv.Atoi(port)
	return host, strconv.Itoa(number + probePortAbove)
}

func (m *machine) firstVoters() []cluster.Member { return m.layout.Members[:len(scenario.Regions)] }

// answerEchoes opens the probe's port beside each of this machine's voters.
func (m *machine) answerEchoes(ctx context.Context) error {
	for _, voter := range m.firstVoters() {
		if voter.Machine != m.place {
			continue
		}
		host, port := probeAddress(voter)
		if net.ParseIP(host) == nil {
			host = "" // a machine's own name may stand for its loopback address
		}
		if err := probe.Serve(ctx, net.JoinHostPort(host, port)); err != nil {
			return err
		}
	}
	return nil
}

// alignClock moves the start to when the first voter's clock will show it, so that all machines' times compare.
func (m *machine) alignClock(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, offsetWithin)
	defer cancel()
	m.clockOffset, err = probe.Offset(ctx, net.JoinHostPort(probeAddress(m.firstVoters()[0])))
	m.start = probe.Steady(m.start.Add(m.clockOffset))
	return err
}

// probe runs this machine's probes for the length of the load.
func (m *machine) probe(ctx context.Context, start time.Time) (all []Probed, err error) {
	ctx, cancel := context.WithDeadline(ctx, start.Add(m.sc.Duration.D()))
	defer cancel()
	var group errgroup.Group
	var mu sync.Mutex
	run := func(kind, of string, sample func() (probe.Series, error)) {
		group.Go(func() error {
			series, err := sample()
			mu.Lock()
			defer mu.Unlock()
			all = append(all, Probed{kind, of, series})
			return err
		})
	}
	pingFrom := func(from *cluster.Node, to cluster.Member) {
		run(roundTrip, from.Name+"-"+to.Name, func() (probe.Series, error) {
			return probe.RoundTrips(ctx, start, net.JoinHostPort(probeAddress(to)))
		})
	}
	name := fmt.Sprint("clients-", m.place)
	if local := cluster.Local(m.cluster.Nodes); len(local) > 0 {
		name = local[0].Name
	}
	run(pause, name, func() (probe.Series, error) { return probe.Pauses(ctx, start), nil })
	for i, voter := range m.cluster.Voters {
		if !voter.IsLocal() {
			continue
		}
		run(bareSync, voter.Name, func() (probe.Series, error) { return probe.Syncs(ctx, start, m.workspace.Dir) })
		for j, other := range m.firstVoters() {
			if j > i || voter.Role == cluster.Spare {
				pingFrom(voter, other)
			}
		}
	}
	for i, learner := range m.cluster.Learners {
		if learner.IsLocal() && i%(len(m.cluster.Learners)/sampledLearners+1) == 0 {
			pingFrom(learner, m.firstVoters()[i%len(scenario.Regions)])
		}
	}
	err = group.Wait()
	return all, err
}

func gatherProbes(records []*Record) *Probe {
	const mostStalls = 100
	p := &Probe{RoundTrip: map[string]report.Spread{}, Sync: map[string]report.Spread{}, Pause: map[string]report.Spread{}, Stalls: []ProbedStall{}}
	merged := map[[2]string]*record.Histogram{}
	for _, own := range records {
		p.ClockOffset = max(p.ClockOffset, report.Millis(own.ClockOffset.Abs()))
		for _, probed := range own.Probes {
			key := [2]string{probed.Kind, probed.Of}
			if cluster.IsLearnerName(probed.Of) {
				key[1] = "learners"
			}
			merged[key] = cmp.Or(merged[key], new(record.Histogram))
			merged[key].Merge(probed.Times)
			for _, stall := range probed.Stalls {
				p.Stalls = append(p.Stalls, ProbedStall{probed.Kind, probed.Of, report.Millis(stall.At), report.Millis(stall.Longest)})
			}
		}
	}
	for key, times := range merged {
		p.byKind()[key[0]][key[1]] = report.SpreadOf(*times)
	}
	slices.SortFunc(p.Stalls, func(x, y ProbedStall) int { return cmp.Compare(y.Longest, x.Longest) })
	p.Stalls = p.Stalls[:min(len(p.Stalls), mostStalls)]
	slices.SortFunc(p.Stalls, func(x, y ProbedStall) int { return cmp.Compare(x.At, y.At) })
	return p
}

func (p *Probe) byKind() map[string]map[string]report.Spread {
	return map[string]map[string]report.Spread{roundTrip: p.RoundTrip, bareSync: p.Sync, pause: p.Pause}
}

func (p *Probe) print(w io.Writer) {
	for _, kind := range []string{roundTrip, bareSync, pause} {
		spreads := p.byKind()[kind]
		fmt.Fprintf(w, "Bare %s, p99 (max) ms:", kind)
		for _, of := range slices.Sorted(maps.Keys(spreads)) {
			fmt.Fprintf(w, " %s %s (%s)", of, report.Figure(spreads[of].P99), report.Figure(spreads[of].Max))
		}
		fmt.Fprintln(w)
	}
	fmt.Fprintf(w, "Clocks were up to %.1f ms apart, which the times are corrected for.\n", p.ClockOffset)
}
