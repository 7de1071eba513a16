package verify

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"tally/internal/base/signature"
	"tally/internal/base/wire"
)

// MaxSpans is the most spans in a Statement.
const MaxSpans = 4

// Statement is what applying the first Size entries gave. Unlike a State it can be made at any size, in microseconds.
type Statement struct {
	Epoch   Epoch // whose seats sign it
	Size    uint64
	Time    int64 // the newest that those entries have logged
	Log     Hash
	Results Hash
	// Spans are the newest first. The first ends at Size, and each other where the one before it starts.
	Spans []Span
}

// Span is the rows that some consecutive entries wrote, as they stood after the last of those.
type Span struct {
	From   uint64    // a checkpoint
	Tables []Written // those with such a row, in the order of their names
}

// Written is the root of the sparse tree over one table's rows in a Span.
type Written struct {
	Table string
	Root  Hash
}

// Equal reports whether two spans say the same.
func (s Span) Equal(t Span) bool { return s.From == t.From && slices.Equal(s.Tables, t.Tables) }

// Endorsement is one seat's signature of a Statement, cut to its first Spans. A voter that has just started knows fewer than its peer.
type Endorsement struct {
	Seat  uint8
	Spans uint8
	Bytes [ed25519.SignatureSize]byte
}

// Attestation is a Statement that two seats have signed. It proves nothing until a History has checked it.
type Attestation struct {
	Statement
	Endorsements [2]Endorsement
}

// After reports whether s is of a later membership than t, or else of more entries.
func (s Statement) After(t Statement) bool {
	return s.Epoch > t.Epoch || s.Epoch == t.Epoch && s.Size > t.Size
}

// Cut is the statement with only its newest spans.
func (s Statement) Cut(spans int) Statement {
	s.Spans = s.Spans[:spans]
	return s
}

// Text is what a seat signs.
func (s Statement) Text(cluster ClusterID) []byte {
	w := wire.Writer("tally attestation v1\n")
	w.Raw(cluster[:])
	return s.append(w)
}

func (s Statement) append(w wire.Writer) wire.Writer {
	w.U64(uint64(s.Epoch))
	w.U64(s.Size)
	w.I64(s.Time)
	w.Raw(s.Log[:])
	w.Raw(s.Results[:])
	w.U8(uint8(len(s.Spans)))
	for _, span := range s.Spans {
		w.U64(span.From)
		w.U32(uint32(len(span.Tables)))
		for _, t := range span.Tables {
			w.Text(t.Table)
			w.Raw(t.Root[:])
		}
	}
	return w
}

// Append appends the binary form of the statement with its endorsements: two for an Attestation, or one between voters.
func (s Statement) Append(dst []byte, by ...Endorsement) []byte {
	w := s.append(append(dst, 1))
	for _, e := range by {
		w.U8(e.Seat)
		w.U8(e.Spans)
		w.Raw(e.Bytes[:])
	}
	return w
}

// ParseStatement decodes what Append wrote, with as many endorsements as by has room for. It keeps none of raw.
func ParseStatement(raw []byte, by []Endorsement) (Statement, error) {
	r := wire.NewReader(raw)
	r.Version("an attestation", 1)
	s := Statement{Epoch: Epoch(r.U64()), Size: r.U64(), Time: r.I64()}
	r.Fill(s.Log[:])
	r.Fill(s.Results[:])
	for range r.Below(MaxSpans + 1) {
		span := Span{From: r.U64()}
		for range r.Count(4 + len(Hash{})) {
			t := Written{Table: r.Text()}
			r.Fill(t.Root[:])
			span.Tables = append(span.Tables, t)
		}
		s.Spans = append(s.Spans, span)
	}
	for i := range by {
		by[i].Seat, by[i].Spans = r.Below(Seats), r.Below(uint8(len(s.Spans)+1))
		r.Fill(by[i].Bytes[:])
	}
	return s, r.Done()
}

