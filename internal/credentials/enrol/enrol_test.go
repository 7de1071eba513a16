package enrol

import (
	"encoding/json"
	"net"
	"reflect"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/frame"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestTrustWithoutAProofIsNotLearned(t *testing.T) {
	genesis := logtest.New("enrol").Genesis
	network := pkitest.New(t, genesis.ID().String())
	liar := network.Transport("liar", pki.Learner)
	liar.HandleJoin(func(conn net.Conn) {
		revoked := logtest.Must(json.Marshal(pki.Trust{Revoked: pki.Revocations{"ab": 1}}))
		claim := verify.FactProof{Fact: verify.Fact{Type: verify.FactTrust, Key: RevokedPrefix + "0000", Index: 1, Value: revoked}}
		_, _ = frame.Read(conn, nil, MaxRequest)
		_ = frame.Write(conn, logtest.Must(json.Marshal(Response{Proofs: []verify.FactProof{claim}})))
	})
	keeper := &Keeper{Credentials: network.Credentials("alice", pki.Client), Genesis: genesis}
	err := keeper.learnFrom(t.Context(), pkitest.Serve(t, liar, nil), Request{})
	if err == nil || !keeper.Credentials.Logged().IsEmpty() {
		t.Errorf("got %v, and learned %+v", err, keeper.Credentials.Logged())
	}
}

func FuzzATokenIsReadWholeOrNotAtAll(f *testing.F) {
	token := NewToken(verify.ClusterID{1}, "alice")
	token.Addresses = []string{"a.example:7400", "b.example:7400"}
	if parsed, err := ParseToken(token.Text()); err != nil || !reflect.DeepEqual(parsed, token) {
		f.Fatalf("got %+v, %v", parsed, err)
	}
	f.Add(token.Text())
	f.Add(token.Text()[:100])
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := ParseToken(text)
		if again, _ := ParseToken(parsed.Text()); err == nil && !reflect.DeepEqual(again, parsed) {
			t.Errorf("%q was read as %+v", text, parsed)
		}
	})
}

func FuzzRowsAndResponsesNeverPanic(f *testing.F) {
	genesis := logtest.New("enrol").Genesis
	f.Add([]byte(`{"version": 1, "keys": [{"fingerprint": "AA=="}], "trust": {"version": 1, "authorities": ["AA=="]}}`))
	f.Add([]byte(`{"proofs": [{}], "handovers": [{}]}`))
	f.Fuzz(func(t *testing.T, raw []byte) {
		_, _ = ParseTrust([]verify.Fact{{Type: verify.FactTrust, Key: AuthoritiesKey, Value: raw}})
		_, _ = ParseHolder(verify.Fact{Value: raw})
		var response Response
		if json.Unmarshal(raw, &response) != nil {
			return
		}
		if rows, _, _ := response.proved(genesis); len(rows) > 0 {
			t.Errorf("proved %v", rows)
		}
	})
}
