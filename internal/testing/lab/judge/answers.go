package judge

import (
	"cmp"
	"slices"

	"tally/internal/testing/lab/record"
	"tally/verify"
)

// answers judges the reads: P2, P3, P5, the ledger's answers and conservation.
type answers struct {
	*record.Findings
	nodes  []string
	ledger *reference
	// bySize holds all answers, and byIndex those that show one entry.
	bySize, byIndex queue[*record.Read]
	// surplus is how much more the audited accounts hold than the reference ledger's.
	surplus int64
}

func newAnswers(f *record.Findings, rec *record.Record, ledger *reference) answers {
	a := answers{Findings: f, nodes: rec.Nodes, ledger: ledger}
	var all, entries []*record.Read
	for i := range rec.Reads {
		read := &rec.Reads[i]
		if !read.Answered {
			continue
		}
		all = append(all, read)
		a.checkBounds(read)
		if showsEntry(read) && read.Found {
			entries = append(entries, read)
		}
		if read.Question == record.AskHistory {
			ledger.remember(read.Subject)
		}
	}
	a.checkNeverShrinks(all)
	a.bySize = newQueue(all, func(r *record.Read) uint64 { return r.Size })
	a.byIndex = newQueue(entries, func(r *record.Read) uint64 { return r.Subject })
	return a
}

func showsEntry(read *record.Read) bool {
	return read.Question == record.AskEntry || read.Question == record.AskProof
}

// promise gives the check that a wrong entry breaks. Entries are audited on the voters, to
// see that they still hold what was saved.
func promise(read *record.Read, otherwise record.Check) record.Check {
	if read.Reason == record.Audit && showsEntry(read) {
		return record.Saved
	}
	return otherwise
}

// checkBounds holds an answer against the verified size that it states itself.
func (a *answers) checkBounds(read *record.Read) {
	node := a.nodes[read.Node]
	a.Count(record.NeverWrong, 1)
	switch {
	case read.Size < read.MinSize:
		a.Fail(record.NeverWrong, "%s was asked for size %d or more, and answered from size %d", node, read.MinSize, read.Size)
	case showsEntry(read) && read.Found && read.Subject >= read.Size:
		a.Fail(record.NeverWrong, "%s served entry %d, having verified only %d entries", node, read.Subject, read.Size)
	case showsEntry(read) && !read.Found && read.Subject < read.Size:
		a.Fail(promise(read, record.Prefix), "%s has verified %d entries, yet lacks entry %d", node, read.Size, read.Subject)
	}
}

// checkNeverShrinks is P3: no answer states less than one that was complete before it was asked for.
func (a *answers) checkNeverShrinks(all []*record.Read) {
	bySent, byEnded := slices.Clone(all), slices.Clone(all)
	slices.SortFunc(bySent, func(x, y *record.Read) int { return cmp.Compare(x.Sent, y.Sent) })
	slices.SortFunc(byEnded, func(x, y *record.Read) int { return cmp.Compare(x.Ended, y.Ended) })
	exposed := make([]uint64, len(a.nodes))
	for _, read := range bySent {
		for ; len(byEnded) > 0 && byEnded[0].Ended < read.Sent; byEnded = byEnded[1:] {
			exposed[byEnded[0].Node] = max(exposed[byEnded[0].Node], byEnded[0].Size)
		}
		a.Count(record.Prefix, 1)
		if read.Size < exposed[read.Node] {
			a.Fail(record.Prefix, "%s had exposed %d entries, and at %v answered from %d", a.nodes[read.Node], exposed[read.Node], read.Sent, read.Size)
		}
	}
}

// entry is P2 for the answers that showed this index.
func (a *answers) entry(index uint64, leaf record.Digest) {
	for _, read := range a.byIndex.due(index) {
		check := promise(read, record.OneHistory)
		a.Count(check, 1)
		if read.Value != leaf {
			a.Fail(check, "%s showed, at %v, another entry at index %d than the log holds", a.nodes[read.Node], read.Ended, index)
		}
	}
}

// prefix judges the answers that state this size.
func (a *answers) prefix(size uint64, root func() verify.Hash) {
	for _, read := range a.bySize.due(size) {
		a.Count(record.OneHistory, 1)
		if read.Root != record.Short(root()) {
			a.Fail(record.OneHistory, "%s stated, at %v, another root for size %d than the log has", a.nodes[read.Node], read.Ended, size)
		}
		if read.Question == record.AskBalance || read.Question == record.AskHistory {
			a.checkAccount(read)
		}
	}
}

func (a *answers) checkAccount(read *record.Read) {
	node := a.nodes[read.Node]
	account, open := a.ledger.accounts.get(read.Subject)
	a.Count(record.Ledger, 1)
	switch {
	case read.Found != open:
		a.Fail(record.Ledger, "%s at size %d says that account %d is open: %t; the reference ledger says %t", node, read.Size, read.Subject, read.Found, open)
	case !open:
	case read.Question == record.AskBalance && int64(read.Value) != account.balance:
		a.Fail(record.Ledger, "%s at size %d gives account %d a balance of %d, and the reference ledger %d", node, read.Size, read.Subject, int64(read.Value), account.balance)
	case read.Question == record.AskHistory && read.Value != record.HistoryDigest(a.ledger.histories[read.Subject].newestFirst()):
		a.Fail(record.Ledger, "%s at size %d gives account %d another history than the reference ledger", node, read.Size, read.Subject)
	}
	if read.Reason == record.Audit && read.Question == record.AskBalance {
		a.Count(record.Conservation, 1)
		a.surplus += int64(read.Value) - account.balance
	}
}

func (a *answers) finish(size uint64) {
	for _, read := range a.bySize.items {
		a.Fail(record.NeverWrong, "%s stated at %v that it had verified %d entries, but the log has only %d", a.nodes[read.Node], read.Ended, read.Size, size)
	}
	a.checkConservation()
}

// checkConservation adds up the cluster's own balances for the audited accounts, and the reference's for the rest.
func (a *answers) checkConservation() {
	if total := a.ledger.total() + a.surplus; total != 0 {
		a.Fail(record.Conservation, "the balances add up to %d, not to zero", total)
	}
}
