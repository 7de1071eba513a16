package references

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"tally/internal/base/wire"
	"tally/verify"
)

// Search is the command of a [verify.KindSearch] entry. It states a fact about runs, which never change,
// so it holds whoever made it and whichever command it is used for.
type Search struct {
	// Until is the log time from which a cut skips the batch, since a run from Next on may have left memory.
	Until int64
	// IfClaimed spares it unless the log has had a claim since GraceMS before Until. A run that is not stored leaves memory
	// only after one, so such a search lasts however slow the log is. It takes rules 7.
	IfClaimed bool
	// The runs from First were searched, and Next is the first that was not.
	First, Next uint64
	Prefixes    []Prefix // ascending
	// Found has the newest row of every key with one of the prefixes, in the order of the keys.
	Found []Found
}

// Found is a row, and the run that it is in.
type Found struct {
	Run uint64
	Row Row
}

// What a search takes in the log.
const (
	prefixSize = 8
	foundSize  = 8 + RowSize
)

// Lists reports whether the search was for a prefix.
func (s *Search) Lists(p Prefix) bool {
	_, listed := slices.BinarySearch(s.Prefixes, p)
	return listed
}

// Find gives a key's row, if the search found one.
func (s *Search) Find(key Key) (Found, bool) {
	i, found := slices.BinarySearchFunc(s.Found, key, func(f Found, key Key) int { return bytes.Compare(f.Row[:len(key)], key[:]) })
	if !found {
		return Found{}, false
	}
	return s.Found[i], true
}

// Size is the length of the search's encoding.
func (s *Search) Size() int { return 3*8 + 4 + prefixSize*len(s.Prefixes) + 4 + foundSize*len(s.Found) }

// Append encodes the search.
func (s *Search) Append(to []byte) []byte {
	w := wire.Writer(slices.Grow(to, s.Size()))
	if s.IfClaimed {
		w.I64(-s.Until)
	} else {
		w.I64(s.Until)
	}
	w.U64(s.First)
	w.U64(s.Next)
	w.U32(uint32(len(s.Prefixes)))
	for _, p := range s.Prefixes {
		w.U64(uint64(p))
	}
	w.U32(uint32(len(s.Found)))
	for _, f := range s.Found {
		w.U64(f.Run)
		w.Raw(f.Row[:])
	}
	return w
}

// Parse decodes a search into s, whose memory it uses again. After an error s lists nothing.
func (s *Search) Parse(command []byte) error {
	r := wire.NewReader(command)
	*s = Search{Until: r.I64(), First: r.U64(), Next: r.U64(), Prefixes: s.Prefixes[:0], Found: s.Found[:0]}
	s.Until, s.IfClaimed = max(s.Until, -s.Until), s.Until < 0
	for range r.Count(prefixSize) {
		s.Prefixes = append(s.Prefixes, Prefix(r.U64()))
	}
	for i := range r.Count(foundSize) {
		f := Found{Run: r.U64()}
		r.Fill(f.Row[:])
		// A row that Find missed would pass for an absence.
		if key := f.Row.Key(); i > 0 && bytes.Compare(s.Found[i-1].Row[:len(key)], key[:]) >= 0 {
			r.Fail("the rows of a search are out of order")
		}
		s.Found = append(s.Found, f)
	}
	if err := r.Done(); err != nil {
		*s = Search{}
		return err
	}
	return nil
}

// SecondedID is the id of a search's entry which says that a second voter has made the same search. It takes that voter's own
// encoding, so a search that has changed since does not match it.
func SecondedID(unixMilli int64, repeated []byte) verify.ID {
	sum := sha256.Sum256(repeated)
	return verify.NewID(unixMilli, [10]byte(sum[:]))
}

// Seconded reports whether a search's entry has that id.
func Seconded(e verify.Entry) bool { return e.ID == SecondedID(e.ID.Time(), e.Command) }

// Verdict is what a voter makes of another's search.
type Verdict int

// A voter signs only a search that has Passed.
const (
	Undecided Verdict = iota // it has yet to be repeated
	Passed                   // two voters have made it
	Refuted
)

// Claims is what the voters' ordering state knows of the log's claims.
type Claims struct {
	Any bool
	// Last is a log time after which there has been none. It is zero, and not kept, until the first search with IfClaimed.
	Last int64
}

// Note follows a claim.
func (c *Claims) Note(logTime int64) {
	if c.Any = true; c.Last != 0 {
		c.Last = logTime
	}
}

// Expired reports whether a run may have left memory since a batch was made, so that the ledger could not judge its references.
// A search says when that can happen. A batch that lacks one was made before the first run, and is good until the log has a claim.
func (c *Claims) Expired(batch verify.Run, logTime int64) bool {
	if batch.Len() == 0 || batch.Kind(0) != verify.KindSearch {
		return c.Any && has(batch, func(i int) bool { return batch.Kind(i) == verify.KindCommand && Concerns(batch.Command(i)) })
	}
	search := batch.Command(0)
	if len(search) < 8 {
		return false
	}
	until := int64(binary.BigEndian.Uint64(search))
	if until >= 0 {
		return logTime >= until
	}
	until, c.Last = -until, cmp.Or(c.Last, logTime)
	return logTime >= until && (c.Last >= until-GraceMS || has(batch, func(i int) bool { return batch.Kind(i) == verify.KindRun }))
}

func has(batch verify.Run, chosen func(i int) bool) bool {
	for i := range batch.Len() {
		if chosen(i) {
			return true
		}
	}
	return false
}

// The first two bytes of the ledger's commands that name a reference. The ledger's tests compare them with its own.
const (
	encoding                          = 2
	opReferenced, opRunLine, opReturn = 14, 18, 8
	opRetry, opInAssets               = 23, 24
	opApprove                         = 29
)

// Concerns is a quick test of whether a command's result may depend on any run, sealed or not.
func Concerns(command []byte) bool {
	if len(command) < 2 || command[0] != encoding {
		return false
	}
	op := command[1]
	if op == opInAssets && len(command) > 2 {
		op = command[2]
	}
	return op == opReferenced || op == opRunLine || op == opReturn || op == opRetry || op == opApprove
}

// Claim is the command of a [verify.KindRun] entry: its seat has a run with this root on its disk.
type Claim struct {
	Number uint64
	Root   verify.Hash
	Time   int64 // a log time at which the run was sealed already
}

// Append encodes the claim.
func (c Claim) Append(to []byte) []byte {
	w := wire.Writer(to)
	w.U64(c.Number)
	w.Raw(c.Root[:])
	w.I64(c.Time)
	return w
}

// ParseClaim decodes a claim.
func ParseClaim(command []byte) (c Claim, _ error) {
	r := wire.NewReader(command)
	c.Number = r.U64()
	r.Fill(c.Root[:])
	c.Time = r.I64()
	return c, r.Done()
}
