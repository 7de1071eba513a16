// Package referencestest makes the log of a ledger that has small runs, with no cluster.
package referencestest

import (
	"strconv"
	"time"

	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// Books is a log, and the state after it.
type Books struct {
	*state.Applier
	Entries  []verify.Entry
	Outcomes [][]byte
}

// New books ann's notes from 0 up to 256, of which the first 128 are then in two sealed runs.
func New() *Books {
	b := &Books{Applier: state.NewApplier(ledger.Factory(logtest.Issuer))}
	b.amend(b.Facts().Upgrade(b.Version(), logtest.Start, verify.Hash{'s'})...)
	b.amend(b.Facts().Get(verify.FactBounds, "recent_references").Set(verify.Number(128)))
	for n := range 256 {
		b.Append(Note("ann", n))
	}
	return b
}

// Note is a command that books a numbered reference, and does nothing else.
func Note(submitter string, n int) verify.Entry {
	c := ledger.Referenced{Reference: ledger.Reference{Text: strconv.Itoa(n), Date: time.UnixMilli(logtest.Start)}, Command: ledger.Note("")}
	return verify.Entry{Kind: verify.KindCommand, Submitter: submitter, Command: c.Encode()}
}

// Append applies an entry, and gives its result.
func (b *Books) Append(e verify.Entry) []byte {
	outcome := logtest.Must(b.Apply(uint64(len(b.Entries)), e, e.Leaf()))
	b.Entries, b.Outcomes = append(b.Entries, e), append(b.Outcomes, outcome)
	return verify.ResultOf(outcome)
}

func (b *Books) amend(changes ...verify.Change) {
	b.Append(verify.Entry{Kind: verify.KindFacts, Submitter: "a", Command: verify.Amendment{Changes: changes}.Append(nil)})
}

// Claim has two seats log the root of each sealed run, without so many of its rows.
func (b *Books) Claim(without int) {
	for _, run := range b.Catalog().Runs {
		id, _ := runs.Encode(run.Number, runs.ReadRows(run, b.Runs().ReadRun)[without:])
		for _, seat := range []string{"a", "b"} {
			b.Append(verify.Entry{Kind: verify.KindRun, Submitter: seat, Command: references.Claim{Number: id.Number, Root: id.Root}.Append(nil)})
		}
	}
}

// Drop logs the time at which the claimed runs leave memory.
func (b *Books) Drop() { b.amend(state.TimeChange(b.Time() + references.GraceMS)) }
