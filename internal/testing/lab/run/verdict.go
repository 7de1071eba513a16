package run

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/fault"
	"tally/internal/testing/lab/network"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/report"
	"tally/internal/testing/lab/scenario"
)

// Report is the verdict on a run, with what the lab knows of its own effect on the figures.
type Report struct {
	*report.Report
	Machines int      `json:"machines"`
	Leaders  []Leader `json:"leaders"`
	// Footprints follow each voter over time, and under "learners" the worst learner at each time.
	Footprints map[string][]Footprint `json:"footprints"`
	// Lateness and Lab are those of the machine on which each was worst.
	Lateness network.Lateness `json:"network_lateness_ms"`
	Lab      report.Resources `json:"lab"`
	// InMemory lists the roles whose files were not on a disk.
	InMemory []cluster.Role `json:"in_memory,omitempty"`
	Branches *Branches      `json:"branches,omitempty"`
	Probe    *Probe         `json:"probe,omitempty"`

	retains bool
}

// allRecords is the check that every machine's record is there, and whole.
const allRecords record.Check = "records"

// Judge makes the report of a run from the records of its machines. What a missing one would have shown is not judged.
func Judge(sc *scenario.Scenario, layout cluster.Layout, records []*Record) (*Report, error) {
	missing, err := checkRecords(sc, records)
	if err != nil {
		return nil, err
	}
	r := &Report{Machines: records[0].Machines, Branches: records[0].Branches, Footprints: map[string][]Footprint{}, retains: sc.Retain > 0}
	var parts []*record.Part
	for _, own := range records {
		parts, r.InMemory = append(parts, own.Part), append(r.InMemory, own.InMemory...)
		if r.Leaders == nil {
			r.Leaders = own.Leaders
		}
		if own.Lateness.P99 >= r.Lateness.P99 {
			r.Lateness = own.Lateness
		}
		if own.Lab.CPUSeconds >= r.Lab.CPUSeconds {
			r.Lab = own.Lab
		}
	}
	for _, place := range missing {
		lost := &record.Part{Lost: true}
		lost.Skip(allRecords, "there is no record from %s", layout.Describe(place))
		parts = append(parts, lost)
	}
	slices.Sort(r.InMemory)
	r.InMemory = slices.Compact(r.InMemory)
	if r.Machines > 1 {
		r.Probe = gatherProbes(records)
	}
	r.Report = report.Build(sc, parts, mergeEvents(records), r.gatherUsage(records))
	for _, own := range records {
		for _, failure := range own.Failures {
			r.Fail(failure.Kind, failure.Detail)
		}
	}
	return r, nil
}

func checkRecords(sc *scenario.Scenario, records []*Record) (missing []int, err error) {
	if len(records) == 0 {
		return nil, errors.New("there are no records to judge")
	}
	first, events, ours := records[0], len(sc.Timeline()), digest(sc)
	seen := map[int]bool{}
	for _, own := range records {
		switch {
		case own.Scenario != ours || len(own.Events) != events:
			return nil, fmt.Errorf("the record of place %d is from another scenario", own.Machine)
		case (own.Start.Sub(first.Start)-own.ClockOffset+first.ClockOffset).Abs() > time.Second || own.Machines != first.Machines:
			return nil, fmt.Errorf("the records of places %d and %d are from different runs", first.Machine, own.Machine)
		case seen[own.Machine]:
			return nil, fmt.Errorf("there are two records of place %d", own.Machine)
		}
		seen[own.Machine] = true
	}
	for machine := range first.Machines {
		if !seen[machine] {
			missing = append(missing, machine)
		}
	}
	return missing, nil
}

func mergeEvents(records []*Record) []record.Event {
	var events []record.Event
	for i := range records[0].Events {
		var accounts []record.Event
		for _, own := range records {
			accounts = append(accounts, own.Events[i])
		}
		events = append(events, fault.Merge(accounts))
	}
	return events
}

