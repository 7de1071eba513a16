// Package logtest makes certified logs for tests, with no cluster behind them.
// The same name and calls always give the same bytes. Proofs come from tlog, not from verify.
package logtest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"tally/verify"
)

// Start is the log time of a new log, and the timestamp of Entry(0)'s id.
const Start = 1_800_000_000_000

// Issuer is the issuer in every genesis made here.
const Issuer = "issuer"

// Log is a cluster's log, with the keys that sign it.
type Log struct {
	Genesis    verify.Genesis
	Membership verify.Membership
	Keys       [verify.Seats]ed25519.PrivateKey
	Tail       verify.Tail
	Entries    []verify.Entry
	Blocks     []verify.Block
	Handovers  []verify.Handover
	Tree       Tree
}

// Must returns v, and panics on an error.
func Must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Key derives a signing key. Logs share keys, so that only the cluster id tells them apart.
func Key(seat int, generation verify.Generation) ed25519.PrivateKey {
	seed := sha256.Sum256(fmt.Appendf(nil, "test key %d %d", seat, generation))
	return ed25519.NewKeyFromSeed(seed[:])
}

// New returns an empty log of the ledger. The name decides its cluster id.
func New(name string) *Log {
	l := new(Log)
	for seat, region := range []string{"a", "b", "c"} {
		l.Keys[seat] = Key(seat, 0)
		l.Membership.Seats[seat] = verify.Seat{
			Name: region, Address: region + ".example:7400", Identity: "voter-" + region, Key: verify.PublicKeyOf(l.Keys[seat]),
		}
	}
	l.Genesis = verify.Genesis{
		Version: verify.GenesisVersion, Nonce: sha256.Sum256([]byte(name)),
		Machine: "ledger", Issuer: Issuer, HorizonMS: 60_000, Membership: l.Membership,
	}
	l.Tail = verify.Tail{Cluster: l.Genesis.ID(), Time: Start}
	return l
}

// Entry is the nth of a family of distinct opaque entries, with ids a millisecond apart.
func Entry(n int) verify.Entry {
	var random [10]byte
	binary.BigEndian.PutUint32(random[6:], uint32(n))
	return verify.Entry{
		ID: verify.NewID(Start+int64(n), random), Kind: verify.KindOpaque, Submitter: "alice",
		Command: fmt.Appendf(nil, "command %d", n), Attachment: fmt.Appendf(nil, "memo %d", n),
	}
}

// Fork returns a copy that can grow apart from l.
func (l *Log) Fork() *Log {
	fork := *l
	fork.Entries, fork.Blocks = slices.Clone(l.Entries), slices.Clone(l.Blocks)
	fork.Handovers, fork.Tree.stored = slices.Clone(l.Handovers), slices.Clone(l.Tree.stored)
	return &fork
}

// Certify signs any tail with two of the present keys.
func (l *Log) Certify(tail verify.Tail, first, second int) verify.Certificate {
	return verify.Certificate{Tail: tail, Signatures: [2]verify.Signature{
		verify.Sign(tail, first, l.Keys[first]), verify.Sign(tail, second, l.Keys[second]),
	}}
}

// Append certifies one block of entries, whatever they are.
func (l *Log) Append(entries ...verify.Entry) verify.Block {
	block := verify.Block{First: l.Tree.Size(), Runs: []verify.Run{Must(verify.NewRun(entries...))}}
	for _, e := range entries {
		l.Tree.Push(e.AppendLeaf(nil))
	}
	t := &l.Tail
	t.Epoch, t.Slot, t.Time = l.Membership.Epoch, t.Slot+1, t.Time+1
	block.Order = fmt.Appendf(nil, "order %d", t.Slot)
	t.Chain, t.Size, t.Root = sha256.Sum256(block.Order), l.Tree.Size(), l.Tree.Frontier(l.Tree.Size()).Root()
	block.Certificate = l.Certify(*t, int(t.Slot%verify.Seats), int((t.Slot+1)%verify.Seats))
	l.Entries, l.Blocks = append(l.Entries, entries...), append(l.Blocks, block)
	return block
}

// Fill certifies one block of n entries from Entry, numbered by their indexes.
func (l *Log) Fill(n int) verify.Block {
	entries := make([]verify.Entry, n)
	for i := range entries {
		entries[i] = Entry(len(l.Entries) + i)
	}
	return l.Append(entries...)
}

// Next is the membership in which a seat has its next generation.
func (l *Log) Next(seat int) verify.Membership {
	next := l.Membership
	next.Epoch++
	next.Seats[seat].Generation++
	next.Seats[seat].Key = verify.PublicKeyOf(Key(seat, next.Seats[seat].Generation))
	return next
}

