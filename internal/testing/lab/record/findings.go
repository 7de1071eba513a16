package record

import "fmt"

// Check names one promise or other property that a run is judged by.
type Check string

// The checks. contributing/lab-checks.md says what each one demands.
const (
	Saved        Check = "P1"
	OneHistory   Check = "P2"
	Prefix       Check = "P3"
	Membership   Check = "P4"
	NeverWrong   Check = "P5"
	Restore      Check = "P6"
	Once         Check = "P7"
	Ledger       Check = "ledger"
	Conservation Check = "conservation"
	RealTime     Check = "real_time"
	CatchUp      Check = "catch_up"
)

// Checks lists every check, in the order of a report.
var Checks = []Check{Saved, OneHistory, Prefix, Membership, NeverWrong, Restore, Once, Ledger, Conservation, RealTime, CatchUp}

// detailsKept bounds the violations spelt out for one check: a single bug can break millions of cases.
const detailsKept = 10

// Violation is one case in which a promise did not hold.
type Violation struct {
	Promise Check  `json:"promise"`
	Detail  string `json:"detail"`
}

// Findings is the outcome of checks. The zero value is ready for use.
type Findings struct {
	// Cases counts what each check judged, and Failures how much of that it rejected.
	Cases    map[Check]int64 `json:"cases"`
	Failures map[Check]int64 `json:"failures,omitempty"`
	// Violations spells out the first few failures of each check.
	Violations []Violation `json:"violations,omitempty"`
	// Unjudged says what a check could not look at, because a machine was lost or ran out of time.
	Unjudged []Violation `json:"not_judged,omitempty"`
}

// Count notes that a check judged n more cases.
func (f *Findings) Count(check Check, n int64) {
	if f.Cases == nil {
		f.Cases = map[Check]int64{}
	}
	f.Cases[check] += n
}

// Fail notes a violation.
func (f *Findings) Fail(check Check, format string, args ...any) {
	if f.Failures == nil {
		f.Failures = map[Check]int64{}
	}
	if f.Failures[check]++; f.Failures[check] <= detailsKept {
		f.Violations = append(f.Violations, Violation{check, fmt.Sprintf(format, args...)})
	}
}

// Skip notes something that a check could not judge. That is no violation, and no pass.
func (f *Findings) Skip(check Check, format string, args ...any) {
	f.Unjudged = append(f.Unjudged, Violation{check, fmt.Sprintf(format, args...)})
}

// Doubt is Fail if the evidence is whole, and otherwise Skip.
func (f *Findings) Doubt(whole bool, check Check, format string, args ...any) {
	if whole {
		f.Fail(check, format, args...)
	} else {
		f.Skip(check, "as far as the records go, "+format, args...)
	}
}

// Merge adds another machine's findings.
func (f *Findings) Merge(other Findings) {
	for check, n := range other.Cases {
		f.Count(check, n)
	}
	f.Unjudged = append(f.Unjudged, other.Unjudged...)
	spelt := map[Check]int64{}
	for _, v := range other.Violations {
		f.Fail(v.Promise, "%s", v.Detail)
		spelt[v.Promise]++
	}
	for check := range spelt {
		f.Failures[check] += max(0, other.Failures[check]-spelt[check])
	}
}
