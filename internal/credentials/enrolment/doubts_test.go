package enrolment

import (
	"testing"
	"time"

	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/state"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestEveryRevocationOfAKeyPutsItsNameInDoubtUntilAllLanesAreClear(t *testing.T) {
	key := func(serial string, tenure pki.Tenure) enrol.Claim {
		return enrol.Claim{Name: "ann", Key: enrol.Key{Fingerprint: []byte(serial), Serial: serial, Tenure: tenure, Root: 1, End: 9}}
	}
	renew := func(d *draft) { d.apply(key("b", 2)) }
	revoke := func(d *draft) { d.revoke(pki.Revocations{"a": 5}) }
	reissue := func(d *draft) { d.apply(key("b", 100_001)) }
	for name, steps := range map[string][]func(*draft){
		"one of two":      {renew, revoke},
		"a replaced one":  {renew, func(d *draft) { d.use(key("b", 2)) }, revoke},
		"its name":        {func(d *draft) { d.revoke(d.revoked.RevokeName("ann", time.Unix(100_000, 0))) }, reissue},
		"by the next key": {reissue},
	} {
		t.Run(name, func(t *testing.T) {
			var facts *state.Facts
			var index uint64
			amend := func(changes ...verify.Change) {
				next, _, err := facts.Amend(index, changes)
				testkit.Must(t, err)
				facts, index = next, index+1
			}
			step := func(decide func(*draft), inDoubt bool) {
				t.Helper()
				d := logtest.Must(newDraft(facts, 1000))
				decide(d)
				amend(d.changes()...)
				if holder, _ := enrol.ParseHolder(facts.Get(verify.FactHolder, "ann")); (holder.Doubt != nil) != inDoubt {
					t.Fatalf("after entry %d the row is %+v", index-1, holder)
				}
			}
			amend(append(facts.UpgradeTo(verify.FifthRules, 1, 1000, verify.Hash{1}), state.BeginListing())...)
			step(func(d *draft) { d.apply(key("a", 2)) }, false)
			for i, decide := range steps {
				step(decide, i == len(steps)-1)
			}
			for _, seat := range []int{0, 1, 1, 2} {
				step(func(d *draft) { d.clearLane(seat, 0) }, seat != 2)
			}
			step(func(d *draft) { d.revoke(pki.Revocations{"f": 6}) }, false)
		})
	}
}
