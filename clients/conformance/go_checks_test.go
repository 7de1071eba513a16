package conformance_test

import (
	"encoding/json"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/verify"
)

// verdict gathers what the package verify says of the parts of one check.
type verdict struct{ err error }

func (v *verdict) note(err error) { v.err = errors.Join(v.err, err) }

func (v *verdict) require(holds bool, what string) {
	if !holds {
		v.note(errors.New(what))
	}
}

func (v *verdict) hashes(raw ...[]byte) []verify.Hash {
	hashes := make([]verify.Hash, len(raw))
	for i := range raw {
		v.require(len(raw[i]) == len(hashes[i]), "a hash has the wrong length")
		copy(hashes[i][:], raw[i])
	}
	return hashes
}

func (v *verdict) path(raw []byte) []verify.Hash {
	return v.hashes(slices.Collect(slices.Chunk(raw, len(verify.Hash{})))...)
}

func (v *verdict) entry(m *tallyv1.Entry) verify.Entry {
	e := verify.Entry{Kind: verify.Kind(m.GetKind()), Submitter: m.GetSubmitter(), Command: m.GetCommand(), Attachment: m.GetAttachment()}
	v.note(errors.Join(e.ID.UnmarshalText([]byte(m.GetId())), e.Check()))
	v.require(tallyv1.Kind(e.Kind) == m.GetKind(), "a kind is over one byte")
	return e
}

func (v *verdict) certificate(history *verify.History, note string) verify.Certificate {
	c, err := verify.ParseNote([]byte(note))
	v.note(errors.Join(err, history.Check(c)))
	return c
}

func (v *verdict) saved(history *verify.History, m *tallyv1.Entry, note string) verify.Entry {
	e := v.entry(m)
	v.note(verify.Receipt{Index: m.GetIndex(), Certificate: v.certificate(history, note), Proof: v.hashes(m.GetProof()...)}.Covers(e.Leaf()))
	return e
}

func (v *verdict) state(history *verify.History, m *tallyv1.StateProof) (verify.ProvedState, verify.StateProof) {
	proof, malformed := proofpb.ToState(m)
	state, err := history.ProveState(proof)
	v.note(errors.Join(malformed, err))
	return state, proof
}

func (v *verdict) attested(history *verify.History, raw []byte) verify.ProvedState {
	attestation, malformed := verify.ParseAttestation(raw)
	state, err := history.ProveAttested(attestation)
	v.note(errors.Join(malformed, err))
	return state
}

func (v *verdict) tail(history *verify.History, m *tallyv1.TailResponse) {
	entries, err := verify.NewFrontier(m.GetFirst(), v.hashes(m.GetFrontier()...))
	results, resultsErr := verify.NewFrontier(m.GetFirst(), v.hashes(m.GetResultsFrontier()...))
	for _, e := range m.GetEntries() {
		stamp, err := proofpb.ToStamp(e.GetStamp())
		v.note(err)
		v.require(e.GetIndex() == entries.Size(), "an entry has another index")
		entries.Push(v.entry(e).Leaf())
		results.Push(stamp.Leaf(e.GetResult()))
	}
	c := v.certificate(history, m.GetCertificate())
	state, _ := v.state(history, m.GetState())
	v.note(errors.Join(err, resultsErr, verify.CheckConsistency(entries.Size(), entries.Root(), v.hashes(m.GetProof()...), c.Size, c.Root),
		state.CheckResults(results, v.hashes(m.GetResultsProof()...))))
}

func goCheck(c check) (string, error) {
	var (
		v         verdict
		genesis   verify.Genesis
		handovers []verify.Handover
		state     verify.ProvedState
		basis     verify.StateProof
	)
	v.note(json.Unmarshal([]byte(c.Genesis), &genesis))
	for _, raw := range c.Handovers {
		handover, err := verify.ParseHandover(raw)
		v.note(err)
		handovers = append(handovers, handover)
	}
	history, err := verify.NewHistory(genesis, handovers...)
	if err != nil {
		return "", err
	}
	if m := new(tallyv1.StateProof); c.State != nil {
		v.note(proto.Unmarshal(c.State, m))
		state, basis = v.state(history, m)
	}
	if c.Attestation != nil {
		state, err = v.attested(history, c.Attestation).Over(state)
		v.note(err)
	}
	switch c.Type {
	case "cluster":
		return history.Cluster().String(), v.err
	case "leaf":
		return v.entry(c.message().(*tallyv1.Entry)).Leaf().String(), v.err
	case "consistency":
		v.note(verify.CheckConsistency(c.OldSize, v.hashes(c.OldRoot)[0], v.path(c.Proof), c.Size, v.hashes(c.Root)[0]))
	case "attestation":
		v.attested(history, c.Proof)
	case "fact":
		fact := verify.Fact{Type: verify.FactType(c.FactType), Key: c.Key, Index: c.Index, Value: c.Value}
		_, err = history.CheckFact(verify.FactProof{Fact: fact, Place: c.Place, Path: v.path(c.Proof), State: basis})
		v.note(err)
	default:
		v.message(history, state, c)
	}
	return "", v.err
}

func (v *verdict) message(history *verify.History, state verify.ProvedState, c check) {
	switch m := c.message().(type) {
	case *tallyv1.SubmitResponse:
		v.saved(history, m.GetEntry(), m.GetCertificate())
	case *tallyv1.StateProof:
		v.state(history, m)
	case *tallyv1.RowProof:
		proof, malformed := proofpb.ToRow(m)
		_, err := state.CheckRow(proof)
		v.note(errors.Join(malformed, err))
	case *tallyv1.OutcomeProof:
		proof, malformed := proofpb.ToOutcome(m)
		v.note(errors.Join(malformed, state.CheckOutcome(c.Index, proof)))
	case *tallyv1.LineProof:
		proof, malformed := proofpb.ToLineProof(m)
		_, err := state.CheckLine(c.Index, proof)
		v.note(errors.Join(malformed, err))
	case *tallyv1.TailResponse:
		v.tail(history, m)
	case *tallyv1.BarrierResponse:
		proof := verify.BarrierProof{Entry: v.saved(history, m.GetEntry(), m.GetCertificate()), Place: m.GetPlace(), Leaves: m.GetLeaves(), Path: v.hashes(m.GetPath()...)}
		v.note(proof.Check([verify.NonceSize]byte(c.Challenge)))
	default:
		panic("no check has the type " + c.Type)
	}
}
