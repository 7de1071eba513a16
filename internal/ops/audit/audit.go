// Package audit checks a copy of the log against the genesis, and names the first bad index.
// A log that is cut at a certificate is a true log too, so a copy is sound only against an end from outside it.
//
// Each kind of copy has a reader that proves its entries certified. They all feed one replay,
// which runs the state machine and compares every stored result and every agreed state hash.
// An audit changes nothing, and its memory grows only with the state. It keeps old references as a voter does, in a folder of its own.
package audit

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/machine"
	"tally/verify"
)

// Options is what the auditor brings.
type Options struct {
	Genesis verify.Genesis
	// Machine is the state machine that the genesis names. Without it, results are not checked.
	Machine machine.Factory
	// Against are certificates that the auditor holds. The copy must reach each, and have its root there.
	Against []verify.Tail
	// End is where the cluster said that the log ended, or its archive, as the audit began. A copy that ends earlier may only lag, so it is incomplete.
	End *verify.Tail
	// NoEnd says why the cluster gave none.
	NoEnd error
	// Rehearse goes on, after a sound replay, to try the upgrade to this build's rules and state machine. Any copy will do for that, so it needs no end.
	Rehearse bool
	// Runs is a folder in which the runs of old references are made, and stay. Without it they go in a temporary one.
	Runs string
	// Progress, if set, is told how many more bytes have been checked.
	Progress func(bytes int64)
}

// Report is what an audit found. The entries from First up to Size are certified.
type Report struct {
	Cluster verify.ClusterID `json:"cluster"`
	First   uint64           `json:"first"`
	Size    uint64           `json:"size"`
	Root    verify.Hash      `json:"root"`  // of the log at Size
	Bytes   int64            `json:"bytes"` // of commands and attachments
	// GivenUp counts the entries between First and Size that an archive has lost for good.
	GivenUp uint64 `json:"given_up,omitempty"`
	// Unsealed counts the entries after Size that lie in an archive's packs, and were not read, since no seal covers them.
	Unsealed uint64 `json:"unsealed,omitempty"`
	// Withheld counts the entries whose attachment was there only as a hash.
	Withheld uint64 `json:"withheld"`
	// Replayed counts the last entries before Size, whose results the state machine gave again.
	Replayed uint64 `json:"replayed"`
	// StateHashes counts the checkpoints where the replay matched the hash that two seats logged.
	StateHashes uint64 `json:"state_hashes"`
	// Searches counts the voters' searches of old references that were made again. SearchesInPart counts those that also reach into runs from before the replay.
	Searches       uint64 `json:"searches,omitempty"`
	SearchesInPart uint64 `json:"searches_in_part,omitempty"`
	// CertifiedAt is the log time of the certificate that the copy was last checked under.
	CertifiedAt time.Time `json:"certified_at,omitzero"`
	// Against lists the sizes of the ends from outside that the copy matched.
	Against []uint64 `json:"against,omitempty"`
	// Rehearsed names the versions that an upgrade was tried to.
	Rehearsed string `json:"rehearsed,omitempty"`

	Verdict Verdict `json:"verdict"`
	// Gaps say why the verdict is Incomplete.
	Gaps  []string `json:"gaps,omitempty"`
	Fault *Fault   `json:"fault,omitempty"`
}

// Verdict sums up a report, for the entries from its First up to its Size.
type Verdict string

// The verdicts.
const (
	Sound      Verdict = "sound"
	Incomplete Verdict = "incomplete" // nothing is wrong with what was checked, but that is too little
	Bad        Verdict = "bad"
)

// Fault is the first place where a copy is wrong, or cannot be proved right.
type Fault struct {
	Index  uint64 `json:"index"`
	Reason string `json:"reason"`
}

func (f *Fault) Error() string { return fmt.Sprintf("first bad index %d: %s", f.Index, f.Reason) }

func faultAt(index uint64, format string, args ...any) *Fault {
	return &Fault{index, fmt.Sprintf(format, args...)}
}

// finish puts a fault in the report. Any other error means that the audit could not be done.
func (r *replay) finish(err error) (Report, error) {
	r.report.Size, r.report.Root = r.entries.Size(), r.entries.Root()
	if err == nil {
		err = r.conclude()
	}
	switch {
	case errors.As(err, &r.report.Fault):
		r.report.Verdict, err = Bad, nil
	case err != nil || len(r.report.Gaps) > 0:
		r.report.Verdict = Incomplete
	default:
		r.report.Verdict = Sound
	}
	return r.report, errors.Join(err, r.runs.close())
}

// conclude judges a copy that has been read to its end.
func (r *replay) conclude() error {
	if err := r.compareHeld(); err != nil {
		return err
	}
	for _, held := range slices.Backward(r.against) {
		if !r.isEnd(held) {
			return faultAt(r.report.Size, "the copy ends here, and a certificate that you gave has %d entries", held.Size)
		}
		r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("the entries from index %d up to %d, which the cluster has and this copy lacks; "+
			"if it is meant to be older, give --against a receipt or certificate of its time", r.report.Size, held.Size))
	}
	if o := r.options; len(o.Against) == 0 && o.End == nil && !o.Rehearse {
		r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("whether the copy was cut short, since %v; give --against a receipt or certificate that it should reach",
			cmp.Or(o.NoEnd, errors.New("nothing outside it says where it should end"))))
	}
	if r.report.Size == r.report.First {
		r.report.Gaps = append(r.report.Gaps, "the copy holds no entries")
	}
	if r.options.Machine == nil {
		r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("no result or state hash was checked: this build has no state machine %q", r.options.Genesis.Machine))
	} else if r.options.Rehearse && r.applier != nil {
		return r.rehearse()
	}
	return nil
}

func (r *replay) isEnd(t verify.Tail) bool {
	return r.options.End != nil && t == *r.options.End && !slices.Contains(r.options.Against, t)
}

// compareHeld checks the auditor's certificates that the replay has reached.
func (r *replay) compareHeld() error {
	for ; len(r.against) > 0 && r.against[0].Size <= r.entries.Size(); r.against = r.against[1:] {
		held, whose := r.against[0], "a certificate that you gave"
		if r.isEnd(held) {
			whose = "the cluster's log"
		}
		switch {
		case held.Size < r.entries.Size():
			r.report.Gaps = append(r.report.Gaps, fmt.Sprintf("%s, of %d entries, ends before the copy starts", whose, held.Size))
		case held.Root != r.entries.Root():
			return faultAt(r.report.First, "the copy's first %d entries are not those of %s", held.Size, whose)
		default:
			r.report.Against = append(r.report.Against, held.Size)
		}
	}
	return nil
}

func (r *replay) certifiedBy(c verify.Tail) {
	if c.Time != 0 {
		r.report.CertifiedAt = time.UnixMilli(c.Time).UTC()
	}
}
