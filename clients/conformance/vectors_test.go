package conformance_test

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// messages has the protobuf message of each type of check whose proof is one.
var messages = map[string]proto.Message{
	"leaf": new(tallyv1.Entry), "receipt": new(tallyv1.SubmitResponse), "state": new(tallyv1.StateProof), "row": new(tallyv1.RowProof),
	"outcome": new(tallyv1.OutcomeProof), "line": new(tallyv1.LineProof), "tail": new(tallyv1.TailResponse), "barrier": new(tallyv1.BarrierResponse),
}

func (c check) message() proto.Message {
	m := proto.Clone(messages[c.Type])
	if err := proto.Unmarshal(c.Proof, m); err != nil {
		panic(err)
	}
	return m
}

func encode(m proto.Message) []byte { return logtest.Must(proto.Marshal(m)) }

// vector is a check with its verdict, and the text that it should give.
type vector struct {
	check
	name  string
	valid bool
	text  string
}

func (d *driver) judge(vectors []vector) {
	for _, v := range vectors {
		if a := d.do(request{Op: "check", check: v.check}); (a.Error == "") != v.valid || a.Text != v.text {
			d.t.Errorf("%s, %s: valid is %v, and the client says %q %s %s", v.Type, v.name, v.valid, a.Text, a.Error, a.Message)
		}
	}
}

func readVectors(t *testing.T, name string, into any) {
	testkit.Must(t, json.Unmarshal(logtest.Must(os.ReadFile("../../verify/testdata/"+name)), into))
}

func receiptOf(e verify.Entry, index uint64, proof []verify.Hash, note string) []byte {
	m := proofpb.FromEntry(index, e, nil, true)
	m.Proof = proofpb.List(proof)
	return encode(&tallyv1.SubmitResponse{Entry: m, Certificate: note})
}

func logVectors(t *testing.T) []vector {
	var file struct {
		Genesis          json.RawMessage
		Cluster          string
		SuccessorGenesis json.RawMessage `json:"successor_genesis"`
		SuccessorCluster string          `json:"successor_cluster"`
		Leaves           []struct {
			Entry verify.Entry
			Hash  string
		}
		Receipts []struct {
			Name, Certificate string
			Valid, Successor  bool
			Handovers         [][]byte
			Entry             verify.Entry
			Index             uint64
			Proof             []verify.Hash
		}
		Consistency []struct {
			Valid   bool
			OldSize uint64 `json:"old_size"`
			OldRoot []byte `json:"old_root"`
			Size    uint64
			Root    []byte
			Proof   []verify.Hash
		}
	}
	readVectors(t, "vectors.json", &file)
	genesis := map[bool]string{false: string(file.Genesis), true: string(file.SuccessorGenesis)}
	vectors := []vector{
		{check{Type: "cluster", Genesis: genesis[false]}, "a new one", true, file.Cluster},
		{check{Type: "cluster", Genesis: genesis[true]}, "a successor", true, file.SuccessorCluster},
	}
	for i, v := range file.Leaves {
		vectors = append(vectors, vector{check{Type: "leaf", Genesis: genesis[false], Proof: encode(proofpb.FromEntry(0, v.Entry, nil, true))}, fmt.Sprint(i), true, v.Hash})
	}
	for _, v := range file.Receipts {
		c := check{Type: "receipt", Genesis: genesis[v.Successor], Handovers: v.Handovers, Proof: receiptOf(v.Entry, v.Index, v.Proof, v.Certificate)}
		vectors = append(vectors, vector{c, v.Name, v.Valid, ""})
	}
	for i, v := range file.Consistency {
		c := check{Type: "consistency", Genesis: genesis[false], OldSize: v.OldSize, OldRoot: v.OldRoot, Size: v.Size, Root: v.Root, Proof: proofpb.Join(v.Proof)}
		vectors = append(vectors, vector{c, fmt.Sprint(i), v.Valid, ""})
	}
	return vectors
}

func stateVectors(t *testing.T, name string) (vectors []vector) {
	var file struct {
		Genesis, State json.RawMessage
		Attestation    []byte
		Proofs         []struct {
			Type, Name string
			Valid      bool
			Index      uint64
			Challenge  []byte
			Proof      json.RawMessage
		}
	}
	readVectors(t, name, &file)
	binary := func(kind string, text []byte) []byte {
		m := proto.Clone(messages[kind])
		testkit.Must(t, protojson.Unmarshal(text, m))
		return encode(m)
	}
	for _, v := range file.Proofs {
		c := check{Type: v.Type, Genesis: string(file.Genesis), State: binary("state", file.State), Attestation: file.Attestation, Index: v.Index, Challenge: v.Challenge}
		switch v.Type {
		case "attestation":
			testkit.Must(t, json.Unmarshal(v.Proof, &c.Proof))
		case "fact":
			var p verify.FactProof
			testkit.Must(t, json.Unmarshal(v.Proof, &p))
			c.FactType, c.Key, c.Index, c.Value, c.Place, c.Proof = uint8(p.Fact.Type), p.Fact.Key, p.Fact.Index, p.Fact.Value, p.Place, proofpb.Join(p.Path)
		default:
			c.Proof = binary(v.Type, v.Proof)
		}
		vectors = append(vectors, vector{c, v.Name, v.Valid, ""})
	}
	return vectors
}

func published(t *testing.T) []vector {
	return append(append(logVectors(t), stateVectors(t, "proofs.json")...), stateVectors(t, "attestations.json")...)
}

func TestThePublishedVectorsGetTheirVerdicts(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) { d.judge(published(t)) })
}
