package verify_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/cells"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

const attestationVectorsPath = "testdata/attestations.json"

// attestationVectors are proofs under one attestation, over one state hash.
type attestationVectors struct {
	proofVectors
	Attestation []byte `json:"attestation"`
}

func makeAttestationVectors() attestationVectors {
	log, b := cells.NewBooks("attestations"), new(books)
	log.Write(cells.Write{Slot: 1, Value: 10}, cells.Write{Slot: 2, Value: 20}, cells.Write{Slot: 9, Value: 90}, cells.Write{Table: 1, Value: 7})
	base, basis := log.Checkpoint()
	log.Write(cells.Write{Slot: 1, Value: 11}, cells.Write{Slot: 2, Value: 21})
	middle := log.Tree.Size()
	log.Checkpoint()
	log.Write(cells.Write{Slot: 1, Value: 12}, cells.Write{Slot: 10, Value: 100})
	size := log.Tree.Size()
	a := log.Attest(size)

	attestation := func(name string, valid bool, change func(*verify.Attestation)) {
		changed := logtest.Must(verify.ParseAttestation(a.Encode()))
		change(&changed)
		b.vectors = append(b.vectors, proofVector{Type: "attestation", Name: name, Valid: valid, Proof: logtest.Must(json.Marshal(changed.Encode()))})
	}
	attestation("the attestation", true, func(*verify.Attestation) {})
	attestation("a seat that knows one span", true, func(a *verify.Attestation) { a.Endorsements[1] = log.Endorse(a.Statement, 1, 1) })
	attestation("one seat twice", false, func(a *verify.Attestation) { a.Endorsements[1] = a.Endorsements[0] })
	attestation("another seat's signature", false, func(a *verify.Attestation) { a.Endorsements[1].Seat = 1 })
	attestation("another size", false, func(a *verify.Attestation) { a.Size++ })
	attestation("another time", false, func(a *verify.Attestation) { a.Time++ })
	attestation("other results", false, func(a *verify.Attestation) { a.Results[0]++ })
	attestation("a span that starts earlier", false, func(a *verify.Attestation) { a.Spans[0].From = base.Size })
	attestation("a table left out", false, func(a *verify.Attestation) { a.Spans[1].Tables = nil })
	attestation("a span that nobody signed", false, func(a *verify.Attestation) { a.Spans = append(a.Spans, verify.Span{}) })

	type row = *tallyv1.RowProof
	prove := func(size uint64, table string, slot machine.Slot) row {
		rows, _ := log.Changes.At(size, base.Size).Over(base)
		return proofpb.FromRow(logtest.Must(rows.Prove(table, slot)))
	}
	as := func(old row) func(row) {
		return func(p row) { p.Salt, p.Row, p.Path = old.GetSalt(), old.GetRow(), old.GetPath() }
	}
	atBase := func(slot machine.Slot) row { return proofpb.FromRow(logtest.Must(base.Prove("left", slot))) }
	vary(b, proofVector{Type: "row", Name: "a row of the newest span"}, prove(size, "left", 1), []change[row]{
		{"its value in the span before", as(prove(middle, "left", 1))},
		{"its value at the state hash", as(atBase(1))},
		{"its value at the state hash, and no changes", func(p row) { as(atBase(1))(p); p.Changes = nil }},
		{"another slot", func(p row) { p.Slot = 10 }},
	}...)
	vary(b, proofVector{Type: "row", Name: "a row of the span before"}, prove(size, "left", 2), []change[row]{
		{"its value at the state hash", as(atBase(2))},
		{"the newest span's path left out", func(p row) { p.Changes = prove(middle, "left", 2).GetChanges() }},
	}...)
	vary(b, proofVector{Type: "row", Name: "a row that no span has"}, prove(size, "left", 9), []change[row]{
		{"no changes", func(p row) { p.Changes = nil }},
		{"a byte more", func(p row) { p.Changes = append(p.Changes, 0) }},
		{"no row", as(&tallyv1.RowProof{Salt: make([]byte, 16)})},
	}...)
	vary(b, proofVector{Type: "row", Name: "a row of a table that no span has"}, prove(size, "right", 0))
	vary(b, proofVector{Type: "row", Name: "a row that is new"}, prove(size, "left", 10), change[row]{"no row", as(&tallyv1.RowProof{Salt: make([]byte, 16)})})
	vary(b, proofVector{Type: "row", Name: "a slot that was never used"}, prove(size, "left", 11), change[row]{"a row", as(prove(size, "left", 10))})

	type outcome = *tallyv1.OutcomeProof
	o := verify.ParseOutcome(log.Outcomes[size-1])
	vary(b, proofVector{Type: "outcome", Name: "the last result", Index: size - 1},
		proofpb.FromOutcome(verify.OutcomeProof{Result: o.Result, Stamp: o.Stamp(), Path: log.Results.Inclusion(size-1, size)}),
		change[outcome]{"another byte", func(p outcome) { p.Result[0]++ }})
	return attestationVectors{proofVectors{log.Genesis, apiJSON(proofpb.FromState(basis)), b.vectors}, a.Encode()}
}

