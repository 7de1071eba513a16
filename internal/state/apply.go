package state

import (
	"bytes"
	"cmp"
	"crypto/cipher"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"tally/internal/references"
	"tally/machine"
	"tally/verify"
)

// ErrTooNew means that the log has moved on to rules, or to a version of the state machine, that this build lacks.
var ErrTooNew = errors.New("this build is too old")

// Failure says that an entry cannot be applied. The Applier is of no more use.
type Failure struct {
	Index uint64
	Cause error
	Stack []byte // of a panic
}

func (f *Failure) Error() string { return fmt.Sprintf("entry %d: %v", f.Index, f.Cause) }
func (f *Failure) Unwrap() error { return f.Cause }

// Applier is a state machine with the facts and the time beside it. It is for one goroutine at a time.
type Applier struct {
	// Overlong, if set, is told of each result that was over machine.MaxResult.
	Overlong func(index uint64, length int)
	// Watch is told of each call of ReadAt or Release on a machine's own snapshot of so many bytes, and of its return.
	Watch func(method string, bytes int64) (returned func())

	machine   machine.Machine
	versioned machine.Versioned
	timed     machine.Timed
	tabled    machine.Tabled // set only by NoteChanges
	changes   *Changes
	runs      references.Ledger

	byOwner    bool // the machine sees owners, not credentials
	submitters submitters
	unknown    func(owner string) bool // made once, since each command's step has it
	vouched    vouched                 // by the last entry that a voter wrote, so no checkpoint need hold it

	facts  *Facts
	time   int64
	wanted int64
	seeds  cipher.Block
	step   machine.Step
	single Outcomes // of Apply
}

// NewApplier takes a machine in its first state.
func NewApplier(m machine.Machine) *Applier {
	a := &Applier{machine: m, runs: runsOf(m), Watch: func(string, int64) func() { return func() {} }}
	a.unknown = func(owner string) bool { return a.facts.Listing() && !a.facts.hasOwner(owner) }
	a.versioned, _ = m.(machine.Versioned)
	if a.versioned != nil {
		a.timed, _ = m.(machine.Timed)
	}
	return a
}

// Machine is the state machine.
func (a *Applier) Machine() machine.Machine { return a.machine }

// Facts are those of the entries so far.
func (a *Applier) Facts() *Facts { return a.facts }

// Time is the newest that they have logged.
func (a *Applier) Time() int64 { return a.time }

// Version is the newest version of the state machine that this build can run.
func (a *Applier) Version() uint64 {
	if a.versioned == nil {
		return 1
	}
	return a.versioned.Version()
}

// Wanted is the time that the machine wants logged next, or zero.
func (a *Applier) Wanted() int64 { return a.wanted }

// Restore starts from the snapshot at an index, whose bytes load gives to the machine.
func (a *Applier) Restore(index uint64, facts *Facts, time int64, load func(machine.Machine) error) (err error) {
	defer Rescue(index, &err)
	if err := a.admit(index, facts); err != nil {
		return err
	}
	if err := load(a.machine); err != nil || !facts.Switched() {
		return err
	}
	a.facts, a.time = facts, time
	a.begin(index, facts.MachineVersion())
	a.wanted = a.due()
	return nil
}