// Encode gives the binary form.
func (a Attestation) Encode() []byte { return a.Append(nil, a.Endorsements[:]...) }

// ParseAttestation decodes the binary form.
func ParseAttestation(raw []byte) (a Attestation, err error) {
	a.Statement, err = ParseStatement(raw, a.Endorsements[:])
	return a, err
}

// Agreed are the spans that both seats have signed. The attestation must have been checked.
func (a Attestation) Agreed() []Span {
	return a.Spans[:min(a.Endorsements[0].Spans, a.Endorsements[1].Spans)]
}

// CheckEndorsement accepts one signature by a seat of the newest membership.
func (h *History) CheckEndorsement(s Statement, e Endorsement) error {
	return h.checkEndorsement(ed25519.Verify, s, e)
}

func (h *History) checkEndorsement(valid signatureCheck, s Statement, e Endorsement) error {
	switch m := h.Membership(); {
	case s.Epoch > m.Epoch:
		return fmt.Errorf("%w: %d, and the newest known is %d", ErrUnknownEpoch, s.Epoch, m.Epoch)
	case s.Epoch < m.Epoch:
		return fmt.Errorf("%w: epoch %d has given way to epoch %d", ErrOldEpoch, s.Epoch, m.Epoch)
	case e.Seat >= Seats || int(e.Spans) > len(s.Spans) || !valid(m.Seats[e.Seat].Key[:], s.Cut(int(e.Spans)).Text(h.Cluster()), e.Bytes[:]):
		return fmt.Errorf("%w: seat %d has not attested the results at size %d", ErrSignature, int(e.Seat)+1, s.Size)
	}
	return nil
}

// CheckAttestation accepts what ProveAttested does. It is for a node, which checks so many that a table for each key pays.
func (h *History) CheckAttestation(a Attestation) error {
	return h.checkAttestation(signature.Verify, a)
}

func (h *History) checkAttestation(valid signatureCheck, a Attestation) error {
	first, second := a.Endorsements[0], a.Endorsements[1]
	if first.Seat == second.Seat || int(max(first.Spans, second.Spans)) != len(a.Spans) {
		return fmt.Errorf("%w: the attestation at size %d is one seat's, or has a span that is nobody's", ErrSignature, a.Size)
	}
	for _, e := range a.Endorsements {
		if err := h.checkEndorsement(valid, a.Statement, e); err != nil {
			return err
		}
	}
	return nil
}

// ProveAttested accepts an attestation by two seats of the newest membership, and returns what checks
// the proofs of results and lines under it. For rows, see [ProvedState.Over].
func (h *History) ProveAttested(a Attestation) (ProvedState, error) {
	if err := h.checkAttestation(ed25519.Verify, a); err != nil {
		return ProvedState{}, err
	}
	return ProvedState{
		state: State{Size: a.Size, Log: a.Log, Results: a.Results}, layout: Layout{Time: a.Time},
		attested: true, spans: slices.Clone(a.Agreed()),
	}, nil
}

// Over joins an attested state to that of a state hash within its spans. The result proves rows too, as they stand at the attested size.
func (s ProvedState) Over(base ProvedState) (ProvedState, error) {
	if !s.attested || base.attested || !base.Switched() {
		return ProvedState{}, errors.New("rows need an attestation over a state hash from after the switch")
	}
	n, reached := SpansBackTo(s.spans, base.Size())
	if !reached || base.Size() > s.Size() {
		return ProvedState{}, fmt.Errorf("the state hash at size %d is outside the attestation at size %d, and so %w", base.Size(), s.Size(), ErrProof)
	}
	s.spans, s.based, s.layout.Tables = s.spans[:n], true, base.layout.Tables
	return s, nil
}

// SpansBackTo counts the newest spans that it takes to hold every row written from an index on.
func SpansBackTo(spans []Span, index uint64) (n int, reached bool) {
	n = slices.IndexFunc(spans, func(s Span) bool { return s.From <= index }) + 1
	return n, n > 0
}