func TestThePublishedAttestationsAreWhatThisBuildWritesAndGetTheirVerdicts(t *testing.T) {
	t.Parallel()
	v := makeAttestationVectors()
	made := append(logtest.Must(json.MarshalIndent(v, "", " ")), '\n')
	if *update {
		testkit.Must(t, os.WriteFile(attestationVectorsPath, made, 0o644))
	}
	if !bytes.Equal(logtest.Must(os.ReadFile(attestationVectorsPath)), made) {
		t.Fatal("a format has changed, which needs a new version; if only vectors were added, run go test ./verify -update")
	}
	history := logtest.Must(verify.NewHistory(v.Genesis))
	base := logtest.Must(history.ProveState(logtest.Must(proofpb.ToState(fromAPI(v.State, new(tallyv1.StateProof))))))
	attested := logtest.Must(history.ProveAttested(logtest.Must(verify.ParseAttestation(v.Attestation))))
	proved := logtest.Must(attested.Over(base))
	for _, p := range v.Proofs {
		var err error
		switch p.Type {
		case "attestation":
			var raw []byte
			testkit.Must(t, json.Unmarshal(p.Proof, &raw))
			a := logtest.Must(verify.ParseAttestation(raw))
			if _, err = history.ProveAttested(a); (history.CheckAttestation(a) == nil) != (err == nil) {
				t.Errorf("a node and a client differ on %s", p.Name)
			}
		case "row":
			row := logtest.Must(proofpb.ToRow(fromAPI(p.Proof, new(tallyv1.RowProof))))
			if _, err := attested.CheckRow(row); err == nil {
				t.Errorf("%s is proved with no state hash", p.Name)
			}
			_, err = proved.CheckRow(row)
		case "outcome":
			err = attested.CheckOutcome(p.Index, logtest.Must(proofpb.ToOutcome(fromAPI(p.Proof, new(tallyv1.OutcomeProof)))))
		}
		if (err == nil) != p.Valid {
			t.Errorf("%s: %v", p.Name, err)
		}
	}
}

func TestAnAttestationHoldsOnlyOverAStateHashWithinWhatBothSeatsSigned(t *testing.T) {
	t.Parallel()
	log := cells.NewBooks(t.Name())
	var bases []verify.ProvedState
	for range 3 {
		_, proof := log.Checkpoint()
		bases = append(bases, logtest.Must(log.History().ProveState(proof)))
	}
	a := log.Attest(bases[2].Size() - 1)
	a.Endorsements[1] = log.Endorse(a.Statement, 1, 1)
	attested := logtest.Must(log.History().ProveAttested(a))
	for i, base := range append(bases, attested, verify.ProvedState{}) {
		if _, err := attested.Over(base); (err == nil) != (i == 1) {
			t.Errorf("over state %d: %v", i, err)
		}
	}
}

func TestOnlyTheNewestMembershipOfThisClusterAttests(t *testing.T) {
	t.Parallel()
	log := logtest.New(t.Name())
	first, before := log.History(), log.Attest(verify.Statement{Size: 1})
	log.Readmit(1)
	_, old := log.History().ProveAttested(before)
	_, early := first.ProveAttested(log.Attest(verify.Statement{Size: 1}))
	_, foreign := logtest.New("another").History().ProveAttested(before)
	if !errors.Is(old, verify.ErrOldEpoch) || !errors.Is(early, verify.ErrUnknownEpoch) || !errors.Is(foreign, verify.ErrSignature) {
		t.Errorf("a retired membership gave %v, an unknown one %v, and another cluster %v", old, early, foreign)
	}
}

func FuzzParseAttestation(f *testing.F) {
	fuzzCanonical(f, logtest.Must(verify.ParseAttestation(makeAttestationVectors().Attestation)), verify.ParseAttestation,
		func(a verify.Attestation, dst []byte) []byte { return slices.Concat(dst, a.Encode()) })
}