// Apply returns the entry's outcome as it is stored. leaf is e.Leaf(), which most callers have. An error is a *Failure.
func (a *Applier) Apply(index uint64, e verify.Entry, leaf verify.Hash) (outcome []byte, err error) {
	defer Rescue(index, &err)
	if err = a.Step(&a.single, index, &e, &leaf); err == nil {
		err = a.AskDue()
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(a.single.Take()[0]), nil
}

// AskDue follows one or more calls of Step, and brings Wanted up to date. An error is a *Failure.
func (a *Applier) AskDue() (err error) {
	defer Rescue(a.step.Index, &err)
	if a.facts.Switched() {
		a.wanted = a.due()
	}
	return nil
}

// Step is Apply for one of many entries. It adds the outcome to others, and leaves the encoding to whoever takes them.
// The caller defers RescueSteps.
func (a *Applier) Step(to *Outcomes, index uint64, e *verify.Entry, leaf *verify.Hash) (err error) {
	a.step = machine.Step{Index: index, Time: a.time, Leaf: *leaf, Lines: a.step.Lines[:0]}
	if !e.Kind.FromClient() {
		a.vouched = nil
	}
	var result []byte
	switch e.Kind {
	case verify.KindCommand:
		result = a.execute(e)
	case verify.KindFacts:
		result, err = a.amend(e.Command)
	case verify.KindSearch, verify.KindRun:
		a.tellRuns(*e)
	default:
	}
	if err != nil {
		return err
	}
	if !a.facts.Switched() {
		to.add(outcome{}, result, nil)
		return nil
	}
	if a.tabled != nil {
		a.changes.note(index, e.Kind, a.tabled.Tables(), a.facts)
	}
	if err := arrange(a.step.Lines); err != nil {
		return &Failure{Index: index, Cause: err}
	}
	seeds := a.seeds
	if e.Kind != verify.KindCommand && len(a.step.Lines) == 0 {
		seeds = nil
	}
	to.add(outcome{index: index, time: a.time, seeds: seeds, stamped: true}, result, a.step.Lines)
	return nil
}

// RescueSteps is Rescue for any number of calls of Step.
func (a *Applier) RescueSteps(err *error) {
	if p := recover(); p != nil {
		*err = panicked(a.step.Index, p)
	}
}

func panicked(index uint64, value any) *Failure {
	return &Failure{index, fmt.Errorf("the state machine panicked: %v", value), debug.Stack()}
}

// Rescue, when deferred, turns a panic of the state machine into a *Failure.
// Every node meets the same panic at the same entry, so one that died of it would only start and die again.
func Rescue(index uint64, err *error) {
	if p := recover(); p != nil {
		*err = panicked(index, p)
	}
}

func (a *Applier) execute(e *verify.Entry) (result []byte) {
	submitter := e.Submitter
	if a.byOwner {
		submitter = verify.Owner(submitter)
	}
	if a.denies(e) {
		return a.deny(submitter, *e)
	}
	if a.versioned != nil && a.facts.Switched() {
		if a.step.AttachmentSize = len(e.Attachment); e.Withheld != nil {
			a.step.AttachmentSize = int(e.Withheld.Size)
		}
		a.step.IDTime, a.step.Unknown = e.ID.Time(), a.unknown
		result = a.versioned.Execute(&a.step, submitter, e.Command)
	} else {
		result = a.machine.Apply(a.step.Index, submitter, e.Command)
	}
	if len(result) <= machine.MaxResult {
		return result
	}
	if a.Overlong != nil {
		a.Overlong(a.step.Index, len(result))
	}
	if !a.facts.Switched() {
		return result[:machine.MaxResult] // The first rules say so.
	}
	return fmt.Appendf(nil, "%s%d bytes, and the limit is %d", machine.OverlongResult, len(result), machine.MaxResult)
}

func (a *Applier) amend(command []byte) (result []byte, err error) {
	index, before := a.step.Index, a.facts
	var time int64
	amendment, refusal := verify.ParseAmendment(command)
	if refusal == nil {
		a.facts, time, refusal = before.Amend(index, amendment.Changes)
	}
	switch {
	case !a.facts.Switched():
		return nil, nil
	case errors.Is(refusal, ErrConflict):
		return []byte{conflicted}, nil
	case refusal != nil:
		return []byte{invalid}, nil
	}
	a.time, a.vouched = max(a.time, time), before.vouchedBy(amendment.Changes)
	a.step.Time = a.time
	if a.facts != before && (a.facts.Changed(verify.FactRules) > index || a.facts.Changed(verify.FactBounds) > index) {
		if err := a.admit(index, a.facts); err != nil {
			return nil, err
		}
		a.begin(index, before.MachineVersion())
	}
	if due := a.due(); due != 0 && time != 0 && due <= a.time {
		a.timed.Tick(&a.step)
	}
	return []byte{amended}, nil
}

func (a *Applier) due() int64 {
	if a.timed == nil {
		return 0
	}
	if due, wanted := a.timed.Due(); wanted {
		return max(due, 1)
	}
	return 0
}

// admit refuses facts whose rules this build does not know.
func (a *Applier) admit(index uint64, f *Facts) error {
	if f.Rules() <= verify.Rules && f.MachineVersion() <= a.Version() {
		return nil
	}
	return &Failure{Index: index, Cause: fmt.Errorf("%w: the log has moved to rules %d and state machine version %d, and it has %d and %d",
		ErrTooNew, f.Rules(), f.MachineVersion(), verify.Rules, a.Version())}
}

// begin puts the facts' rules in force.
func (a *Applier) begin(index, previous uint64) {
	a.seeds = a.facts.cipher("outcomes")
	a.byOwner = a.facts.Rules() >= verify.FourthRules
	if a.versioned == nil {
		return
	}
	terms := machine.Terms{
		Version: a.facts.MachineVersion(), Previous: previous, Index: index, Time: a.time,
		Secret: a.facts.key("machine"), Bounds: map[string]uint64{},
	}
	for bound := range a.facts.Of(verify.FactBounds) {
		terms.Bounds[bound.Key] = bound.Number()
	}
	a.versioned.Begin(terms)
}

// arrange sorts an entry's lines, and refuses any that would let two proofs say different things of one account.
func arrange(lines []verify.Line) error {
	if len(lines) > verify.MaxLines {
		return fmt.Errorf("the state machine gave %d lines, and the limit is %d", len(lines), verify.MaxLines)
	}
	if len(lines) > 2 {
		slices.SortFunc(lines, func(a, b verify.Line) int { return cmp.Compare(a.Account, b.Account) })
	} else if len(lines) == 2 && lines[0].Account > lines[1].Account {
		lines[0], lines[1] = lines[1], lines[0]
	}
	for i := 1; i < len(lines); i++ {
		if lines[i-1].Covers(lines[i].Account) {
			return fmt.Errorf("the state machine gave two lines for account %d", lines[i].Account)
		}
	}
	return nil
}
