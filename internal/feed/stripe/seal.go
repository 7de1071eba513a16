// Package stripe cuts a piece of the log into Reed-Solomon chunks under one voter's seal.
//
// A seal lets a learner check a chunk and pass it on before it has the rest. That is all that it
// is good for: the rebuilt bytes still face the real certificate (R11). The package does no I/O.
package stripe

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/bits"

	"tally/internal/base/signature"
	"tally/internal/base/wire"
	"tally/verify"
)

const (
	// Count is the number of stripes. With 16 of 20, any four may fail for a quarter more bytes.
	// Ten stripes with the same share of parity fell behind as soon as one relay in twenty was silent.
	Count = 20
	// MaxPayload holds a megabyte of entries, the largest entry after them, and a certificate.
	MaxPayload = 1<<20 + verify.MaxPayload + 4096
)

// Set is a set of stripes, or of one block's chunks.
type Set uint32

// All has every stripe.
const All Set = 1<<Count - 1

// Has reports whether i is in the set.
func (s Set) Has(i int) bool { return s&(1<<i) != 0 }

// Len is the size of the set.
func (s Set) Len() int { return bits.OnesCount32(uint32(s)) }

// Each yields the members in order.
func (s Set) Each(yield func(int) bool) {
	for ; s != 0 && yield(bits.TrailingZeros32(uint32(s))); s &= s - 1 {
	}
}

// Code says how a block is cut: into Total chunks, of which any Data rebuild it.
// Chunk 0 travels on stripe Offset, and the others on the stripes after that.
type Code struct{ Data, Total, Offset uint8 }

// Stripe is the one that carries a chunk.
func (c Code) Stripe(chunk int) int { return (int(c.Offset) + chunk) % Count }

// Parity reports whether a chunk is one that a lean subscriber goes without.
func (c Code) Parity(chunk int) bool { return chunk >= int(c.Data) }

// Chunks is the set of all the block's chunks.
func (c Code) Chunks() Set { return 1<<c.Total - 1 }

// ChunksOn is the set of those that travel on some stripes.
func (c Code) ChunksOn(stripes Set) Set {
	return (stripes>>c.Offset | stripes<<(Count-c.Offset)) & c.Chunks()
}

// Seal is a voter's signed description of one block.
type Seal struct {
	Epoch verify.Epoch
	Seat  uint8
	Thin  bool
	// Backlog marks a block that is sent as fast as the learners take it, and so meets queues.
	Backlog    bool
	First, End uint64 // the entries in it
	Time       int64  // the log time of the certificate at or after End
	Sent       int64  // the sealer's clock in microseconds, of which only differences are used
	Length     uint32
	Code
	Root      Digest
	Signature [ed25519.SignatureSize]byte
}

// Errors of Check. Only ErrForged is the sender's fault.
var (
	ErrForged = errors.New("the chunk is not one that a voter sealed")
	// ErrRetired is for a key that has sealed entries after its own epoch. A relay that lags cannot know that.
	ErrRetired = errors.New("the seal is a retired voter's")
)

// Text is what the voter signs. No tail's text begins like it.
func (s *Seal) Text(cluster verify.ClusterID) []byte {
	w := append(make(wire.Writer, 0, 128), "tally seal v1\n"...)
	w.Raw(cluster[:])
	s.appendUnsigned(&w)
	return w
}

// Check accepts a seal of the newest membership, or of an earlier one for entries of its own time.
// Handovers travel ahead of chunks, so a seal of an unknown epoch is forged.
func (s *Seal) Check(history *verify.History) error {
	membership, cluster, retired := history.Membership(), history.Cluster(), false
	if s.Epoch > membership.Epoch {
		return fmt.Errorf("%w: epoch %d is unknown", ErrForged, s.Epoch)
	}
	if s.Epoch < membership.Epoch {
		eras := history.Eras()
		membership, cluster, retired = eras[s.Epoch].Membership, eras[s.Epoch].Cluster, s.End > eras[s.Epoch+1].Start
	}
	if key := membership.Seats[s.Seat].Key; !signature.Verify(key[:], s.Text(cluster), s.Signature[:]) {
		return fmt.Errorf("%w: the signature is not that of seat %q", ErrForged, membership.Seats[s.Seat].Name)
	}
	if retired {
		return ErrRetired
	}
	return nil
}

// chunkBytes is the length of each of the block's chunks.
func (s *Seal) chunkBytes() int { return (int(s.Length) + int(s.Data) - 1) / int(s.Data) }

func (s *Seal) appendUnsigned(w *wire.Writer) {
	w.U64(uint64(s.Epoch))
	w.U8(s.Seat)
	w.Bool(s.Thin)
	w.Bool(s.Backlog)
	w.U64(s.First)
	w.U64(s.End)
	w.I64(s.Time)
	w.I64(s.Sent)
	w.U32(s.Length)
	w.U8(s.Data)
	w.U8(s.Total)
	w.U8(s.Offset)
	w.Raw(s.Root[:])
}

// Append appends the seal's encoding.
func (s *Seal) Append(w *wire.Writer) {
	s.appendUnsigned(w)
	w.Raw(s.Signature[:])
}

// ReadSeal decodes what Append wrote.
func ReadSeal(r *wire.Reader) Seal {
	s := Seal{
		Epoch: verify.Epoch(r.U64()), Seat: r.Below(verify.Seats), Thin: r.Bool(), Backlog: r.Bool(),
		First: r.U64(), End: r.U64(), Time: r.I64(), Sent: r.I64(), Length: r.U32(),
		Code: Code{Data: r.U8(), Total: r.Below(Count + 1), Offset: r.Below(Count)},
	}
	r.Fill(s.Root[:])
	r.Fill(s.Signature[:])
	if s.Data == 0 || s.Data >= s.Total || s.First > s.End || s.Length == 0 || s.Length > MaxPayload {
		r.Fail("a seal of entries %d to %d, in %d bytes coded as %d of %d", s.First, s.End, s.Length, s.Data, s.Total)
	}
	return s
}
