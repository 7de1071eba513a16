// Package local is a node's own copy of the log, as the feed and the mesh see it.
package local

import (
	"errors"
	"slices"

	"tally/internal/base/wire"
	"tally/verify"
)

// Log is the node's own verified copy of the log.
type Log interface {
	Head() Head
	// Oldest is the first index that Read can start at.
	Oldest() uint64
	// Read returns the entries from an index below the head's size to some later certificate,
	// about maxBytes of them. With an error, the span may still hold the sound entries before some damage.
	Read(from uint64, maxBytes int) (Span, error)
	// Accept verifies, stores and applies a block. Only an error for which IsRefusal holds is held against the source.
	Accept(verify.Block) error
}

// IsRefusal reports whether an error of Log.Accept is the block's fault.
func IsRefusal(err error) bool {
	return slices.ContainsFunc([]error{
		verify.ErrCluster, verify.ErrSignature, verify.ErrUnknownEpoch, verify.ErrOldEpoch,
		verify.ErrMembership, verify.ErrProof, verify.ErrGap, wire.ErrMalformed,
	}, func(refusal error) bool { return errors.Is(err, refusal) })
}

// Head is the end of a Log at one moment.
type Head struct {
	Size        uint64
	Certificate verify.Certificate // zero until a block has ended at Size
	Order       []byte
	Trust       verify.Trust
	Next        <-chan struct{} // closed when there is a newer head
}

// Seats are those of the newest membership known.
func (h Head) Seats() [verify.Seats]verify.Seat { return h.Trust.History().Membership().Seats }

// Inherited is the size of a successor cluster's base, which perhaps only a learner holds.
func (h Head) Inherited() uint64 { return h.Trust.History().Genesis().Inherited() }

// End is the head's certificate, as a span with no entries.
func (h Head) End() Span { return Span{First: h.Size, Certificate: h.Certificate, Order: h.Order} }

// Span is a block as it is stored and sent, not parsed or hashed.
type Span struct {
	First       uint64
	Entries     []byte // their encodings, end to end
	Certificate verify.Certificate
	Order       []byte
}

// Stripped reports whether an entry of the span lacks an attachment that is not lost.
func (s Span) Stripped(lost verify.Lost) bool {
	for index, rest := s.First, s.Entries; len(rest) > 0; index++ {
		size, err := verify.EntrySize(rest)
		if err != nil {
			break
		}
		if entry, _ := verify.ParseEntry(rest[:size]); entry.Withheld != nil && !lost.Has(index) { // EntrySize has checked it.
			return true
		}
		rest = rest[size:]
	}
	return false
}

// Thinned returns the span without its attachments. It stops at an entry that does not parse,
// which leaves a block that its receiver refuses.
func (s Span) Thinned() Span {
	rest := s.Entries
	for s.Entries = nil; len(rest) > 0; {
		size, err := verify.EntrySize(rest)
		if err != nil {
			break
		}
		entry, _ := verify.ParseEntry(rest[:size]) // EntrySize has checked it.
		s.Entries, rest = entry.Thin().Append(s.Entries), rest[size:]
	}
	return s
}

// Newer reports whether t is a tail, and a later one than u.
func Newer(t, u verify.Tail) bool {
	return t != verify.Tail{} && (u == verify.Tail{} || t.Size > u.Size || t.After(u))
}

// Mergeable reports whether the later certificate can stand for the earlier one too.
func Mergeable(earlier, later verify.Certificate) bool {
	return earlier.Cluster == later.Cluster && earlier.Epoch == later.Epoch
}
