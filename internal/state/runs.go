package state

import (
	"tally/internal/references"
	"tally/machine"
	"tally/verify"
)

func runsOf(m machine.Machine) references.Ledger {
	if keeps, ok := m.(references.Machine); ok {
		return keeps.UseRuns(m)
	}
	return nil
}

// Runs is the machine's side of the runs of old references, or nil if it keeps none.
func (a *Applier) Runs() references.Ledger { return a.runs }

// Catalog lists those runs. It is nil while no batch needs a search.
func (a *Applier) Catalog() *references.Catalog {
	if a.runs == nil {
		return nil
	}
	return a.runs.Catalog()
}

// tellRuns passes on a search or a claim.
func (a *Applier) tellRuns(e verify.Entry) {
	switch {
	case a.runs == nil:
	case e.Kind == verify.KindSearch:
		a.runs.TakeSearch(e.Command)
	default:
		if claim, err := references.ParseClaim(e.Command); err == nil {
			a.runs.TakeClaim(&a.step, e.Submitter, claim)
		}
	}
}
