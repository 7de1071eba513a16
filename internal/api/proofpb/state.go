package proofpb

import (
	"errors"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// FromState encodes the proof of a state hash.
func FromState(p verify.StateProof) *tallyv1.StateProof {
	m := &tallyv1.StateProof{
		Size: p.State.Size, LogRoot: p.State.Log[:], ResultsRoot: p.State.Results[:], MachineHash: p.State.Machine[:],
		Certificate: string(p.Certificate.Note()),
	}
	for _, w := range p.Witnesses {
		m.Witnesses = append(m.Witnesses, &tallyv1.Witness{Id: w.ID.String(), Seat: w.Seat, Index: w.Index, Proof: List(w.Proof)})
	}
	if l := p.Layout; l != nil {
		m.Layout = &tallyv1.Layout{TimeMs: l.Time, Snapshot: l.Snapshot[:], Facts: fromRoot(l.Facts)}
		for _, t := range l.Tables {
			m.Layout.Tables = append(m.Layout.Tables, fromRoot(t))
		}
	}
	return m
}

func fromRoot(t verify.TableRoot) *tallyv1.TableRoot {
	return &tallyv1.TableRoot{Name: t.Name, Rows: t.Rows, Root: t.Root[:]}
}

func (d *decoder) root(m *tallyv1.TableRoot) verify.TableRoot {
	return verify.TableRoot{Name: m.GetName(), Rows: m.GetRows(), Root: d.hash(m.GetRoot())}
}

func (d *decoder) state(m *tallyv1.StateProof) verify.State {
	return verify.State{Size: m.GetSize(), Log: d.hash(m.GetLogRoot()), Results: d.hash(m.GetResultsRoot()), Machine: d.hash(m.GetMachineHash())}
}

// ClaimedState decodes only the state that a proof is about.
func ClaimedState(m *tallyv1.StateProof) (verify.State, error) {
	var d decoder
	state := d.state(m)
	return state, d.err
}

// ToState undoes FromState.
func ToState(m *tallyv1.StateProof) (p verify.StateProof, err error) {
	if len(m.GetWitnesses()) != len(p.Witnesses) {
		return p, errors.New("a state proof needs two witnesses")
	}
	var d decoder
	p.State = d.state(m)
	for i, w := range m.GetWitnesses() {
		witness := &p.Witnesses[i]
		witness.Seat, witness.Index, witness.Proof = w.GetSeat(), w.GetIndex(), make([]verify.Hash, len(w.GetProof()))
		for j, raw := range w.GetProof() {
			witness.Proof[j] = d.hash(raw)
		}
		if err := witness.ID.UnmarshalText([]byte(w.GetId())); err != nil {
			return p, err
		}
	}
	if l := m.GetLayout(); l != nil {
		p.Layout = &verify.Layout{Time: l.GetTimeMs(), Snapshot: d.hash(l.GetSnapshot()), Facts: d.root(l.GetFacts())}
		for _, t := range l.GetTables() {
			p.Layout.Tables = append(p.Layout.Tables, d.root(t))
		}
	}
	p.Certificate, err = verify.ParseNote([]byte(m.GetCertificate()))
	return p, errors.Join(d.err, err)
}
