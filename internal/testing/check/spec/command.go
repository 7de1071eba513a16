package spec

import (
	"math"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// Op is an operation of spec/ledger-formats.md.
type Op byte

// The operations, but for the file lines of versions 2 and 3.
const (
	OpOpen Op = 1 + iota
	OpTransfer
	OpLegs
	OpHold
	OpPost
	OpVoid
	OpMandate
	OpReturn
	OpLimit
	OpFreeze
	OpClose
	OpReserve
	OpNote
	opReferenced
	OpBeginFile // only for the first round, and refusing overlaps
	_
	OpBeginRun
	opRunLine
	OpCloseBatch
)

// A post or void that names the hold's placer has its own operation.
const opPostOfPlacer, opVoidOfPlacer Op = 20, 21

// A begin run with the marks of version 5 has its own too.
const opBeginMarkedRun Op = 22

// These came with version 6.
const (
	opRetry Op = 23 + iota
	opInAssets
	OpDefine
	opOpenToBeInvited
	OpSpend
	OpApprover
	opApprove
	OpReject
	OpPrepare
	OpSettle
)

func (r Run) marked() bool { return r.Compared != 0 || r.Asked != 0 }

// NoDate is the date of an undated reference.
const NoDate = -62_135_596_800_000

func (c Command) ofPlacer() bool { return (c.Op == OpPost || c.Op == OpVoid) && c.Name != "" }

func (c Command) needsVersion4() bool {
	return c.ofPlacer() || c.Turn != nil || c.Op == OpBeginRun || c.Op == OpCloseBatch
}

func (c Command) needsVersion6() bool {
	return c.After != 0 || c.inAssets() || c.ToBeInvited || c.Approves != nil || slices.Contains([]Op{OpDefine, OpSpend, OpApprover, OpReject, OpPrepare, OpSettle}, c.Op)
}

// expected gives the fields that say which asset each amount must be in.
func (c *Command) expected() (assets []*string) {
	if slices.Contains([]Op{OpTransfer, OpHold, OpPost, OpMandate, OpReturn, OpLimit}, c.Op) {
		return []*string{&c.In}
	}
	for i := 0; c.Op == OpLegs && i < len(c.Legs); i++ {
		assets = append(assets, &c.Legs[i].In)
	}
	return assets
}

func (c Command) inAssets() bool {
	return !c.Plain && slices.ContainsFunc(c.expected(), func(asset *string) bool { return *asset != "" })
}

const dayMs = 24 * 60 * 60 * 1000

// Leg is one movement that a command asks for.
type Leg struct {
	From, To uint64
	Amount   int64
	Payee    string
	In       string // the asset that it expects
}

// Reference is a sender's name for a command.
type Reference struct {
	Text string
	Date int64
}

// Digest is the first 16 bytes of a SHA-256.
type Digest [16]byte

// Run is one sender's attempt at a batch.
type Run struct {
	ID                      uint64
	Paid, File              Digest
	Lines                   uint32
	Waived, Compared, Asked uint64
}

// Turn makes a command a line of a run.
type Turn struct {
	Run           uint64
	Number, Place uint32
}

// Command has the fields of every operation. [Command.visit] says which of them each one uses.
type Command struct {
	Op       Op
	Plain    bool       // in encoding 1
	Under    *Reference // that it is booked under
	After    uint64     // the refusal that it follows
	Turn     *Turn
	Approves *Approval
	Run      Run // that it begins

	Leg           // of a transfer or hold, or the payment of a return; an open uses From and Amount, and an approver Amount
	Legs          []Leg
	Account, Last uint64 // the first and last number, a cycle's ends, a hold's or a wait's index, or a file's digest
	Prepared      uint64
	Count         uint32
	Flag          bool // issuing, frozen, release or last
	ToBeInvited   bool
	Decimals      uint8
	Texts         []string  // to spend
	Number        int64     // a timeout, a limit, a credit, or the amount to post or return
	Name, Asset   string    // an owner, a mandate's holder, a payment's submitter, a hold's placer or a batch
	Earlier       Reference // of the hold or the payment
}

// codec reads fields or writes them, so that one list of fields serves both.
type codec struct {
	in  *cursor // nil when writing
	out []byte
}

func (x *codec) fields(fields ...any) {
	for _, field := range fields {
		if x.in == nil {
			x.write(field)
		} else {
			x.read(field)
		}
	}
}

func (x *codec) write(field any) {
	switch f := field.(type) {
	case *uint64:
		x.out = be.AppendUint64(x.out, *f)
	case *int64:
		x.out = be.AppendUint64(x.out, uint64(*f))
	case *uint32:
		x.out = be.AppendUint32(x.out, *f)
	case *string:
		x.out = appendBytes(x.out, []byte(*f))
	case *uint8:
		x.out = append(x.out, *f)
	case *Digest:
		x.out = append(x.out, f[:]...)
	case *bool:
		x.out = append(x.out, map[bool]byte{true: 1}[*f])
	}
}

func (x *codec) read(field any) {
	switch f := field.(type) {
	case *uint64:
		*f = x.in.u64()
	case *int64:
		*f = int64(x.in.u64())
	case *uint32:
		*f = x.in.u32()
	case *string:
		*f = string(x.in.bytes())
	case *uint8:
		*f = x.in.u8()
	case *Digest:
		*f = Digest(x.in.take(len(f)))
	case *bool:
		b := x.in.u8()
		*f, x.in.short = b == 1, x.in.short || b > 1
	}
}

func (x *codec) leg(l *Leg) { x.fields(&l.From, &l.To, &l.Amount, &l.Payee) }

// visit reports whether the operation exists, and its fields could be decoded.
func (c *Command) visit(x *codec) bool {
	switch c.Op {
	case opOpenToBeInvited:
		c.Op, c.ToBeInvited = OpOpen, true
		return c.visit(x) && !c.Plain
	case OpOpen:
		x.fields(&c.Account, &c.Count, &c.Flag, &c.From, &c.Amount, &c.Name)
		if !c.Plain {
			x.fields(&c.Asset)
		}
		return c.Count > 0
	case OpTransfer:
		x.fields(&c.From, &c.To, &c.Amount)
		if !c.Plain {
			x.fields(&c.Payee)
		}
		return true
	case OpLegs:
		count := uint32(len(c.Legs))
		x.fields(&count)
		if x.in != nil {
			c.Legs = make([]Leg, min(int(count), len(x.in.rest)+1))
		}
		for i := range c.Legs {
			x.leg(&c.Legs[i])
		}
	case OpHold:
		x.leg(&c.Leg)
		x.fields(&c.Number)
		return !c.Plain && c.Number >= 0 && c.Number <= math.MaxInt64/1_000_000
	case OpPost:
		x.fields(&c.Account, &c.Earlier.Text, &c.Number)
	case OpVoid:
		x.fields(&c.Account, &c.Earlier.Text)
	case opPostOfPlacer:
		x.fields(&c.Account, &c.Earlier.Text, &c.Name, &c.Number)
		c.Op = OpPost
		return !c.Plain && c.ofPlacer()
	case opVoidOfPlacer:
		x.fields(&c.Account, &c.Earlier.Text, &c.Name)
		c.Op = OpVoid
		return !c.Plain && c.ofPlacer()
	case OpMandate:
		x.fields(&c.Account, &c.Name, &c.Number)
	case OpReturn:
		x.fields(&c.Name, &c.Earlier.Text, &c.Earlier.Date, &c.From, &c.To, &c.Amount, &c.Number)
	case OpLimit:
		x.fields(&c.Account, &c.Number)
	case OpFreeze:
		x.fields(&c.Account, &c.Flag)
	case OpClose:
		x.fields(&c.Account)
	case OpReserve:
		x.fields(&c.Account, &c.Last, &c.Name, &c.Flag)
	case OpNote:
		x.fields(&c.Name)
	case OpDefine:
		x.fields(&c.Asset, &c.Decimals)
	case OpApprover:
		x.fields(&c.Account, &c.Name, &c.Amount, &c.Number)
		return !c.Plain && c.Number >= 0 && c.Number <= math.MaxInt64/1_000_000
	case OpPrepare:
		count := uint32(len(c.Legs))
		if x.fields(&c.Asset, &c.Account, &c.Last, &count); x.in != nil {
			c.Legs = make([]Leg, min(int(count), len(x.in.rest)+1))
		}
		for i := range c.Legs {
			x.fields(&c.Legs[i].From, &c.Legs[i].To, &c.Legs[i].Amount)
		}
	case OpSettle:
		x.fields(&c.Asset, &c.Account, &c.Last, &c.Prepared)
	case OpReject:
		x.fields(&c.Account)
	case OpSpend:
		count := uint32(len(c.Texts))
		x.fields(&c.Name, &c.Flag, &count)
		if x.in != nil {
			c.Texts = make([]string, min(int(count), len(x.in.rest)+1))
		}
		for i := range c.Texts {
			x.fields(&c.Texts[i])
		}
	case OpBeginFile:
		x.fields(&c.Account, &c.Last, new(uint32(1)), &c.Count, new(false))
		return c.bare()
	case OpBeginRun:
		x.fields(&c.Name, &c.Run.ID, &c.Run.Paid, &c.Run.File, &c.Run.Lines, &c.Run.Waived)
		return c.bare()
	case opBeginMarkedRun:
		x.fields(&c.Name, &c.Run.ID, &c.Run.Paid, &c.Run.File, &c.Run.Lines, &c.Run.Waived, &c.Run.Compared, &c.Run.Asked)
		c.Op = OpBeginRun
		return c.bare() && c.Run.marked()
	case OpCloseBatch:
		x.fields(&c.Name)
		return c.bare()
	default:
		return false
	}
	return !c.Plain
}

func (c *Command) bare() bool { return !c.Plain && c.Under == nil && c.Turn == nil }

// Encode gives the command's bytes.
func (c Command) Encode() []byte {
	x := codec{out: []byte{2}}
	if c.Plain {
		x.out[0] = 1
	}
	if c.Turn != nil {
		x.out = append(x.out, byte(opRunLine))
		x.fields(&c.Turn.Run, &c.Turn.Number, &c.Turn.Place)
	}
	if c.Approves != nil {
		x.fields(new(uint8(opApprove)), &c.Approves.Entry, &c.Approves.Submitter, &c.Under.Text, &c.Under.Date)
	} else if c.After != 0 {
		x.fields(new(uint8(opRetry)), &c.After, &c.Under.Text, &c.Under.Date)
	} else if c.Under != nil {
		x.fields(new(uint8(opReferenced)), &c.Under.Text, &c.Under.Date)
	}
	inAssets := c.inAssets()
	if inAssets {
		x.out = append(x.out, byte(opInAssets))
	}
	switch {
	case c.ofPlacer():
		c.Op += opPostOfPlacer - OpPost
	case c.Run.marked():
		c.Op = opBeginMarkedRun
	case c.ToBeInvited:
		c.Op = opOpenToBeInvited
	}
	x.out = append(x.out, byte(c.Op))
	if c.visit(&x); inAssets {
		c.visitAssets(&x)
	}
	return x.out
}

func (c *Command) visitAssets(x *codec) bool {
	for _, asset := range c.expected() {
		x.fields(asset)
	}
	return c.inAssets()
}

// Decode reports whether the bytes are a command.
func Decode(data []byte) (c Command, ok bool) {
	x := codec{in: &cursor{rest: data}}
	encoding := x.in.u8()
	c.Plain, c.Op = encoding == 1, Op(x.in.u8())
	if c.Op == opRunLine && !c.Plain {
		c.Turn = new(Turn)
		x.fields(&c.Turn.Run, &c.Turn.Number, &c.Turn.Place)
		c.Op = Op(x.in.u8())
	}
	if c.Op == opRetry && c.Turn == nil {
		if x.fields(&c.After); c.After != 0 {
			c.Op = opReferenced
		}
	}
	if c.Op == opApprove && c.Turn == nil {
		c.Op, c.Approves = opReferenced, new(Approval)
		x.fields(&c.Approves.Entry, &c.Approves.Submitter)
	}
	if c.Op == opReferenced && !c.Plain {
		c.Under = new(Reference)
		x.fields(&c.Under.Text, &c.Under.Date)
		c.Op = Op(x.in.u8())
	}
	inAssets := c.Op == opInAssets
	if inAssets {
		c.Op = Op(x.in.u8())
	}
	ok = c.visit(&x) && (!inAssets || c.visitAssets(&x))
	return c, ok && x.in.whole() && (c.Plain || encoding == 2)
}

// essence is what must be the same for a resend to be a duplicate.
func (c Command) essence() string {
	c.Turn, c.Approves, c.After, c.Payee, c.In, c.ToBeInvited, c.Legs = nil, nil, 0, "", "", false, slices.Clone(c.Legs)
	for i := range c.Legs {
		c.Legs[i].Payee, c.Legs[i].In = "", ""
	}
	return string(c.Encode())
}

var (
	validName  = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._@-]{0,63}$`).MatchString
	validAsset = regexp.MustCompile(`^[A-Z0-9]{0,12}$`).MatchString
)

func validText(text string) bool {
	return text != "" && len(text) <= 128 && utf8.ValidString(text) && strings.Trim(text, " ") == text &&
		!strings.ContainsFunc(text, func(r rune) bool { return r < 0x20 || r == 0x7f })
}

func (r Reference) valid(version uint64) bool {
	return validText(r.Text) && (r.Date > 0 || r.Date == NoDate && version >= 4)
}

func (l Leg) valid() bool {
	return l.From != l.To && l.Amount > 0 && (l.Payee == "" || validName(l.Payee))
}

func (c Command) valid(version uint64) bool {
	if c.Under != nil && !c.Under.valid(version) || slices.ContainsFunc(c.expected(), func(asset *string) bool { return !validAsset(*asset) }) {
		return false
	}
	if c.Approves != nil && !validName(c.Approves.Submitter) {
		return false
	}
	owner := c.Name == "" || validName(c.Name)
	hold := c.Earlier.Text == "" && c.Name == "" || c.Account == 0 && validText(c.Earlier.Text) && owner
	switch c.Op {
	case OpOpen:
		return owner && validAsset(c.Asset) && c.Amount >= 0 && c.Count <= 100_000 && c.Account+uint64(c.Count-1) >= c.Account
	case OpTransfer:
		return c.Leg.valid()
	case OpLegs:
		return len(c.Legs) > 0 && len(c.Legs) <= 10_000 && !slices.ContainsFunc(c.Legs, func(l Leg) bool { return !l.valid() })
	case OpHold:
		return c.Leg.valid() && c.Number > 0 && c.Number <= 366*dayMs && (version < 4 || c.Under != nil)
	case OpPost:
		return hold && c.Number > 0
	case OpVoid:
		return hold
	case OpMandate:
		return validName(c.Name) && c.Number >= 0
	case OpReturn:
		return validName(c.Name) && c.Earlier.valid(version) && c.Leg.valid() && c.Number > 0
	case OpLimit:
		return c.Number >= 0
	case OpReserve:
		return owner && c.Account <= c.Last
	case OpDefine:
		return validAsset(c.Asset) && c.Decimals <= 18
	case OpPrepare, OpSettle:
		return validAsset(c.Asset) && c.Account < c.Last && (len(c.Legs) == 0 || Command{Op: OpLegs, Legs: c.Legs}.valid(version))
	case OpApprover:
		return validName(c.Name) && c.Amount >= 0 && c.Number > 0 && c.Number <= 366*dayMs || c.Name == "" && c.Amount == 0 && c.Number == 0
	case OpSpend:
		return validName(c.Name) && len(c.Texts) <= 4096 && !slices.ContainsFunc(c.Texts, func(text string) bool { return !validText(text) })
	case OpBeginFile:
		return c.Count > 0
	case OpBeginRun:
		return validText(c.Name) && (c.Run.ID != 0 || c.Run.Asked != 0)
	case OpCloseBatch:
		return validText(c.Name)
	default:
		return true
	}
}
