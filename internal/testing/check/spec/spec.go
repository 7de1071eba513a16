// Package spec is spec/formats.md, state-proofs.md and ledger-formats.md written a second time, so that a mistake in the
// product's verifier or ledger does not pass for agreement. Trees and notes are those of golang.org/x/mod.
package spec

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/check/record"
)

var be = binary.BigEndian

func appendBytes(to, b []byte) []byte { return append(be.AppendUint32(to, uint32(len(b))), b...) }

// cursor reads fields. Past the end it gives zeros, and whole is then false.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.rest, c.short = nil, true
		return make([]byte, min(n, 512))
	}
	field := c.rest[:n]
	c.rest = c.rest[n:]
	return field
}

func (c *cursor) u8() byte      { return c.take(1)[0] }
func (c *cursor) u32() uint32   { return be.Uint32(c.take(4)) }
func (c *cursor) u64() uint64   { return be.Uint64(c.take(8)) }
func (c *cursor) bytes() []byte { return c.take(int(c.u32())) }
func (c *cursor) whole() bool   { return !c.short && len(c.rest) == 0 }

var kinds = []string{"", record.KindCommand, record.KindOpaque, record.KindMembership, record.KindBarrier, record.KindCheckpoint, record.KindStateHash, record.KindFacts, record.KindSearch, record.KindRun}

// Kind names a kind's number.
func Kind(number uint64) string {
	if number >= uint64(len(kinds)) {
		return ""
	}
	return kinds[number]
}

// Leaf is the entry's leaf hash. An attachment that is present is hashed, whatever hash came with it.
func Leaf(e record.Entry) tlog.Hash {
	size, hash := e.AttachmentSize, e.AttachmentHash
	if len(e.Attachment) > 0 || size == 0 {
		sum := sha256.Sum256(e.Attachment)
		size, hash = uint32(len(e.Attachment)), sum[:]
	}
	leaf := append([]byte{1}, idBytes(e.ID)...)
	leaf = append(leaf, byte(slices.Index(kinds, e.Kind)), byte(len(e.Submitter)))
	leaf = appendBytes(append(leaf, e.Submitter...), e.Command)
	return tlog.RecordHash(append(be.AppendUint32(leaf, size), hash...))
}

// ResultLeaf is the entry's leaf hash in the tree of results.
func ResultLeaf(e record.Entry) tlog.Hash {
	s := e.Stamp
	if s == nil {
		return tlog.RecordHash(e.Result)
	}
	hidden := sha256.Sum256(slices.Concat(s.Salt, e.Result))
	return sha256.Sum256(slices.Concat(be.AppendUint64([]byte{2}, uint64(s.TimeMs)), hidden[:], be.AppendUint32(nil, s.Lines), s.LinesRoot))
}

func idBytes(id string) []byte {
	b, _ := hex.DecodeString(strings.ReplaceAll(id, "-", "")) // a bad id gives a leaf that matches nothing
	return b
}

// ID makes a UUIDv7 from Unix milliseconds and random bits.
func ID(ms int64, high, low uint64) string {
	b := be.AppendUint64(be.AppendUint64(nil, uint64(ms)<<16|0x7000|high&0xfff), 1<<63|low>>2)
	h := hex.EncodeToString(b)
	return h[:8] + "-" + h[8:12] + "-" + h[12:16] + "-" + h[16:20] + "-" + h[20:]
}

// IDTime is the timestamp of a UUIDv7.
func IDTime(id string) int64 { return int64((&cursor{rest: idBytes(id)}).u64() >> 16) }

// Claim is the command that a seat logs for this state.
func Claim(s *record.State) []byte {
	size := be.AppendUint64(nil, s.Size)
	hash := sha256.Sum256(slices.Concat([]byte("tally state v1\n"), size, s.LogRoot, s.ResultsRoot, s.MachineHash))
	return slices.Concat([]byte{1}, size, hash[:])
}

// Hash converts a hash from an answer. One of the wrong length becomes zero, which matches nothing.
func Hash(b []byte) (h tlog.Hash) {
	if len(b) == len(h) {
		copy(h[:], b)
	}
	return h
}

// Hashes converts a proof from an answer.
func Hashes(proof [][]byte) []tlog.Hash {
	hashes := make([]tlog.Hash, len(proof))
	for i, b := range proof {
		hashes[i] = Hash(b)
	}
	return hashes
}

// Tree is an RFC 6962 tree in memory.
type Tree struct {
	size   int64
	stored []tlog.Hash
}

// ReadHashes implements tlog.HashReader.
func (t *Tree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = t.stored[index]
	}
	return hashes, nil
}

// Add appends a leaf.
func (t *Tree) Add(leaf tlog.Hash) {
	more, _ := tlog.StoredHashesForRecordHash(t.size, leaf, t) // only ReadHashes could fail
	t.stored = append(t.stored, more...)
	t.size++
}

// HasRoot reports whether the tree's first size leaves have this root.
func (t *Tree) HasRoot(size uint64, root tlog.Hash) bool {
	if size > uint64(t.size) {
		return false
	}
	own, err := tlog.TreeHash(int64(size), t)
	return err == nil && own == root
}
