// Package record holds what a lab run's clients sent and got back.
//
// A Record is everything that one machine saw. It is compact, about 56 bytes a command with
// no pointers for the collector to follow, and never leaves its machine. A Part is the small
// remainder of a judged Record, which does. All times count from the start of load, on the
// recording machine's monotonic clock.
package record

import (
	"encoding/binary"
	"time"

	"tally/verify"
)

// Record is what one machine's clients and readers saw.
type Record struct {
	Genesis verify.Genesis
	Warmup  time.Duration
	// Stride is the distance between the entries whose staleness is measured.
	Stride uint64

	// Driver says that this machine sent commands, which are in the log from index Funded on.
	Driver bool
	Funded uint64
	// Before and After count other machines' commands, numbered below and above this one's.
	Before, After uint64
	// Commands is indexed by the number in each command's id, less Before.
	Commands []Command
	Resends  []Resend
	// ConfirmWait is the time from a receipt until a second voter had confirmed its result, for some commands after the warm-up.
	ConfirmWait Histogram

	// Nodes names the nodes that Read.Node counts through.
	Nodes    []string
	Reads    []Read
	Learners []Progress
	// FirstUnanswered is why the first of the scenario's reads to fail did so.
	FirstUnanswered string
	// Certificates holds each distinct certificate that came with a receipt or a proof.
	Certificates map[verify.Certificate]time.Duration
	// Handovers holds the proofs of membership changes that each learner gave at the end.
	Handovers map[string][]verify.Handover

	// Findings are what was wrong on its face, such as an answer that did not verify.
	Findings Findings
}

// Answer is the outcome of sending a command once.
type Answer struct {
	// Ended is when the verified receipt came, or the command was given up.
	Ended time.Duration
	// Index, Leaf and Result are the receipt's.
	Index        uint64
	Leaf, Result Digest
	Saved        bool
	// Failure says why not.
	Failure Failure
}

// Command is one distinct id that was offered.
type Command struct {
	Scheduled, Sent time.Duration
	Answer
	Region uint8
}

// Resend is the outcome of sending a command again under its id. One that never ended is there too.
type Resend struct {
	Number uint64
	Answer
}

// Question is what a read asks for.
type Question uint8

// The questions. They are in the order of a scenario's mix.
const (
	AskBalance Question = iota
	AskEntry
	AskHistory
	AskProof
)

func (q Question) String() string {
	return [...]string{"balance", "entry", "history", "proof"}[q]
}

// Reason is why a read was made.
type Reason uint8

// The reasons.
const (
	// Traffic is a scenario's read that waits for nothing; only these count toward read latency.
	Traffic Reason = iota
	// OwnWrite is a scenario's read that waits for the write just receipted.
	OwnWrite
	// Watch follows a learner's progress.
	Watch
	// Audit is made after the load, for the checks alone.
	Audit
)

// HistoryDepth is how many entries a history read asks for.
const HistoryDepth = 10

// Read is one question to one node.
type Read struct {
	Scheduled, Sent, Ended time.Duration
	// Subject is the account or index asked about, and MinSize the verified size asked for.
	Subject, MinSize uint64

	// Size and Root are the verified prefix that the answer states.
	Size uint64
	Root Digest
	// Value is the balance, the leaf of the entry or proof, or the HistoryDigest.
	Value Digest

	Node     uint16
	Question Question
	Reason   Reason
	// Answered is false if the node refused or did not reply, and TimedOut tells which.
	Answered, TimedOut bool
	// Found is false if the node answered that there is no such account or entry.
	Found bool
}

// Offered reports whether the read is one of the scenario's, and not the lab's own.
func (r *Read) Offered() bool { return r.Reason == Traffic || r.Reason == OwnWrite }

// Entry is one entry of the log as it was read back after the load.
type Entry struct {
	verify.Entry
	Result []byte
	// Hash is Entry.Leaf(), which the readers work out side by side.
	Hash verify.Hash
}

// NewEntry hashes an entry.
func NewEntry(e verify.Entry, result []byte) Entry { return Entry{e, result, e.Leaf()} }

// Digest is 64 bits that stand for a longer value. The checks look for bugs and not for
// forgeries, so that is enough.
type Digest uint64

// Short gives the digest of a hash.
func Short(h verify.Hash) Digest { return Digest(binary.BigEndian.Uint64(h[:])) }

// DigestOf gives the digest of a few bytes.
func DigestOf(data []byte) Digest { return Short(verify.LeafHash(data)) }

// Step is one entry of an account's history.
type Step struct {
	Index uint64
	Leaf  Digest
}

// HistoryDigest gives the digest of a history, newest entry first.
func HistoryDigest(steps []Step) Digest {
	var data []byte
	for _, step := range steps {
		data = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, step.Index), uint64(step.Leaf))
	}
	return DigestOf(data)
}

const numberBits = 40

// NewID makes the id of the command with a given number. Carrying the number saves a table
// of all ids. It is masked, so that the id looks as random to the cluster as any other.
func NewID(unixMilli int64, random, number uint64) verify.ID {
	var bits [10]byte
	binary.BigEndian.PutUint64(bits[:], random)
	id := verify.NewID(unixMilli, bits)
	kept := binary.BigEndian.Uint64(id[8:]) >> numberBits << numberBits
	binary.BigEndian.PutUint64(id[8:], kept|(number^mask(id)))
	return id
}

// Number gives the number that NewID put into an id.
func Number(id verify.ID) uint64 {
	return binary.BigEndian.Uint64(id[8:])&(1<<numberBits-1) ^ mask(id)
}

func mask(id verify.ID) uint64 {
	const golden = 0x9e3779b97f4a7c15
	return binary.BigEndian.Uint64(id[3:]) * golden >> (64 - numberBits)
}
