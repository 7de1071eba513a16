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
	// Full can be read to its end.
	Full Kind = iota
	// Damaged cannot be read to its end, so it may be of another history.
	Damaged
)

// Match is what the archive has just been seen to hold of some entries. Each shows more than the one before.
type Match uint8

// The matches.
const (
	// Unseen is an archive that lacks them, has others in their place, does not answer, or was not asked.
	Unseen Match = iota
	// GivenUp is an operator's word that the archive has lost them for good. That is no copy.
	GivenUp
	// Listed is objects with the right names.
	Listed
	// Bytes adds that every byte was read from the medium and verified.
	Bytes
)

// Evidence is all that is known of a range of entries that a node would lose. Its zero value keeps them.
type Evidence struct {
	Purpose Purpose
	Kind    Kind
	Archive Match
	// Doubted says that the archive is known to miss objects, of any range.
	Doubted bool
	// Unique says that the node has bytes of the range which the other copies do without, though their roots are the same.
	Unique bool
	// Voters is how many seated voters, other than this node, have just read the range from their disks, under the same root.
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
	// SetAside lets them leave the log, but not the disk. Others hold those indexes, perhaps with another history, or they were given up.
	SetAside
	// Delete lets them go.
	Delete
)

// Decide is the rule for every deletion of entries.
func Decide(e Evidence) Verdict {
	switch {
	case e.Unique:
		return Keep
	case e.Purpose == Automatic && (e.Doubted || e.Kind == Damaged):
		return Keep // Whatever went wrong may spread, and nobody is watching.
	case e.Purpose == Automatic && e.Archive == GivenUp:
		return SetAside // The archive will never have them, so they would hold up every later prune.
	case !e.archived() && (e.Purpose == Automatic || e.Voters < EnoughVoters):
		return Keep
	case e.Kind == Damaged:
		return SetAside
	}
	return Delete
}

// archived reports whether the match is enough for the archive to count as a copy.
func (e Evidence) archived() bool {
	// A name is no copy, so it does only where nothing is deleted.
	return e.Archive == Bytes || e.Archive == Listed && (e.Purpose == Warning || e.Kind == Damaged)
}

// wouldDelete reports whether a match would be enough.
func (e Evidence) wouldDelete(m Match) bool {
	e.Archive = m
	return Decide(e) == Delete
}
