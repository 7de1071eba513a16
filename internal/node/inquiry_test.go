package node

import (
	"net/http"
	"runtime"
	"testing"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// witnessOf returns a call to a witness that always gives one answer.
func witnessOf(t *testing.T, known *verify.History, answer *tallyv1.TestifyResponse) func() (*tallyv1.TestifyResponse, error) {
	raw, network := logtest.Must(proto.Marshal(answer)), pkitest.New(t, known.Cluster().String())
	address := pkitest.Serve(t, network.Transport("witness", pki.Learner), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(raw)
	}))
	voter := network.Transport("a", pki.Voter)
	return func() (*tallyv1.TestifyResponse, error) {
		return fetchCertificateReport(t.Context(), voter, address, known)
	}
}

func TestAVoterThatLacksHundredsOfMembershipsHearsItsWitness(t *testing.T) {
	log := logtest.New("inquiry")
	known := log.History()
	for i := range 400 {
		log.Readmit(i % verify.Seats)
	}
	newest := log.Fill(1).Certificate
	report, err := witnessOf(t, known, admin.CertificateReport(newest, log.History(), 0))()
	if err != nil {
		t.Fatal(err)
	}
	if heard, _, err := admin.CheckCertificateReport(report, known); err != nil || heard != newest {
		t.Errorf("it heard of size %d, and not %d: %v", heard.Size, newest.Size, err)
	}
}

func TestAFalseCertificateReportCostsLittleMoreMemoryThanItsBytes(t *testing.T) {
	answer := &tallyv1.TestifyResponse{Handovers: make([][]byte, 4<<20)}
	ask := witnessOf(t, logtest.New("inquiry").History(), answer)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := ask()
	runtime.ReadMemStats(&after)
	if times := (after.TotalAlloc - before.TotalAlloc) / uint64(proto.Size(answer)); err == nil || times > 20 {
		t.Errorf("it took %d times its size: %v", times, err)
	}
}