// gatherUsage also fills in the footprints.
func (r *Report) gatherUsage(records []*Record) report.Usage {
	sent := map[string]int64{}
	for _, own := range records {
		for name, bytes := range own.Sent {
			sent[name] += bytes
		}
	}
	usage := report.Usage{
		Voters: map[string]report.Resources{}, Notaries: map[string]report.Resources{},
		Stages: map[string][]report.Stage{}, VoterSeconds: map[string][]report.VoterSecond{},
	}
	for _, own := range records {
		usage.Hosts = append(usage.Hosts, own.host())
		usage.LabSeconds += own.Lab.CPUSeconds
		maps.Copy(usage.Stages, own.Stages)
		maps.Copy(usage.VoterSeconds, own.VoterSeconds)
		for name, use := range own.Nodes {
			use.BytesSent = sent[name]
			switch use.Role {
			case cluster.Learner:
				usage.Learners = append(usage.Learners, use.Resources)
				r.Footprints["learners"] = worstOf(r.Footprints["learners"], use.Footprint)
			case cluster.Notary:
				usage.Notaries[name] = use.Resources
			default:
				usage.Voters[name], r.Footprints[name] = use.Resources, use.Footprint
			}
		}
	}
	return usage
}

func (r *Record) host() report.Host {
	h := report.Host{Place: r.Machine, Nodes: slices.Sorted(maps.Keys(r.Nodes)), Seconds: r.Counters}
	h.HasClients = r.Part.Driver != nil
	h.OnlyLearners = !h.HasClients && len(h.Nodes) > 0 && !slices.ContainsFunc(h.Nodes, func(name string) bool { return !cluster.IsLearnerName(name) })
	return h
}

func worstOf(worst, other []Footprint) []Footprint {
	if worst == nil {
		return slices.Clone(other)
	}
	for i := range min(len(worst), len(other)) {
		worst[i].MemoryBytes, worst[i].DiskBytes = max(worst[i].MemoryBytes, other[i].MemoryBytes), max(worst[i].DiskBytes, other[i].DiskBytes)
	}
	return worst
}

// Print writes the report for a person, with the verdict last.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	fmt.Fprintf(&text, "\nThe lab used %.1f CPU s. Its network was late by %.2f ms at p50 and %.2f ms at p99.\n",
		r.Lab.CPUSeconds, r.Lateness.P50, r.Lateness.P99)
	if r.Lateness.Unplanned > 0 {
		fmt.Fprintf(&text, "Its network could not carry %d frames, so distrust these figures.\n", r.Lateness.Unplanned)
	}
	if n := len(r.Leaders); n > 0 {
		fmt.Fprintf(&text, "Seat %s led at the end, after %d changes of term.\n", r.Leaders[n-1].Seat, r.Leaders[n-1].Term-r.Leaders[0].Term)
	}
	if len(r.InMemory) > 0 {
		fmt.Fprintf(&text, "These kept their files in memory: %v.\n", r.InMemory)
	}
	if r.Probe != nil {
		r.Probe.print(&text)
	}
	if r.Branches != nil && len(r.Branches.Cores) > 0 {
		r.Branches.print(&text)
	}
	if r.retains {
		r.printFootprints(&text)
	}
	_, err := io.WriteString(w, text.String())
	return cmp.Or(err, r.Report.Print(w))
}

// printFootprints shows whether memory and disk stay flat.
func (r *Report) printFootprints(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(r.Footprints)) {
		var memory, disk [4]int64
		for i, sample := range r.Footprints[name] {
			quarter := i * len(memory) / len(r.Footprints[name])
			memory[quarter], disk[quarter] = max(memory[quarter], sample.MemoryBytes/1e6), max(disk[quarter], sample.DiskBytes/1e6)
		}
		fmt.Fprintf(w, "Most MB in each quarter of the run, %s: memory %v, disk %v\n", name, memory, disk)
	}
}
