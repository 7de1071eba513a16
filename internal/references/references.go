// Package references is what the ledger and the voters agree on about old references.
//
// The ledger holds its newest references in memory. It gathers older ones into numbered runs, which the log alone fixes.
// Each voter writes a sealed run to its disk and logs a [Claim] of its root. Once two seats agree, the root is
// part of the state, and [GraceMS] later every node drops the run from memory.
//
// Applying never reads a disk. A voter looks up the references of a batch before it is ordered, and logs
// that [Search] at the batch's head. The ledger alone owns the rule that nothing is booked twice: it takes a
// reference for new only if its memory and a search together cover every run.
//
// Package runs has the files, and package keeper a voter's work on them.
package references

import (
	"encoding/binary"
	"math"

	"tally/machine"
	"tally/verify"
)

// GraceMS is how long a run stays in memory after two seats have stored it, and so how long a search is good for.
const GraceMS = 5000

// AlarmMissing is raised by a voter that cannot search all runs yet.
const AlarmMissing = "runs_missing"

// ForGood is the capacity of runs that are never forgotten, either for room or for their age.
const ForGood = math.MaxUint64

// RowSize is the size of a Row.
const RowSize = 32

// Row is a key of 16 bytes, and what the ledger knows of it. Of two rows with one key, that of the later run counts,
// and within a run the greater.
type Row [RowSize]byte

// Key is a keyed hash, so keys are spread evenly whatever clients do.
type Key [16]byte

// Prefix is the start of a key. Searches go by it, which halves what they add to the log.
type Prefix uint64

// Key is the row's key.
func (r *Row) Key() Key { return Key(r[:]) }

// Prefix is that of the row's key.
func (r *Row) Prefix() Prefix { return Prefix(binary.BigEndian.Uint64(r[:])) }

// Prefix is the key's first eight bytes.
func (k Key) Prefix() Prefix { return Prefix(binary.BigEndian.Uint64(k[:])) }

// Run is what the state holds of a sealed run.
type Run struct {
	Number uint64
	Rows   int // before those with equal keys are reduced to one
	// Root is zero until two seats have claimed the same. Until is then the time at which the run may leave memory.
	Root  verify.Hash
	Until int64
}

// Stored reports whether two seats have the run on their disks.
func (r Run) Stored() bool { return r.Root != verify.Hash{} }

// Catalog is the runs of one state. It never changes.
type Catalog struct {
	// Runs are those that are sealed and not forgotten, numbered from First. Those from Resident on are still in memory.
	Runs            []Run
	First, Resident uint64
	// Capacity is how many rows all runs may have, or [ForGood].
	Capacity uint64
	Keys     Keys
}

// Next is the number of the run that is still being filled.
func (c *Catalog) Next() uint64 { return c.First + uint64(len(c.Runs)) }

// Run finds a run by its number.
func (c *Catalog) Run(number uint64) (_ Run, sealed bool) {
	if number < c.First || number >= c.Next() {
		return Run{}, false
	}
	return c.Runs[number-c.First], true
}

// KeptUntil is a log time before which the runs from a number on will not leave memory. It takes the log time
// and the newest entry's time of the catalog's state.
func (c *Catalog) KeptUntil(number uint64, logTime, entryTime int64) int64 {
	switch run, sealed := c.Run(max(number, c.First)); {
	case !sealed:
		return logTime + GraceMS // Every claim will carry a later log time.
	case !run.Stored():
		return entryTime + GraceMS // A claim may have been long on its way.
	default:
		return run.Until
	}
}

// Keys says what must be searched for in a catalog's runs. It is safe for concurrent use.
type Keys interface {
	// OfCommand and OfQuery append the prefixes that an owner's command or query needs.
	OfCommand(to []Prefix, owner string, command []byte) []Prefix
	OfQuery(to []Prefix, caller machine.Caller, query []byte) []Prefix
	// Searched gives the query that has a search's findings at hand.
	Searched(query []byte, s *Search) []byte
}

// Ledger is the state's side. Its methods are called under the rules of a machine's Apply, and ReadRun under those of Query.
type Ledger interface {
	// Catalog is the same pointer until something in it changes. It is nil until the first run has a row, and then no batch needs a search.
	Catalog() *Catalog
	// TakeSearch is given each logged search.
	TakeSearch(search []byte)
	// TakeClaim is given each logged claim.
	TakeClaim(step *machine.Step, seat string, claim Claim)
	// ReadRun appends some further rows of a sealed run to all those before them. It appends none if the run has left memory.
	ReadRun(rows []Row, number uint64) []Row
}

// Machine is a state machine that can keep runs.
type Machine interface {
	// UseRuns is called before anything is applied, with the machine that the node runs. If that is another one,
	// which only embeds this, it returns nil and keeps no runs: nobody can tell what the other's commands mean.
	UseRuns(outermost machine.Machine) Ledger
}
