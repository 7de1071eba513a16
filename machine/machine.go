// Package machine is the interface between Tally's log and an application's state.
//
// Every node runs its own Machine and gives it the same commands in the same order. The nodes
// compare state hashes, so a machine must be deterministic: its results and its snapshot's bytes
// may depend only on the commands so far, never on a clock, randomness, map order or the host.
//
// A small machine returns [Bytes] as its snapshot. A large one keeps its state in a [Memory],
// whose snapshots cost in proportion to what has changed.
package machine

import (
	"errors"
	"io"
)

// MaxResult is the most bytes that one command's result may have.
const MaxResult = 4096

// OverlongResult starts the text that takes the place of a result over MaxResult. The command has still taken effect.
const OverlongResult = "tally: the result was too long to keep: "

// DeniedResult is the result of a command that was logged after its submitter's last key was revoked.
// The state machine never gets that command. The ledger is told of it, and gives its own code for a denial instead.
const DeniedResult = "tally: denied, since the submitter has no listed key"

// Machine is a deterministic state machine.
//
// A node never calls Apply, Snapshot or Restore at the same time as another method.
// It calls Query from many goroutines at once. No method may keep or change its arguments.
type Machine interface {
	// Apply carries out the command at a log index, for the authenticated submitter. Any client
	// can put any bytes in the log, so a bad command gets a result that says so, and must not panic.
	// The result is stored beside the entry and goes back in the receipt, so its memory must not be reused.
	Apply(index uint64, submitter string, command []byte) (result []byte)

	// Query answers a read without changing the state. It decides what the caller may see.
	// Its errors should wrap ErrDenied, ErrNotFound or ErrBadQuery. The answer may be a slice of the state: the node copies it.
	Query(caller Caller, query []byte) ([]byte, error)

	// Snapshot freezes the present state. Commands wait for this call, so it should be quick.
	// The node reads the snapshot on another goroutine, while Apply goes on.
	Snapshot() Snapshot

	// Restore loads a snapshot's bytes into a machine that has applied nothing.
	Restore(snapshot io.Reader) error
}

// Prefetcher is a Machine whose state outgrows the processor's cache. Apply waits for one miss after
// another, while a short loop over many commands lets the processor wait for them all at once.
type Prefetcher interface {
	// Prefetch is shown a few dozen commands that Apply will probably get next, and reads what they will touch.
	// It must not change the state. It is called under the same rules as Apply, and on bytes as arbitrary.
	Prefetch(commands [][]byte)
}

// Quick is a Machine whose every query takes microseconds. Commands wait for the queries of the machine that
// applies them, so for any other machine a voter answers queries from a second copy of the state.
type Quick interface{ Quick() }

// Factory makes a machine in its first state. The issuer is the name that the genesis file
// gives the cluster's privileged submitter.
type Factory func(issuer string) Machine

// Caller is the authenticated sender of a query.
type Caller struct {
	Name string
	// ReadsAll is set for a role that may read everything. Any other caller may see only what is its own.
	ReadsAll bool
}

// Errors of Query that the API turns into its own codes.
var (
	ErrDenied   = errors.New("permission denied")
	ErrNotFound = errors.New("not found")
	ErrBadQuery = errors.New("bad query")
)
