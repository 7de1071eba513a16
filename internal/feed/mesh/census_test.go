package mesh

import (
	"bytes"
	"testing"
	"time"

	"tally/internal/base/wire"
	"tally/internal/testing/kit/logtest"
)

// nameKeys signs by putting a name before the message.
type nameKeys string

func (k nameKeys) SignReport(message []byte) []byte { return append([]byte(k), message...) }

func (nameKeys) CheckReport(name string, _ uint64, message, signature []byte) bool {
	return bytes.Equal(nameKeys(name).SignReport(message), signature)
}

func signedBy(name string, r report) report {
	r.Signature = nameKeys(name).SignReport(r.signed())
	return r
}

func TestNoLearnerInventsChangesOrRepeatsAnothersReport(t *testing.T) {
	voter := newCluster(t).twoHeads()
	for i, caller := range []string{"relay", "leaf", "stranger"} {
		voter.cluster.impostor(caller, false).callOn(voter)
		k := &link{conn: voter.callerNamed(caller).conn}
		// pass gives what the voter then knows of the absent learner. The log stands, so any caller may speak for it.
		pass := func(r report) heardReport {
			var w wire.Writer
			census{r}.encode(&w)
			list := voter.withoutForged(k, logtest.Must(decode(w)).(census))
			voter.mu.Lock()
			defer voter.mu.Unlock()
			voter.takeCensus(voter.now()+time.Minute, k, list)
			return voter.reports["absent"]
		}
		honest := signedBy("absent", report{Name: "absent", Size: 7, Made: int64(1 + i)})
		heard, changed := pass(honest), honest
		if heard.Made != honest.Made {
			t.Errorf("%s cannot pass on a true report", caller)
		}
		changed.Size, changed.Made = 1_000_000, 100
		for what, r := range map[string]report{"left unsigned": {Name: "absent", Size: 1_000_000}, "changed": changed, "invented": signedBy(caller, changed), "repeated": honest} {
			if after := pass(r); after.Size != 7 || after.at != heard.at {
				t.Errorf("the voter has taken a report that %s has %s", caller, what)
			}
		}
	}
}
