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

// passOn has a caller pass on a report, and gives what the voter then knows of that learner.
func passOn(voter *testNode, k *link, r report, stands bool) heardReport {
	var w wire.Writer
	census{r}.encode(&w)
	list := voter.checkSignatures(k, logtest.Must(decode(w)).(census))
	voter.mu.Lock()
	defer voter.mu.Unlock()
	now := max(voter.now(), voter.reports[r.Name].at) + time.Minute
	if !stands {
		defer func(before time.Duration) { voter.logMovedAt = before }(voter.logMovedAt)
		voter.logMovedAt = now
	}
	voter.takeCensus(now, k, list)
	return voter.reports[r.Name]
}

func linkFrom(voter *testNode, caller string) *link {
	voter.cluster.impostor(caller, false).callOn(voter)
	return &link{conn: voter.callerNamed(caller).conn}
}

func TestNoLearnerInventsChangesOrRepeatsAnothersReport(t *testing.T) {
	voter := newCluster(t).twoHeads()
	for i, caller := range []string{"relay", "leaf"} {
		k, honest := linkFrom(voter, caller), signedBy("absent", report{Name: "absent", Size: 7, Made: int64(1 + i)})
		heard, changed := passOn(voter, k, honest, false), honest
		if heard.Made != honest.Made {
			t.Errorf("%s cannot pass on a true report", caller)
		}
		changed.Size, changed.Made = 1_000_000, 100
		for what, r := range map[string]report{"left unsigned": {Name: "absent", Size: 1_000_000}, "changed": changed, "invented": signedBy(caller, changed), "repeated": honest} {
			if after := passOn(voter, k, r, r.Signature == nil); after.Size != 7 || after.at != heard.at {
				t.Errorf("the voter has taken a report that %s has %s", caller, what)
			}
		}
	}
}

func TestAVoterWhoseLogStandsHearsOfALearnerThatIsAheadUnderAKeyThatItLacks(t *testing.T) {
	voter := newCluster(t).twoHeads()
	k := linkFrom(voter, "relay")
	if passOn(voter, k, signedBy("its next key", report{Name: "absent", Made: 1}), true).Made != 0 {
		t.Error("it has taken a report that it cannot check, and that warns of nothing")
	}
	if passOn(voter, k, signedBy("its next key", report{Name: "absent", Size: 1_000_000, Made: 2}), true).Made != 2 {
		t.Error("it has dropped the report")
	}
}

func TestALearnerWhoseClockHasGoneBackIsHeardWhileItsLogGrows(t *testing.T) {
	voter := newCluster(t).twoHeads()
	k := linkFrom(voter, "relay")
	passOn(voter, k, signedBy("absent", report{Name: "absent", Size: 7, Made: 9}), false)
	if passOn(voter, k, signedBy("absent", report{Name: "absent", Size: 8, Made: 1}), false).Size != 8 {
		t.Error("the voter takes its report for a repeat")
	}
}
