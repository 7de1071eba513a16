package verify

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"
)

// MaxLines is the most lines that one entry may have.
const MaxLines = 1 << 15

// Line is what one entry did to one account. An entry has at most one for each.
type Line struct {
	Account uint64 `json:"account"`
	// More is how many of the next account numbers have this very line too.
	More uint32 `json:"more,omitempty"`
	// Previous is the index of the entry that changed the account before this one.
	Previous uint64 `json:"previous"`
	Change   int64  `json:"change"`
	// Balance and Held are the account's after the entry.
	Balance int64 `json:"balance"`
	Held    int64 `json:"held"`
}

// Covers reports whether the line is that of an account.
func (l Line) Covers(account uint64) bool {
	return account >= l.Account && account-l.Account <= uint64(l.More)
}

// Among gives those of some sorted accounts that the line covers.
func (l Line) Among(accounts []uint64) []uint64 {
	first, _ := slices.BinarySearch(accounts, l.Account)
	rest := accounts[first:]
	return rest[:sort.Search(len(rest), func(i int) bool { return !l.Covers(rest[i]) })]
}

// Append appends the line's six numbers as varints.
func (l Line) Append(dst []byte) []byte {
	dst = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(dst, l.Account), uint64(l.More)), l.Previous)
	return binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(dst, l.Change), l.Balance), l.Held)
}

func (l Line) leaf(salt Salt) Hash {
	var room [1 + len(salt) + 44]byte
	return sha256.Sum256(l.appendLeaf(room[:0], salt))
}

func (l Line) appendLeaf(dst []byte, salt Salt) []byte {
	b := appendLeaf(dst, salt[:])
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(b, l.Account), l.More)
	for _, n := range [...]uint64{l.Previous, uint64(l.Change), uint64(l.Balance), uint64(l.Held)} {
		b = binary.BigEndian.AppendUint64(b, n)
	}
	return b
}

// Salt keeps a hash in somebody else's proof from giving away what it is the hash of. As text it is base64.
type Salt [16]byte

// MarshalText gives the base64 form.
func (s Salt) MarshalText() ([]byte, error) { return encodeBase64(s[:]), nil }

// UnmarshalText reads the base64 form.
func (s *Salt) UnmarshalText(text []byte) error { return decodeBase64(s[:], text) }

// Outcome is all that applying an entry gave. Nodes store it, and its Leaf is in the tree of results.
type Outcome struct {
	Result []byte
	// Stamped is set from the switch on. An earlier entry has only its Result.
	Stamped bool
	Time    int64
	Lines   []Line // in the order of their accounts
	// Seed gives the salts. It is zero, and so are they, if there is nothing to hide.
	Seed Salt
}

// Stamp is what a result's leaf holds besides the result, from the switch on.
type Stamp struct {
	Time      int64  `json:"time"`
	Salt      Salt   `json:"salt"`
	Lines     uint32 `json:"lines"`
	LinesRoot Hash   `json:"lines_root"`
}

// stampedLeaf starts a stamped result's leaf. A leaf of RFC 6962 starts with 0 and a node with 1, so neither can pass for one.
const stampedLeaf = 2

func saltedHash(salt Salt, result []byte) Hash {
	var small [128]byte
	return sha256.Sum256(appendSalted(small[:0], salt, result))
}

func appendSalted(dst []byte, salt Salt, result []byte) []byte {
	return append(append(dst, salt[:]...), result...)
}

func stampedHash(time int64, result Hash, lines uint32, root Hash) Hash {
	var room [1 + 8 + 4 + 2*sha256.Size]byte
	return sha256.Sum256(appendStamped(room[:0], time, &result, lines, &root))
}

func appendStamped(dst []byte, time int64, result *Hash, lines uint32, root *Hash) []byte {
	b := binary.BigEndian.AppendUint64(append(dst, stampedLeaf), uint64(time))
	b = binary.BigEndian.AppendUint32(append(b, result[:]...), lines)
	return append(b, root[:]...)
}

// Leaf is the leaf hash of a result with this stamp. A result from before the switch has a nil one.
func (s *Stamp) Leaf(result []byte) Hash {
	if s == nil {
		return LeafHash(result)
	}
	return stampedHash(s.Time, saltedHash(s.Salt, result), s.Lines, s.LinesRoot)
}

// salt gives the result's salt for n of zero, and otherwise that of line n-1.
func (o Outcome) salt(n int) Salt {
	if o.Seed == (Salt{}) {
		return Salt{}
	}
	var room [len(o.Seed) + 4]byte
	sum := sha256.Sum256(o.Seed.appendNumbered(room[:0], n))
	return Salt(sum[:])
}

func (s Salt) appendNumbered(dst []byte, n int) []byte {
	return binary.BigEndian.AppendUint32(append(dst, s[:]...), uint32(n))
}

func (o Outcome) appendLineLeaves(leaves []Hash) []Hash {
	for i, line := range o.Lines {
		leaves = append(leaves, line.leaf(o.salt(i+1)))
	}
	return leaves
}

