package node

import (
	"cmp"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/voter"
)

// holdings is the one place in which a voter says why it could not carry the log with just one other.
// Each part gives its own reason, and none depends on what another voter lacks.
func (n *node) holdings(voting voter.Status) *tallyv1.Holdings {
	h := &tallyv1.Holdings{CertifiedSize: voting.Certified.Size, InMemory: n.store.Status().Space.InMemory}
	add := func(part, reason string) {
		if reason != "" {
			h.Shortfalls = append(h.Shortfalls, &tallyv1.Shortfall{Part: part, Reason: reason})
		}
	}
	state := n.replica.Status()
	add(admin.PartVotes, waitingFor(voting, n.store.Whole()))
	add(admin.PartState, cmp.Or(state.Halted, state.NotReady))
	add(admin.PartLog, n.unbacked())
	if n.voter.OutrunsLog() {
		add(admin.PartJournal, "it votes, but has yet to apply much of what it has signed")
	}
	if err := n.runs.Shortfall(); err != nil {
		add(admin.PartRuns, err.Error())
	}
	if searched, err := n.store.RootsShortfall(); err != nil {
		h.Shortfalls = append(h.Shortfalls, &tallyv1.Shortfall{Part: admin.PartRoots, Reason: err.Error(), SoughtInVain: searched})
	}
	return h
}

func (n *node) unbacked() string {
	if n.keeper.Unbacked() && (n.keeper.KeepsArchive() || n.replica.View().Facts.ArchivePlace() != "") {
		return "it votes, but has yet to find the entries before its log in the archive, so another voter may hold their last copy"
	}
	return ""
}
