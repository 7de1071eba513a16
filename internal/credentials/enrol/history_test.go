package enrol

import (
	"encoding/json"
	"net"
	"runtime"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/frame"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// mostSwelling is how many times its size a false answer may allocate.
const mostSwelling = 30

// swelling has a liar answer with a long list of empty objects in the place of a shape's %.
func swelling(t *testing.T, shape string, ask func(address string, genesis verify.Genesis) error) uint64 {
	genesis := logtest.New("enrol").Genesis
	answer := []byte(strings.Replace(shape, "%", "["+strings.Repeat("{},", 1<<18)+"{}]", 1))
	liar := pkitest.New(t, genesis.ID().String()).Transport("liar", pki.Learner)
	liar.HandleJoin(func(conn net.Conn) {
		_, _ = frame.Read(conn, nil, MaxRequest)
		_ = frame.Write(conn, answer)
	})
	address := pkitest.Serve(t, liar, nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if ask(address, genesis) == nil {
		t.Errorf("%s is believed", shape)
	}
	runtime.ReadMemStats(&after)
	return (after.TotalAlloc - before.TotalAlloc) / uint64(len(answer))
}

func TestAFalseHistoryCostsLittleMoreMemoryThanItsBytes(t *testing.T) {
	for _, shape := range []string{`{"proofs":%}`, `{"handovers":%}`, `{"proofs":[{"handovers":%}]}`} {
		times := swelling(t, shape, func(address string, genesis verify.Genesis) error {
			_, _, err := AskHistory(t.Context(), nil, address, logtest.Must(verify.NewHistory(genesis)))
			return err
		})
		if times > mostSwelling {
			t.Errorf("%s took %d times its size", shape, times)
		}
	}
}

func TestFalseTrustCostsLittleMoreMemoryThanItsBytes(t *testing.T) {
	for _, shape := range []string{
		`{"proofs":%}`, `{"PROOFſ":%}`, `{"handovers":%}`, `{"genesis":{"base":{"eras":%}}}`,
		`{"proofs":[{"handovers":%}]}`, `{"proofs":[{"state":{"layout":{"tables":%}}}]}`,
	} {
		times := swelling(t, shape, func(address string, genesis verify.Genesis) error {
			keeper := &Keeper{Credentials: pkitest.New(t, genesis.ID().String()).Credentials("alice", pki.Client), Genesis: genesis}
			return keeper.learnFrom(t.Context(), address, Request{})
		})
		if times > mostSwelling {
			t.Errorf("%s took %d times its size", shape, times)
		}
	}
}

func TestALongHistoryIsFollowedWithoutACopyForEachHandover(t *testing.T) {
	log := logtest.New("enrol")
	first := log.History()
	for i := range 1000 {
		log.Readmit(i % verify.Seats)
	}
	list := logtest.Must(json.Marshal(log.Handovers))
	for _, known := range []*verify.History{first, log.History()} { // An earlier release sends the known ones too.
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		history, err := followHandovers(t.Context(), known, list)
		runtime.ReadMemStats(&after)
		if times := (after.TotalAlloc - before.TotalAlloc) / uint64(len(list)); err != nil || history.Membership() != log.Membership || times > mostSwelling {
			t.Errorf("it took %d times its size: %v", times, err)
		}
	}
}
