package jsonframe

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

type answer struct {
	Genesis   verify.Genesis     `json:"genesis"`
	Handovers []verify.Handover  `json:"handovers"`
	Proofs    []verify.FactProof `json:"proofs"`
}

func TestTheShortestTrueElementsAreDecoded(t *testing.T) {
	log := logtest.New("jsonframe")
	log.Readmit(0)
	certificate := log.Handovers[0].Certificate
	want := answer{Genesis: log.Genesis, Handovers: log.Handovers, Proofs: []verify.FactProof{{
		Path:  make([]verify.Hash, 1),
		State: verify.StateProof{Certificate: certificate, Layout: &verify.Layout{Tables: make([]verify.TableRoot, 1)}},
	}}}
	want.Genesis.Base = &verify.Base{Eras: make([]verify.Era, 1), Certificate: certificate, Lost: make(verify.Lost, 2)}
	var got answer
	if err := Unmarshal(logtest.Must(json.Marshal(want)), &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
}

func TestALargeElementIsNotMadeOfALittlePadding(t *testing.T) {
	padded := "[{" + strings.Repeat(" ", 2*leastElement) + "}]"
	for _, shape := range []string{`{"proofs":%}`, `{"handovers":%}`, `{"genesis":{"base":{"eras":%}}}`} {
		if Unmarshal([]byte(strings.Replace(shape, "%", padded, 1)), new(answer)) == nil {
			t.Errorf("%s is decoded", shape)
		}
	}
}
