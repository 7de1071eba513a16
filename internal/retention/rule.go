package retention

// Purpose says who asks, and so what a wrong answer would cost.
type Purpose uint8

// The purposes.
const (
	// Automatic is a node that deletes by itself. It counts only the archive, or two nodes could each rely on the other.
	Automatic Purpose = iota
	// Requested is an operator who is about to delete.
	Requested
	// Warning is a quick look that deletes nothing.
	Warning
)

// Kind is what a node holds of some entries.
type Kind uint8

// The kinds.
const (
	// Full is every byte.
	Full Kind = iota
	// Thin lacks the attachments, so the archive cannot be filled from it.
	Thin
	// Remnant is the end of the pack in which a live log starts. The archive takes only whole packs.
	Remnant
	// Damaged cannot be read to its end, so it may be of another history.
	Damaged
)

// Match is what the archive has just been seen to hold of some entries. Each shows more than the one before.
type Match uint8

// The matches.
const (
	// Unseen is an archive that lacks them, has others in their place, does not answer, or was not asked.
	Unseen Match = iota
	// GivenUp is an operator's word that the archive has lost them for good.
	GivenUp
	// Listed is objects with the right names.
	Listed
	// Roots adds that each pack's head has the node's own roots.
	Roots
	// Bytes adds that every byte was read and verified.
	Bytes
)

// Evidence is all that is known of a range of entries that a node would lose. Its zero value keeps them.
type Evidence struct {
	Purpose Purpose
	Kind    Kind
	Archive Match
	// Doubted says that the archive is known to miss objects, of any range.
	Doubted bool
	// Watched says that two voters held the range a moment ago. They compare its bytes before they drop it.
	Watched bool
	// Voters is how many seated voters, other than this node, have just shown that they hold the range, with the same root.
	Voters int
}

// EnoughVoters is how many other voters stand in for the archive. That is a quorum, which is what a receipt promises.
const EnoughVoters = 2

// Verdict is what may become of the entries. Each allows more than the one before.
type Verdict uint8

// The verdicts.
const (
	// Keep leaves them where they are, since they may be the last copy.
	Keep Verdict = iota
	// SetAside lets them leave the log, but not the disk. Others hold those indexes, perhaps with another history.
	SetAside
	// Delete lets them go.
	Delete
)

// Decide is the rule for every deletion of entries.
func Decide(e Evidence) Verdict {
	switch {
	case e.Purpose == Automatic && (e.Doubted || e.Kind == Damaged):
		return Keep // Whatever went wrong may spread, and nobody is watching.
	case !e.archived() && (e.Purpose == Automatic || e.Voters < EnoughVoters):
		return Keep
	case e.Kind == Damaged:
		return SetAside
	}
	return Delete
}

// archived reports whether the match is enough for the archive to count as a copy.
func (e Evidence) archived() bool {
	switch {
	case e.Archive == Bytes:
		return true
	case e.Archive == GivenUp: // What could fill the gap must do so first.
		return e.Kind == Thin || e.Kind == Remnant
	case e.Archive == Unseen:
		return false
	case e.Purpose == Warning || e.Kind == Damaged: // Neither ends in a deletion.
		return true
	}
	// A name is no copy. Hundreds of learners could not all read the bytes, so roots do where a voter reads them, or this node has none to give.
	return e.Archive == Roots && (e.Kind == Thin || e.Watched && e.Purpose == Automatic)
}

// wouldDelete reports whether a match would be enough, so that a caller can choose the cheapest comparison.
func (e Evidence) wouldDelete(m Match) bool {
	e.Archive = m
	return Decide(e) == Delete
}
