package spec

import (
	"cmp"
	"slices"
	"sort"

	"tally/internal/testing/check/record"
)

// Code is a result's code, as docs/ledger.md numbers them.
type Code byte

// The codes.
const (
	OK Code = iota
	malformed
	invalid
	denied
	noAccount
	exists
	overdraft
	overflow
	full
	Duplicate
	referenceReused
	tooOld
	wrongAsset
	wrongPayee
	frozen
	closed
	reserved
	noHold
	overLimit
	noPayment
	notEmpty
	outOfTurn
	overlap
	batchChanged
	displaced
	noBatch
	Codes        // how many there were before version 6
	UnknownOwner = Codes
)

// The codes of approvals and cycles.
const (
	Waiting = UnknownOwner + 1 + iota
	needsApproval
	notWaiting
	wrongCycle
)

// when gives the code if it applies. cmp.Or then picks the first check that failed.
func when(applies bool, code Code) Code {
	if applies {
		return code
	}
	return OK
}

// past is every value that something has had, with the index of the entry that set it.
type past[T any] []struct {
	index uint64
	value T
}

func (p past[T]) with(index uint64, value T) past[T] { return append(p, past[T]{{index, value}}...) }

func (p past[T]) within(size uint64) past[T] {
	return p[:sort.Search(len(p), func(i int) bool { return p[i].index >= size })]
}

// at is the value after size entries, or the zero value.
func (p past[T]) at(size uint64) (value T) {
	if p = p.within(size); len(p) > 0 {
		value = p[len(p)-1].value
	}
	return value
}

const latest = 1<<64 - 1

// Hold is funds that are reserved.
type Hold struct {
	Leg
	Index   uint64
	Placer  string
	Expires int64 // as its row shows, whatever leaps have followed
	Named   bool  // it answers only to its reference

	ends     int64 // by the running time
	approved bool
	outlasts *Booking // its reference, once that is known only through the hold
}

type grant struct {
	account uint64
	name    string
}

type numbers struct {
	first, last uint64
	owner       string
}

// Ledger is a naive ledger that remembers every state that it has been in.
type Ledger struct {
	issuer string
	facts
	accounts          map[uint64]past[*record.Account]
	holds             map[uint64]past[*Hold]
	standing          []*Hold
	mandates          map[grant]past[*int64]
	ranges            []numbers
	decimals          map[string]uint8
	settled, prepared map[string]cycle
	opened            map[string]uint64
	files             map[string]map[[2]uint64]uint32 // how many lines each of a name's files has
	memory
	approvals
	payers     map[string]*payer
	notesBegan uint64
	looked     int64 // the time from which the next step is measured
	leapt      int64 // the sum of the steps that were too long to count
	chains     map[string]past[link]

	// Of the entry that is being applied:
	index       uint64
	submitter   string
	memoSize    int
	idTime      int64
	lines       []record.Line
	entry, ends uint64 // with leg and done, the fields of its result
	leg, done   uint32
}

// NewLedger returns an empty ledger under rules 1.
func NewLedger(issuer string) *Ledger {
	return &Ledger{
		issuer: issuer, chains: map[string]past[link]{}, facts: facts{holders: map[string]bool{}, rows: map[fact]uint64{}, bounds: map[string]uint64{}},
		accounts: map[uint64]past[*record.Account]{}, holds: map[uint64]past[*Hold]{}, mandates: map[grant]past[*int64]{}, opened: map[string]uint64{},
		decimals: map[string]uint8{}, files: map[string]map[[2]uint64]uint32{}, memory: memory{names: map[string]*namespace{}}, payers: map[string]*payer{},
		settled: map[string]cycle{}, prepared: map[string]cycle{},
		approvals: approvals{rules: map[ruled]*rule{}, waited: map[uint64]*rule{}, approvedMandates: map[grant]bool{}},
	}
}

// History is the indexes of the account's entries among the log's first size, oldest first.
func (l *Ledger) History(number, size uint64) (indexes []uint64) {
	for _, state := range l.accounts[number].within(size) {
		indexes = append(indexes, state.index)
	}
	return indexes
}

// Account is the account after size entries, or nil if it is not open then.
func (l *Ledger) Account(number, size uint64) *record.Account { return l.accounts[number].at(size) }

// Hold is the hold that an entry placed, or nil if there is none after size entries.
func (l *Ledger) Hold(index, size uint64) *Hold { return l.holds[index].at(size) }

// FindHold is the hold that answers to a placer's reference or, with no text, to an index.
func (l *Ledger) FindHold(index uint64, placer, text string, size uint64) *Hold {
	if b := l.Booking(placer, text, size); b != nil {
		return l.Hold(b.Index, size)
	}
	if h := l.Hold(index, size); h != nil && text == "" && !h.Named {
		return h
	}
	return nil
}

