// Package proofpb converts the proofs of package verify to the API's messages, and back. It checks only lengths.
package proofpb

import (
	"errors"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

const hashSize = len(verify.Hash{})

var errLength = errors.New("a hash or a salt has the wrong length")

// Join lays a path's hashes end to end.
func Join(path []verify.Hash) []byte {
	joined := make([]byte, 0, len(path)*hashSize)
	for i := range path {
		joined = append(joined, path[i][:]...)
	}
	return joined
}

// List gives each hash as bytes.
func List(path []verify.Hash) [][]byte {
	list := make([][]byte, len(path))
	for i := range path {
		list[i] = path[i][:]
	}
	return list
}

// decoder remembers a wrong length, so that a message is decoded in one expression.
type decoder struct{ err error }

func (d *decoder) fill(dst, raw []byte) {
	if len(raw) != len(dst) {
		d.err = errLength
	}
	copy(dst, raw)
}

func (d *decoder) hash(raw []byte) (h verify.Hash) {
	d.fill(h[:], raw)
	return h
}

func (d *decoder) salt(raw []byte) (s verify.Salt) {
	d.fill(s[:], raw)
	return s
}

func (d *decoder) path(raw []byte) []verify.Hash {
	if len(raw)%hashSize != 0 {
		d.err = errLength
	}
	path := make([]verify.Hash, len(raw)/hashSize)
	for i := range path {
		path[i] = verify.Hash(raw[i*hashSize:])
	}
	return path
}

func (d *decoder) stamp(m *tallyv1.Stamp) *verify.Stamp {
	if m == nil {
		return nil
	}
	return &verify.Stamp{Time: m.GetTimeMs(), Salt: d.salt(m.GetSalt()), Lines: m.GetLines(), LinesRoot: d.hash(m.GetLinesRoot())}
}

// FromStamp keeps nil as it is.
func FromStamp(s *verify.Stamp) *tallyv1.Stamp {
	if s == nil {
		return nil
	}
	return &tallyv1.Stamp{TimeMs: s.Time, Salt: s.Salt[:], Lines: s.Lines, LinesRoot: s.LinesRoot[:]}
}

// ToStamp undoes FromStamp.
func ToStamp(m *tallyv1.Stamp) (*verify.Stamp, error) {
	var d decoder
	stamp := d.stamp(m)
	return stamp, d.err
}

// FromRow encodes the proof of a row.
func FromRow(p verify.RowProof) *tallyv1.RowProof {
	return &tallyv1.RowProof{Table: p.Table, Slot: p.Slot, Salt: p.Salt[:], Row: p.Row, Path: Join(p.Path), Changes: p.Changes}
}

// ToRow undoes FromRow.
func ToRow(m *tallyv1.RowProof) (verify.RowProof, error) {
	var d decoder
	p := verify.RowProof{Table: m.GetTable(), Slot: m.GetSlot(), Salt: d.salt(m.GetSalt()), Row: m.GetRow(), Path: d.path(m.GetPath()), Changes: m.GetChanges()}
	return p, d.err
}

// MaxListed is the most accounts in one answer of ListAccounts.
const MaxListed = 1 << 14

// FromTable encodes the proof of several rows.
func FromTable(p verify.TableProof) *tallyv1.TableProof {
	return &tallyv1.TableProof{Table: p.Table, Slots: p.Slots, Leaves: p.Leaves, Joint: Join(p.Joint)}
}

// ToTable undoes FromTable.
func ToTable(m *tallyv1.TableProof) (verify.TableProof, error) {
	var d decoder
	p := verify.TableProof{Table: m.GetTable(), Slots: m.GetSlots(), Leaves: m.GetLeaves(), Joint: d.path(m.GetJoint())}
	return p, d.err
}

// FromOutcome encodes the proof of an outcome.
func FromOutcome(p verify.OutcomeProof) *tallyv1.OutcomeProof {
	return &tallyv1.OutcomeProof{Result: p.Result, Stamp: FromStamp(p.Stamp), Path: Join(p.Path)}
}

// ToOutcome undoes FromOutcome.
func ToOutcome(m *tallyv1.OutcomeProof) (verify.OutcomeProof, error) {
	var d decoder
	p := verify.OutcomeProof{Result: m.GetResult(), Stamp: d.stamp(m.GetStamp()), Path: d.path(m.GetPath())}
	return p, d.err
}

// FromLine encodes a line, with no proof.
func FromLine(l verify.Line) *tallyv1.Line {
	return &tallyv1.Line{Account: l.Account, More: l.More, Previous: l.Previous, Change: l.Change, Balance: l.Balance, Held: l.Held}
}

// ToLine undoes FromLine.
func ToLine(m *tallyv1.Line) verify.Line {
	return verify.Line{Account: m.GetAccount(), More: m.GetMore(), Previous: m.GetPrevious(), Change: m.GetChange(), Balance: m.GetBalance(), Held: m.GetHeld()}
}

// FromLineProof encodes the proof of a line.
func FromLineProof(p verify.LineProof) *tallyv1.LineProof {
	return &tallyv1.LineProof{
		Line: FromLine(p.Line), Salt: p.Salt[:], Place: p.Place, Lines: p.Lines, LinePath: Join(p.LinePath),
		TimeMs: p.Time, ResultHash: p.ResultHash[:], Path: Join(p.Path),
	}
}

// ToLineProof undoes FromLineProof.
func ToLineProof(m *tallyv1.LineProof) (verify.LineProof, error) {
	var d decoder
	p := verify.LineProof{
		Line: ToLine(m.GetLine()), Salt: d.salt(m.GetSalt()), Place: m.GetPlace(), Lines: m.GetLines(), LinePath: d.path(m.GetLinePath()),
		Time: m.GetTimeMs(), ResultHash: d.hash(m.GetResultHash()), Path: d.path(m.GetPath()),
	}
	return p, d.err
}
