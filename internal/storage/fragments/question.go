// Package fragments puts together what the nodes still hold of a part of the log that the archive has lost.
//
// One node may have an entry, another its attachment, and a third the hashes that lead from there to the root.
// None is trusted. A hash counts once it and its sibling, each from any node, give a parent that counts.
package fragments

import (
	"context"
	"iter"

	"tally/internal/base/wire"
	"tally/internal/storage/archive"
	"tally/internal/storage/roots"
	"tally/verify"
)

// Bounds on an answer. It ends with the record that brings it past EnoughBytes.
const (
	MaxRecords    = 256
	EnoughBytes   = 1 << 20
	MaxAnswerSize = 16 << 20
)

// Name is the subtree of the leaves from N<<Level up to (N+1)<<Level.
type Name struct {
	Level int
	N     uint64
}

// First is the index of its first leaf.
func (n Name) First() uint64 { return n.N << n.Level }

// End is the index after its last.
func (n Name) End() uint64 { return (n.N + 1) << n.Level }

// Within is the subtree of a level that holds this one.
func (n Name) Within(level int) Name { return Name{level, n.First() >> level} }

// Want says which records a question is for.
type Want uint8

// Only a question for leaves wants any.
const (
	NoRecords    Want = iota
	AnyRecords        // thin ones too
	WholeRecords      // with their attachments
	wants
)

// Question asks for Count subtrees from one on, and for all that leads from them up to the level Top.
type Question struct {
	From  Name
	Count int
	Top   int
	Want  Want
}

// Names are the subtrees on that way, with their siblings. Each pair comes left first, and before the pairs below it.
func (q Question) Names() iter.Seq[Name] {
	return func(yield func(Name) bool) {
		for level := q.Top - 1; level >= q.From.Level; level-- {
			for n := q.From.Within(level).N &^ 1; n <= q.last().Within(level).N|1; n++ {
				if !yield(Name{level, n}) {
					return
				}
			}
		}
	}
}

func (q Question) last() Name { return Name{q.From.Level, q.From.N + uint64(q.Count) - 1} }

// Encode gives 15 bytes.
func (q Question) Encode() []byte {
	w := wire.Writer{uint8(q.From.Level), uint8(q.Top), uint8(q.Want)}
	w.U64(q.From.N)
	w.U32(uint32(q.Count))
	return w
}

// ParseQuestion takes only one whose answer is bounded.
func ParseQuestion(raw []byte) (q Question, _ error) {
	const levels = 63
	r := wire.NewReader(raw)
	q.From.Level, q.Top, q.Want = int(r.Below(levels)), int(r.Below(levels)), Want(r.Below(uint8(wants)))
	q.From.N, q.Count = r.U64(), int(r.U32())
	if r.Err() == nil && (q.Count < 1 || q.Count > MaxRecords || q.Top < q.From.Level || q.From.N >= 1<<(levels-q.From.Level) || q.From.Level > 0 && (q.Count > 1 || q.Want != NoRecords)) {
		r.Fail("%+v is out of range", q)
	}
	return q, r.Done()
}

// Answer is what one node claims.
type Answer struct {
	Hashes  map[Name][2]verify.Hash // in the tree of entries, and in that of results
	Records []archive.Record        // from the question's first leaf on
	// Near says that it holds entries of that pack, so it may know more of the next question than of this one.
	Near bool
}

// Source asks one node.
type Source func(context.Context, Question) (Answer, error)

// Encode has the hashes in the order of the question's names.
func (a Answer) Encode(q Question) []byte {
	var w wire.Writer
	w.Bool(a.Near)
	for name := range q.Names() {
		hashes, known := a.Hashes[name]
		if w.Bool(known); known {
			w.Raw(hashes[0][:])
			w.Raw(hashes[1][:])
		}
	}
	for _, r := range a.Records {
		w.Bytes(r.Entry.Append(nil))
		w.Bytes(r.Result)
	}
	return w
}

// ParseAnswer keeps raw.
func ParseAnswer(q Question, raw []byte) (Answer, error) {
	r := wire.NewReader(raw)
	a := Answer{Hashes: map[Name][2]verify.Hash{}, Near: r.Bool()}
	for name := range q.Names() {
		if r.Bool() {
			var hashes [2]verify.Hash
			r.Fill(hashes[0][:])
			r.Fill(hashes[1][:])
			a.Hashes[name] = hashes
		}
	}
	for r.Len() > 0 && r.Err() == nil && len(a.Records) < q.Count {
		entry, err := verify.ParseEntry(r.Bytes())
		if err != nil {
			return a, err
		}
		a.Records = append(a.Records, archive.Record{Entry: entry, Result: r.Bytes()})
	}
	return a, r.Done()
}

// Pack is the one that the question is about, or the subtree itself if that is larger.
func (q Question) Pack() Name { return q.From.Within(max(q.From.Level, roots.PackLevel)) }
