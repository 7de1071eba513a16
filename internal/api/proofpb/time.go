package proofpb

import (
	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// FromTime encodes the proof of an entry's time.
func FromTime(p verify.TimeProof) *tallyv1.TimeProof {
	return &tallyv1.TimeProof{Stamped: p.Stamped, TimeMs: p.Time, ResultHash: p.ResultHash[:], Lines: p.Lines, LinesRoot: p.LinesRoot[:], Path: Join(p.Path)}
}

// ToTime undoes FromTime.
func ToTime(m *tallyv1.TimeProof) (verify.TimeProof, error) {
	var d decoder
	p := verify.TimeProof{
		Stamped: m.GetStamped(), Time: m.GetTimeMs(), ResultHash: d.hash(m.GetResultHash()),
		Lines: m.GetLines(), LinesRoot: d.hash(m.GetLinesRoot()), Path: d.path(m.GetPath()),
	}
	return p, d.err
}
