// Package audit checks a copy of the log against the genesis alone, and names the first bad index.
//
// Each kind of copy has a reader that proves its entries certified. They all feed one replay,
// which runs the state machine and compares every stored result and every agreed state hash.
// An audit changes nothing, and its memory does not grow with the log.
package audit

import (
	"errors"
	"fmt"

	"tally/machine"
	"tally/verify"
)

// Options is what the auditor brings.
type Options struct {
	Genesis verify.Genesis
	// Machine is the state machine that the genesis names. Without it, results are taken as they are stored.
	Machine machine.Factory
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
	// Withheld counts the entries whose attachment was there only as a hash.
	Withheld uint64 `json:"withheld"`
	// Replayed counts the last entries before Size, whose results the state machine gave again.
	Replayed uint64 `json:"replayed"`
	// StateHashes counts the checkpoints where the replay matched the hash that two seats logged.
	StateHashes uint64 `json:"state_hashes"`
	Fault       *Fault `json:"fault,omitempty"`
}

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
	if errors.As(err, &r.report.Fault) {
		err = nil
	}
	return r.report, err
}