// Mandate is what is left of a mandate after size entries, or nil if there is none.
func (l *Ledger) Mandate(account uint64, name string, size uint64) *int64 {
	return l.mandates[grant{account, name}].at(size)
}

// Outcome is what the docs demand of one entry.
type Outcome struct {
	Code   Code // of a command
	Result []byte
	Lines  []record.Line
	Stamp  *record.Stamp // nil before the switch
}

// Apply takes the next entry.
func (l *Ledger) Apply(e record.Entry) (o Outcome) {
	l.index, l.submitter, l.lines, l.entry, l.leg, l.done, l.ends = e.Index, e.Submitter, nil, 0, 0, 0, 0
	l.approver, l.lacking = "", nil
	switch e.Kind {
	case record.KindCommand:
		l.memoSize = max(len(e.Attachment), int(e.AttachmentSize))
		l.idTime = IDTime(e.ID)
		o.Code, o.Result = l.command(e.Command)
	case record.KindFacts:
		var timed bool
		before := l.version
		o.Result, timed = l.change(e)
		if before < 4 && l.version >= 4 && len(l.accounts) > 0 {
			l.notesBegan = e.Index
		}
		if before < 5 && l.version >= 5 {
			l.beginSpending()
		}
		if before < 6 && l.version >= 6 {
			for _, n := range l.names {
				n.lost = n.lost.with(l.index, n.unspent)
			}
		}
		if before < 7 && l.version >= 7 {
			l.looked = l.time
		}
		if timed {
			l.look()
			l.expire()
			l.expireWaits()
			l.forgetExcess()
		}
	}
	if !l.keepsTexts() {
		l.textsKeptFrom = e.Index + 1
	}
	if l.secret != nil {
		o.Lines = slices.SortedFunc(slices.Values(l.lines), func(a, b record.Line) int { return cmp.Compare(a.Account, b.Account) })
		o.Stamp = l.stamp(e, o.Lines)
		l.extendChains(e, o)
	}
	return o
}

// plainCodes is how encoding 1 writes the codes that the last release lacked.
var plainCodes = map[Code]Code{wrongAsset: invalid, UnknownOwner: invalid, closed: noAccount, frozen: denied, reserved: denied, overLimit: denied, needsApproval: denied}

func (l *Ledger) command(data []byte) (Code, []byte) {
	c, ok := Decode(data)
	if !ok || !c.Plain && l.secret == nil || c.needsVersion4() && l.version < 4 || c.Run.marked() && l.version < 5 || c.needsVersion6() && l.version < 6 {
		return malformed, []byte{1, byte(malformed)}
	}
	var debited, credited uint64
	if from := l.now(c.From); from != nil && c.Amount != 0 {
		debited = from.Last
	}
	if to := l.now(c.To); to != nil && c.Op == OpTransfer {
		credited = to.Last
	}
	code := invalid
	switch {
	case c.Op == OpBeginFile && l.version >= 4:
		code = denied
	case c.Turn != nil:
		code = l.runLine(c)
	case c.Approves != nil && c.valid(l.version):
		code = l.approve(c)
	case c.valid(l.version):
		paid := l.asPaid(c)
		if code = l.referenced(c); code == OK && l.version >= 4 {
			l.noteByHand(paid)
		}
	}
	l.keepRefusal(c, code)
	switch {
	case !c.Plain:
		result := codec{out: []byte{2, byte(code)}}
		result.fields(&l.entry, &l.leg, &l.done, &l.ends)
		return code, result.out
	case code != OK:
		return code, []byte{1, byte(cmp.Or(plainCodes[code], code))}
	}
	return OK, be.AppendUint64(be.AppendUint64([]byte{1, 0}, debited), credited)
}

func (l *Ledger) now(number uint64) *record.Account { return l.Account(number, latest) }

// touch gives an account its one line of this entry.
func (l *Ledger) touch(number uint64, edit func(*record.Account)) {
	was := l.now(number)
	a := *was
	edit(&a)
	a.Last = l.index
	l.accounts[number] = l.accounts[number].with(l.index, &a)
	l.lines = append(l.lines, record.Line{Account: number, Previous: was.Last, Change: a.Balance - was.Balance, Balance: a.Balance, Held: a.Held})
}

func (l *Ledger) move(number uint64, change, held int64) {
	l.touch(number, func(a *record.Account) { a.Balance, a.Held = a.Balance+change, a.Held+held })
}

func (l *Ledger) running() int64 { return l.time - l.leapt }

func (l *Ledger) look() {
	if step := l.time - l.looked; l.version >= 7 && len(l.standing)+len(l.waits) > 0 && step >= 2000 {
		if l.looked = l.time; step > 5000 {
			l.leapt += step
		}
	}
}

// endIn gives the running time at which a new hold or wait ends.
func (l *Ledger) endIn(timeout int64) int64 {
	if len(l.standing)+len(l.waits) == 0 {
		l.looked = l.time
	}
	return l.running() + timeout
}
