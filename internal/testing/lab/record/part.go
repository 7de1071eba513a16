package record

import (
	"time"

	"tally/internal/testing/lab/scenario"
)

// Part is what is left of one machine's Record once it has been judged there: the findings,
// and the little that must be compared with other machines' parts or with the run's events.
type Part struct {
	Findings

	// LogSize is the size of the log that this machine read back, and Roots are that log's
	// roots at some sizes, chosen so that parts have sizes in common.
	LogSize uint64            `json:"log_size"`
	Roots   map[uint64]Digest `json:"roots"`

	// Partial says that the machine read only the beginning of the log, and Lost that the part stands for a missing record.
	Partial bool `json:"partial,omitempty"`
	Lost    bool `json:"-"`

	// Learners, Reads and ReadLatency come from the readers on this machine.
	Learners    []Progress `json:"learners,omitempty"`
	Reads       ReadCounts `json:"reads"`
	ReadLatency Histogram  `json:"read_latency"`
	// OwnWriteLatency is that of the reads that wait for a write, from its receipt. ConfirmWait is the Record's.
	OwnWriteLatency Histogram `json:"own_write_latency"`
	ConfirmWait     Histogram `json:"confirm_wait"`

	// Driver is set on each machine that sent commands.
	Driver *Driver `json:"driver,omitempty"`
}

// Driver is the share of a Part that comes from the submitting clients.
type Driver struct {
	Timing *Timing `json:"timing"`
	// Receipted is one more than the highest index on any receipt.
	Receipted uint64 `json:"receipted"`
	// Probes are the receipts of the entries whose staleness is measured, by rising index.
	Probes []Probe `json:"probes"`
	// Epochs lists the memberships in the log, from the first.
	Epochs []Epoch `json:"epochs"`
}

// Probe is the time of one entry's receipt.
type Probe struct {
	Index uint64        `json:"index"`
	At    time.Duration `json:"at"`
}

// Epoch is one membership and what the clients saw of it.
type Epoch struct {
	Seats [3]Holder `json:"seats"`
	// Start is the index after its membership entry.
	Start uint64 `json:"start"`
	// Seen is when a client first held a certificate of this epoch; nil if none did.
	Seen *time.Duration `json:"seen,omitempty"`
	// Signed counts, for each seat, the certificates seen that carry its signature.
	Signed [3]int64 `json:"signed"`
	// Conflicting counts those among them that do not match the log.
	Conflicting [3]int64 `json:"conflicting"`
}

// Holder is who sits in a seat.
type Holder struct {
	Name       string `json:"name"`
	Identity   string `json:"identity"`
	Generation uint64 `json:"generation"`
}

// ReadCounts says what became of the scenario's reads.
type ReadCounts struct {
	Offered  int64 `json:"offered"`
	Answered int64 `json:"answered"`
	// FirstUnanswered is the error of the first that failed.
	FirstUnanswered string `json:"first_unanswered,omitempty"`
}

// MaxProbes bounds the entries whose staleness a run measures, and so the size of a learner's Part.
const MaxProbes = 10_000

// ProgressUnit is the resolution of Progress.
const ProgressUnit = 100 * time.Microsecond

// Progress is when every Stride-th entry became readable on one learner.
type Progress struct {
	Learner string `json:"learner"`
	Stride  uint64 `json:"stride"`
	// First is the index of the first entry watched, a multiple of Stride.
	First uint64 `json:"first"`
	// Steps holds the time from each such entry to the next, in ProgressUnits; the first
	// counts from the start of load. Differences compress to about two bytes each.
	Steps []int64 `json:"steps"`
	// Size is the largest verified size that the learner stated.
	Size uint64 `json:"size"`
	// CutShort says that the machine's time ran out before the learner had had the scenario's patience.
	CutShort bool `json:"cut_short,omitempty"`
}

// Times gives the times at which entries First, First+Stride and so on became readable.
func (p Progress) Times() []time.Duration {
	times := make([]time.Duration, len(p.Steps))
	var now time.Duration
	for i, step := range p.Steps {
		now += time.Duration(step) * ProgressUnit
		times[i] = now
	}
	return times
}

// Event is one of the scenario's events as it really happened. Times count from the start of load.
type Event struct {
	Do     scenario.Action `json:"do"`
	Target string          `json:"target"`
	// Seats and Learners name the nodes that the target came to.
	Seats    []string `json:"seats,omitempty"`
	Learners []string `json:"learners,omitempty"`
	// At is when the fault began, and Ended when it was healed, its nodes were started
	// again or its learners were released. An action that has no length ends when it begins.
	At    time.Duration `json:"at"`
	Ended time.Duration `json:"ended"`
	// Recovered is when the voters hit were voting again, or nil if they never were.
	// The recovery of learners is worked out from their Progress.
	Recovered *time.Duration `json:"recovered,omitempty"`
	// Delayed is how long the event waited for another voter's recovery.
	Delayed  time.Duration `json:"delayed,omitempty"`
	HeldFrom *uint64       `json:"held_from,omitempty"`
	HeldTo   *uint64       `json:"held_to,omitempty"`
	Index    *uint64       `json:"index,omitempty"`
	// Setbacks are the tries of its operator's command that failed, oldest first.
	Setbacks []Setback `json:"setbacks,omitempty"`
}

// Setback is a run of tries that failed alike, from the start of the first to the end of the last.
type Setback struct {
	From   time.Duration `json:"from"`
	To     time.Duration `json:"to"`
	Tries  int           `json:"tries"`
	Reason string        `json:"reason"`
}
