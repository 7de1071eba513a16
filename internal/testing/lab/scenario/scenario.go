// Package scenario reads the files that describe a lab run: a cluster, its
// traffic and its faults.
//
// A Scenario returned by Parse or Load is complete and consistent: defaults are
// filled in, every field, target and action is known, and every event can be
// carried out. The package does no I/O beyond reading the file.
package scenario

import "time"

// Scenario is one run of the lab. Event and rate times count from the start of load.
type Scenario struct {
	Name        string   `json:"name"`
	Description string   `json:"description,omitempty"`
	Seed        int64    `json:"seed"`
	Duration    Duration `json:"duration"`
	// Warmup is the first part of Duration; latency figures leave it out.
	Warmup Duration `json:"warmup"`
	// Patience is how long after the load the cluster has to recover; a minute by default.
	Patience     Duration `json:"patience,omitempty"`
	Network      Network  `json:"network"`
	Learners     int      `json:"learners"`
	ThinLearners int      `json:"thin_learners,omitempty"`
	Branches     Branches `json:"branches,omitzero"`
	// Spares is how many a replace may choose from for each seat; one by default.
	Spares int `json:"spares,omitempty"`
	// NoNotaries runs the voters without notaries, and has the lab play their operator.
	NoNotaries bool `json:"no_notaries,omitempty"`
	// Retain is how much log each node keeps; zero keeps everything.
	Retain Size `json:"retain,omitempty"`
	// Bounds are given to "tally bounds" before the load, each as NAME=N.
	Bounds []string `json:"bounds,omitempty"`
	// VoterDiskMiB caps the MiB that each voter's disk takes in a second; zero is no cap.
	VoterDiskMiB float64 `json:"voter_disk_mib,omitempty"`
	Load         Traffic `json:"load"`
	Reads        Reads   `json:"reads"`
	// Events are as written. Timeline gives them in order with repeats spelt out.
	Events []Event `json:"events"`
}

// AllLearners counts full and thin learners. Learners are numbered from zero, full ones first.
func (s *Scenario) AllLearners() int { return s.Learners + s.ThinLearners }

// Region is one of the three places that hold a voter and some clients. A seat is named after its region.
type Region string

// Regions lists the regions in seat order.
var Regions = [3]Region{"a", "b", "c"}

// Index is the region's place in Regions, or -1 if there is no such region.
func (r Region) Index() int {
	for i, known := range Regions {
		if r == known {
			return i
		}
	}
	return -1
}

// Arrivals is how send times are spread.
type Arrivals string

// The arrival processes. Bursts is Poisson with Traffic.Burst on top.
const (
	Poisson Arrivals = "poisson"
	Uniform Arrivals = "uniform"
	Bursts  Arrivals = "bursts"
)

// Traffic is the open-loop stream of commands.
type Traffic struct {
	// Rate is sorted by time. Each step holds until the next; before the first the rate is zero.
	Rate     []RateStep `json:"rate"`
	Arrivals Arrivals   `json:"arrivals"`
	Burst    Burst      `json:"burst,omitzero"`
	Clients  int        `json:"clients"`
	// Regions gives each region's share of the clients as weights with a positive sum.
	Regions   map[Region]float64 `json:"regions"`
	SizeBytes []SizeClass        `json:"size_bytes"`
	Accounts  int                `json:"accounts"`
	// Zipf is the skew of account use; zero is uniform, and values up to one are allowed.
	Zipf              float64 `json:"zipf"`
	ResendFraction    float64 `json:"resend_fraction"`
	OverdraftFraction float64 `json:"overdraft_fraction"`
	// ReferenceFraction of the transfers each have a new reference, dated the day on which the run began.
	ReferenceFraction float64 `json:"reference_fraction,omitempty"`
}

// RateStep sets the offered rate from At on.
type RateStep struct {
	At        Duration `json:"at"`
	PerSecond float64  `json:"per_second"`
}

// EachStep visits the rates of the load in turn.
func (s *Scenario) EachStep(visit func(perSecond float64, length time.Duration)) {
	for i, step := range s.Load.Rate {
		end := s.Duration
		if i+1 < len(s.Load.Rate) {
			end = min(end, s.Load.Rate[i+1].At)
		}
		visit(step.PerSecond, max(end-step.At, 0).D())
	}
}

// PeakRate is the highest step of the load.
func (s *Scenario) PeakRate() (perSecond float64) {
	for _, step := range s.Load.Rate {
		perSecond = max(perSecond, step.PerSecond)
	}
	return perSecond
}

// BytesOffered is about the size of all the load's commands, counting no rate above highestRate.
func (s *Scenario) BytesOffered(highestRate float64) float64 {
	var commands, size, weights float64
	s.EachStep(func(perSecond float64, length time.Duration) {
		commands += min(perSecond, highestRate) * length.Seconds()
	})
	for _, class := range s.Load.SizeBytes {
		size += class.Weight * float64(class.Min+class.Max) / 2
		weights += class.Weight
	}
	return commands * size / weights
}

// Burst is Size extra commands, all at once, at each multiple of Every.
type Burst struct {
	Every Duration `json:"every"`
	Size  int      `json:"size"`
}

// SizeClass is a range of sizes, in bytes, of a command together with its attachment.
type SizeClass struct {
	Weight float64 `json:"weight"`
	Min    int     `json:"min"`
	Max    int     `json:"max"`
}

// Reads is the read traffic, summed over all learners.
type Reads struct {
	PerSecond             float64 `json:"per_second"`
	Mix                   ReadMix `json:"mix"`
	AfterOwnWriteFraction float64 `json:"after_own_write_fraction"`
}

// ReadMix weighs the kinds of read. The weights have a positive sum.
type ReadMix struct {
	Balance float64 `json:"balance"`
	Entry   float64 `json:"entry"`
	History float64 `json:"history"`
	Proof   float64 `json:"proof"`
}