// Readmit certifies the block that gives a seat its next generation.
func (l *Log) Readmit(seat int) verify.Block {
	next := l.Next(seat)
	block := l.Append(next.Entry())
	l.Handovers = append(l.Handovers, verify.Handover{
		Membership: next, Certificate: block.Certificate, Proof: l.Tree.Inclusion(block.First, block.First+1),
	})
	l.Membership, l.Keys[seat] = next, Key(seat, next.Seats[seat].Generation)
	return block
}

// Successor returns a new cluster that inherits l's log.
func (l *Log) Successor() *Log {
	s := l.Fork()
	s.Membership.Epoch++
	for seat := range s.Keys {
		s.Membership.Seats[seat].Generation++
		s.Keys[seat] = Key(seat, s.Membership.Seats[seat].Generation)
		s.Membership.Seats[seat].Key = verify.PublicKeyOf(s.Keys[seat])
	}
	s.Genesis.Membership, s.Handovers = s.Membership, nil
	s.Genesis.Base = &verify.Base{Eras: l.History().Eras(), Certificate: l.Certificate()}
	s.Tail.Cluster = s.Genesis.ID()
	return s
}

// SuccessorOfThin adds a thin entry to l, and returns a successor that has given its attachment up.
func (l *Log) SuccessorOfThin() *Log {
	index := l.Append(Entry(len(l.Entries)).Thin()).First
	s := l.Successor()
	s.Genesis.Base.Lost = verify.Lost{{First: index, Last: index}}
	s.Tail.Cluster = s.Genesis.ID()
	return s
}

// History knows every membership so far.
func (l *Log) History() *verify.History { return Must(verify.NewHistory(l.Genesis, l.Handovers...)) }

// Certificate is that of the last block.
func (l *Log) Certificate() verify.Certificate { return l.Blocks[len(l.Blocks)-1].Certificate }

// Receipt proves an entry under the last certificate.
func (l *Log) Receipt(index uint64) verify.Receipt {
	return verify.Receipt{Index: index, Certificate: l.Certificate(), Proof: l.Tree.Inclusion(index, l.Tree.Size())}
}

// Tree is a Merkle tree in memory. The zero value is empty.
type Tree struct {
	size   int64
	stored []tlog.Hash
}

// ReadHashes makes the tree a tlog.HashReader.
func (t *Tree) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = t.stored[index]
	}
	return hashes, nil
}

// Size is the number of leaves.
func (t *Tree) Size() uint64 { return uint64(t.size) }

// Push appends the leaf of these bytes.
func (t *Tree) Push(leaf []byte) { t.PushHash(verify.Hash(tlog.RecordHash(leaf))) }

// PushHash appends a leaf hash.
func (t *Tree) PushHash(leaf verify.Hash) {
	t.stored = append(t.stored, Must(tlog.StoredHashesForRecordHash(t.size, tlog.Hash(leaf), t))...)
	t.size++
}

// Hash is the root of the nth subtree of a level.
func (t *Tree) Hash(level int, n uint64) verify.Hash {
	return verify.Hash(t.stored[tlog.StoredHashIndex(level, int64(n))])
}

// Frontier is that of the first size leaves.
func (t *Tree) Frontier(size uint64) verify.Frontier {
	var peaks []verify.Hash
	for level := bits.Len64(size); level >= 0; level-- {
		if n := size >> level; n&1 == 1 {
			peaks = append(peaks, t.Hash(level, n-1))
		}
	}
	return Must(verify.NewFrontier(size, peaks))
}

// Inclusion proves a leaf in the first size leaves.
func (t *Tree) Inclusion(index, size uint64) []verify.Hash {
	return convert(Must(tlog.ProveRecord(int64(size), int64(index), t)))
}

// Consistency proves that the first old leaves are a prefix of the first size.
func (t *Tree) Consistency(old, size uint64) []verify.Hash {
	if old == 0 {
		return []verify.Hash{}
	}
	return convert(Must(tlog.ProveTree(int64(size), int64(old), t)))
}

func convert(proof []tlog.Hash) []verify.Hash {
	hashes := make([]verify.Hash, len(proof))
	for i, h := range proof {
		hashes[i] = verify.Hash(h)
	}
	return hashes
}

// Merge joins consecutive blocks under the last one's certificate. It checks nothing, so it can also make a bad block.
func Merge(blocks ...verify.Block) verify.Block {
	merged := blocks[len(blocks)-1]
	merged.First, merged.Runs = blocks[0].First, nil
	for _, b := range blocks {
		merged.Runs = append(merged.Runs, b.Runs...)
	}
	return merged
}
