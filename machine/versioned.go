package machine

import "tally/verify"

// Versioned is a Machine whose behaviour can change from one build to the next, and that sees the log's time.
//
// Every machine starts at version 1. A new build must apply old entries exactly as the old one did,
// so it keeps new behaviour, and even new commands, behind the version that Begin has given it.
// "tally upgrade finish" logs the next version once every node can run it. A new cluster starts at the newest.
//
// Its methods are called under the same rules as Apply.
type Versioned interface {
	Machine

	// Version is the newest version that this build can run.
	Version() uint64

	// Begin gives the terms for the entries that follow. A node calls it at the switch, whenever they
	// change, and after Restore. Convert the state here if the version is above t.Previous.
	Begin(t Terms)

	// Execute takes Apply's place once Begin has been called. Apply gets only entries from before the switch.
	Execute(step *Step, submitter string, command []byte) (result []byte)
}

// Terms are what the cluster has logged for its state machine. The machine may keep them.
type Terms struct {
	Version uint64
	// Previous is the version in force until now. After Restore it equals Version.
	Previous uint64
	// Index and Time are those of the entry that set the terms, or of the snapshot.
	Index uint64
	Time  int64
	// Secret is the same on every node, and unknown to clients. It can key hashes that they must not predict.
	Secret [32]byte
	// Bounds are the limits that the operator has set, by name. The machine has its own default for any other.
	Bounds map[string]uint64
}

// Step is the entry that is being applied. It is good only until the call returns.
type Step struct {
	Index uint64
	// Time is the entry's certified time in Unix milliseconds. It is the same on every node, and never goes back.
	Time int64
	// IDTime is the time in the id of a command's entry, in Unix milliseconds by its sender's clock. It is zero in a tick.
	IDTime int64
	// AttachmentSize is the length of the entry's attachment, which a thin learner knows too.
	AttachmentSize int
	// Leaf is the entry's leaf hash in the log, which covers its id, submitter, command and attachment.
	Leaf verify.Hash
	// Unknown, unless it is nil, says that the log lists every credential and invitation, and has none of this owner's.
	Unknown func(owner string) bool
	// Lines starts empty. The machine appends one for each account that it changes, in any order, up to MaxLines.
	// They are stored beside the result, and each can be proved without showing the others.
	Lines []Line
}

// Line is what one entry did to one account.
type Line = verify.Line

// MaxLines is the most lines that one entry may have.
const MaxLines = verify.MaxLines

// Timed is a Versioned machine that has work to do when a time comes, such as letting holds expire.
type Timed interface {
	// Due is the time of the earliest such work, if there is any. A voter then logs the time, even if nothing else happens.
	// It may be called after every entry, so it must be quick.
	Due() (time int64, any bool)
	// Tick is called for an entry that logs the time, if work is due by then. It may leave some for the next.
	Tick(step *Step)
}

// Bounded is a Versioned machine with limits that the operator may change, by "tally bounds".
type Bounded interface {
	// Bounds gives each limit's name and default. It must not depend on the state.
	Bounds() map[string]uint64
}