func (o Outcome) stamp() Stamp {
	var few [4]Hash
	return Stamp{o.Time, o.salt(0), uint32(len(o.Lines)), Fold(o.appendLineLeaves(few[:0]))}
}

// Stamp returns what proves the result without showing any line, or nil before the switch.
func (o Outcome) Stamp() *Stamp {
	if !o.Stamped {
		return nil
	}
	return new(o.stamp())
}

// Line returns an account's line.
func (o Outcome) Line(account uint64) (Line, bool) {
	if i, found := o.placeOf(account); found {
		return o.Lines[i], true
	}
	return Line{}, false
}

func (o Outcome) placeOf(account uint64) (int, bool) {
	i := sort.Search(len(o.Lines), func(i int) bool { return o.Lines[i].Account > account }) - 1
	return i, i >= 0 && o.Lines[i].Covers(account)
}

// An outcome from before the switch is encoded as its bare result. Any other starts with outcomeMagic and a form.
const (
	outcomeMagic = "\xf7tout"

	formEscaped = 0 // a bare result that itself starts with the magic
	formSalted  = 1
	formTimed   = 2 // no seed, line or result
)

// Append appends the outcome as it is stored.
func (o Outcome) Append(dst []byte) []byte {
	switch {
	case !o.Stamped && !bytes.HasPrefix(o.Result, []byte(outcomeMagic)):
		return append(dst, o.Result...)
	case !o.Stamped:
		return append(append(append(dst, outcomeMagic...), formEscaped), o.Result...)
	case o.Seed == (Salt{}) && len(o.Lines) == 0 && len(o.Result) == 0:
		return binary.AppendVarint(append(append(dst, outcomeMagic...), formTimed), o.Time)
	}
	dst = binary.AppendVarint(append(append(dst, outcomeMagic...), formSalted), o.Time)
	dst = binary.AppendUvarint(append(dst, o.Seed[:]...), uint64(len(o.Lines)))
	for _, l := range o.Lines {
		dst = l.Append(dst)
	}
	return append(dst, o.Result...)
}

// BareOutcome encodes a result from before the switch as Append does. It may share the result's memory.
func BareOutcome(result []byte) []byte {
	if !bytes.HasPrefix(result, []byte(outcomeMagic)) {
		return result
	}
	return Outcome{Result: result}.Append(nil)
}

// BareResult undoes BareOutcome. It reports false for an outcome from the switch on.
func BareResult(outcome []byte) (result []byte, bare bool) {
	rest, marked := bytes.CutPrefix(outcome, []byte(outcomeMagic))
	if !marked {
		return outcome, true
	}
	return bytes.CutPrefix(rest, []byte{formEscaped})
}

// ParseOutcome decodes what Append wrote, sharing its memory. Whatever else it is given is a bare result.
func ParseOutcome(stored []byte) Outcome { return parseOutcome(stored, nil) }

func parseOutcome(stored []byte, lines []Line) Outcome {
	rest, marked := bytes.CutPrefix(stored, []byte(outcomeMagic))
	if !marked || len(rest) == 0 || rest[0] > formTimed {
		return Outcome{Result: stored}
	}
	if rest[0] == formEscaped {
		return Outcome{Result: rest[1:]}
	}
	r := varints{rest: rest[1:]}
	o := Outcome{Stamped: true, Time: r.signed()}
	if rest[0] == formSalted {
		r.rest = r.rest[copy(o.Seed[:], r.rest):]
		for n := r.unsigned(); n > 0 && !r.broken; n-- {
			lines = append(lines, r.line())
			r.broken = r.broken || len(lines) > MaxLines
		}
		o.Lines = lines
	}
	if r.broken {
		return Outcome{Result: stored}
	}
	if len(r.rest) > 0 {
		o.Result = slices.Clip(r.rest)
	}
	return o
}

type varints struct {
	rest   []byte
	broken bool
}

func (r *varints) unsigned() uint64 {
	value, n := binary.Uvarint(r.rest)
	r.rest, r.broken = r.rest[max(n, 0):], r.broken || n <= 0
	return value
}

func (r *varints) signed() int64 {
	zigzag := r.unsigned()
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

func (r *varints) line() Line {
	return Line{r.unsigned(), uint32(r.unsigned()), r.unsigned(), r.signed(), r.signed(), r.signed()}
}

// ParseLines decodes lines that [Line.Append] wrote end to end. It gives nil for any other bytes.
func ParseLines(raw []byte) (lines []Line) {
	for r := (varints{rest: raw}); len(r.rest) > 0; {
		if lines = append(lines, r.line()); r.broken || len(lines) > MaxLines {
			return nil
		}
	}
	return lines
}

// ResultOf is the Result of a stored outcome.
func ResultOf(stored []byte) []byte {
	var few [4]Line
	return stored[len(stored)-len(parseOutcome(stored, few[:0]).Result):]
}

// OutcomeLeaf is a stored outcome's leaf hash in the tree of results.
func OutcomeLeaf(stored []byte) Hash {
	var few [4]Line
	o := parseOutcome(stored, few[:0])
	if !o.Stamped {
		return LeafHash(o.Result)
	}
	stamp := o.stamp()
	return stamp.Leaf(o.Result)
}
