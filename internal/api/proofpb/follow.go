package proofpb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wire"
	"tally/ledger"
	"tally/verify"
)

// The limits of a call of Follow.
const (
	MaxFollowed    = 100_000 // the accounts that it may name
	MaxUpdateLines = 1 << 20 // in the links of one update
)

// RowPacker leaves out of each account's rows what the account before it has shown, or puts it back. The zero value is ready.
type RowPacker struct{ before []*tallyv1.RowProof }

// Pack keeps the proofs, and does not change them.
func (p *RowPacker) Pack(account uint64, proofs []*tallyv1.RowProof) *tallyv1.AccountRows {
	m := &tallyv1.AccountRows{Account: account}
	if slices.EqualFunc(proofs, p.before, func(a, b *tallyv1.RowProof) bool { return a.GetTable() == b.GetTable() && a.GetSlot() == b.GetSlot() }) {
		return m
	}
	for i, proof := range proofs {
		path, shared := proof.GetPath(), 0
		for i < len(p.before) && shared < len(path) && bytes.HasSuffix(p.before[i].GetPath(), path[len(path)-shared-hashSize:]) {
			shared += hashSize
		}
		m.Rows = append(m.Rows, &tallyv1.RowProof{Table: proof.GetTable(), Slot: proof.GetSlot(), Salt: proof.GetSalt(), Row: proof.GetRow(), Path: path[:len(path)-shared]})
		m.Shared = append(m.Shared, uint32(shared/hashSize))
	}
	p.before = proofs
	return m
}

// Unpack completes the message's rows in place. It checks nothing, since a wrong path proves nothing.
func (p *RowPacker) Unpack(m *tallyv1.AccountRows) []*tallyv1.RowProof {
	for i := range min(len(m.GetRows()), len(m.GetShared()), len(p.before)) {
		other := p.before[i].GetPath()
		m.Rows[i].Path = slices.Concat(m.GetRows()[i].GetPath(), other[len(other)-min(len(other), hashSize*int(m.GetShared()[i])):])
	}
	if len(m.GetRows()) > 0 {
		p.before = m.GetRows()
	}
	return p.before
}

// appendSized is wire's bytes, for those that encode appends.
func appendSized(dst []byte, encode func([]byte) []byte) []byte {
	const sizeBytes = 4
	whole := encode(binary.BigEndian.AppendUint32(dst, 0))
	binary.BigEndian.PutUint32(whole[len(dst):], uint32(len(whole)-len(dst)-sizeBytes))
	return whole
}

// AppendLink adds to an update's links one of the owner in a place.
func AppendLink(dst []byte, owner uint32, link *ledger.Link) []byte {
	return appendSized(binary.BigEndian.AppendUint32(dst, owner), link.Append)
}

// ReadLink undoes AppendLink.
func ReadLink(r *wire.Reader) (owner uint32, _ ledger.Link, _ error) {
	owner = r.U32()
	link, err := ledger.ParseLink(r.Bytes())
	return owner, link, errors.Join(r.Err(), err)
}

// AppendLinkedEntry adds to an update's linked entries.
func AppendLinkedEntry(dst []byte, entry verify.Entry, result []byte) []byte {
	w := wire.Writer(appendSized(dst, entry.Append))
	w.Bytes(result)
	return w
}

// ReadLinkedEntry undoes AppendLinkedEntry.
func ReadLinkedEntry(r *wire.Reader) (_ verify.Entry, result []byte, _ error) {
	entry, err := verify.ParseEntry(r.Bytes())
	result = r.Bytes()
	return entry, result, errors.Join(r.Err(), err)
}

// IdleEntries is how many entries follow the newest state of an idle log: its checkpoint, and each seat's hash, which one may repeat.
const IdleEntries = 1 + verify.Seats + 1
