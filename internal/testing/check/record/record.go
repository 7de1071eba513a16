// Package record holds what clients sent and got back during one schedule, and the client that asks.
// It judges nothing, so that a saved record can be judged again.
package record

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"time"
)

const version = 2

var began = time.Now()

// Now is Unix nanoseconds from a monotonic clock, so that it orders calls.
func Now() int64 { return began.UnixNano() + int64(time.Since(began)) }

// Target is a node that can be called.
type Target struct {
	Name    string
	Address string `json:"-"`
	Learner bool   `json:",omitempty"`
	Thin    bool   `json:",omitempty"`
	Owner   string `json:",omitempty"` // of a branch
}

// Call is one request with its answer. Each message of a tail is a call of its own, which
// started when the stream did, and whose From is the index that was due next.
type Call struct {
	Node       Target
	Caller     string
	Method     string
	Framed     bool `json:",omitempty"` // by the Go client's framing, and not JSON
	Start, End int64
	Request    Request
	Answer     Answer `json:",omitzero"`
	Code       string `json:",omitempty"` // the API's error code, or NoAnswer; empty for a success
	Message    string `json:",omitempty"`
}

// NoAnswer is the code of a call that timed out or lost its connection.
const NoAnswer = "no_answer"

// Err is nil if the call succeeded.
func (c *Call) Err() error {
	if c.Code == "" {
		return nil
	}
	return fmt.Errorf("%s on %s: %s: %s", c.Method, c.Node.Name, c.Code, c.Message)
}

// Entry is what the command that a call submits or expects would become.
func (c *Call) Entry() Entry { return c.Request.Command.Entry(cmp.Or(c.Request.Submitter, c.Caller)) }

// Return is a voter that voted again after it had lost its data or its mark.
type Return struct {
	Node  string
	Place int // of its seat
	Fault string
	At    int64  // when it was dead
	Copy  int64  // when the disk that it came back with was copied; zero if nothing could excuse it
	Key   []byte // that it voted with afterwards
}

// Disaster is the loss of two or three voters' data at once, and the successor cluster that followed.
type Disaster struct {
	At        int64 // when all of them were dead
	Lost      []string
	Survivor  int      // the place of the other voter's seat, or -1
	Handovers [][]byte // of the first cluster
	Founded   int64
	Sealed    uint64          `json:",omitempty"` // the entries under the archive's newest seal, before the founding
	Certified uint64          `json:",omitempty"` // those that the founding called certified
	Waived    bool            `json:",omitempty"` // the operator gave --without-attachments
	Successor json.RawMessage `json:",omitempty"` // its genesis file
}

// Clerk is the user who pays files with tally bulk. It makes no other call, so none of its commands is recorded.
const Clerk = "clerk"

// FileLine is one transfer of a file. Lines of one bill are versions of each other, unless a file has them together.
type FileLine struct {
	Bill      int
	From, To  uint64
	Amount    int64
	Reference string `json:",omitempty"`
}

// FileRun is one run of tally bulk.
type FileRun struct {
	Batch      string
	Lines      []FileLine
	Start, End int64
	Exit       int    // -1 after a kill
	Said       string // on standard error
}

// ExitRefused means that a line was refused, or that the run sent nothing.
const ExitRefused = 4

// ExitPaidBefore means that an earlier run finished the batch. The last release says so with ExitRefused.
const ExitPaidBefore = 9

// Finished reports whether the command said that every line is paid, by this run or an earlier one of the batch.
func (r FileRun) Finished() bool {
	return r.Exit == 0 || r.Exit == ExitPaidBefore || r.Exit == ExitRefused && strings.Contains(r.Said, "all its lines are paid")
}

// Record is one schedule. Its methods are safe for several goroutines.
type Record struct {
	Version     int
	Seed        uint64
	Retention   bool
	Ledger      uint64 // the version that must be in force at the end
	Genesis     json.RawMessage
	Calls       []*Call
	BranchCalls []*Call
	Streams     []Stream
	FileRuns    []FileRun
	Faults      map[string]int
	Steps       map[string]int // that the operator took
	Rolled      int64          // since when no node runs the last release
	Disaster    *Disaster
	Returns     []Return
	Story       []string      // what was done to the nodes
	Starts      int           // of processes
	Crashes     []string      // processes that ended by themselves, commands that should have worked, and broken protocols
	Stalled     time.Duration // how long the checker itself was kept from running
	Stuck       string        // why the cluster did not recover, if it did not

	// The log after the recovery, with the certificate for exactly these entries.
	Log         []Entry
	Certificate string
	Handovers   [][]byte

	mu sync.Mutex
}

// New returns an empty record.
func New(seed uint64, retention bool) *Record {
	return &Record{Version: version, Seed: seed, Retention: retention, Faults: map[string]int{}, Steps: map[string]int{}}
}

// Update runs change under the record's lock.
func (r *Record) Update(change func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	change()
}

// Add records a call.
func (r *Record) Add(c *Call) { r.Update(func() { r.Calls = append(r.Calls, c) }) }

// Fault counts a fault.
func (r *Record) Fault(kind string) { r.Update(func() { r.Faults[kind]++ }) }

// Step counts a step of the operator's.
func (r *Record) Step(kind string) { r.Update(func() { r.Steps[kind]++ }) }

// NewestGenesis is the successor's genesis file, if there is one.
func (r *Record) NewestGenesis() []byte {
	if r.Disaster != nil && r.Disaster.Successor != nil {
		return r.Disaster.Successor
	}
	return r.Genesis
}

// Fail notes an error that no fault excuses.
func (r *Record) Fail(err error) { r.Update(func() { r.Crashes = append(r.Crashes, err.Error()) }) }

// Tell adds a line to the story, with the time as nodes log it.
func (r *Record) Tell(format string, args ...any) {
	line := time.Now().UTC().Format("15:04:05.000 ") + fmt.Sprintf(format, args...)
	r.Update(func() { r.Story = append(r.Story, line) })
}

// Save writes the record as gzipped JSON.
func (r *Record) Save(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	zip := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(zip).Encode(r), zip.Close(), file.Close())
}

// Load reads what Save wrote.
func Load(path string) (*Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	r := new(Record)
	zip, err := gzip.NewReader(file)
	if err == nil {
		err = json.NewDecoder(zip).Decode(r)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a record that tally-check saved: %w", path, err)
	}
	if r.Version != version {
		return nil, fmt.Errorf("%s is a record of version %d, and this build reads version %d", path, r.Version, version)
	}
	return r, nil
}
