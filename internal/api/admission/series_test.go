package admission

import (
	"slices"
	"testing"
	"testing/synctest"

	"tally/internal/base/budget"
	"tally/internal/voter"
	"tally/verify"
)

func TestASeriesReachesTheVoterWithoutAGap(t *testing.T) {
	for name, c := range map[string]struct {
		commands int
		refused  string // the command whose batch the voter refuses
	}{
		"the stream overdraws its credit":         {2000, ""},
		"the voter refuses one that did not wait": {10, "00000002"},
		"the voter refuses some that waited":      {700, "00000400"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var l lane
				memory := budget.NewPool("bytes", 96<<20)
				q := New(func(entries []verify.Entry, sums []uint64, series []*voter.Series, vet func() error, done func([]voter.Outcome)) error {
					if slices.ContainsFunc(entries, func(e verify.Entry) bool { return string(e.Command) == c.refused }) {
						return voter.ErrUnavailable
					}
					return l.submit(entries, sums, series, vet, done)
				}, func(bool) bool { return false }, memory)
				u, other := open(t, q, "file"), open(t, q, "file")
				drain := func() {
					for len(l.answerAll()) > 0 {
						continue
					}
				}
				u.SetSeries(1)
				u.send(c.commands, 16<<10)
				drain()
				u.send(5, 16<<10) // These were on their way, and there is room again.
				drain()
				next := 0
				for u.outcomes[uint64(next)] == nil && next < int(u.sent) {
					next++
				}
				if overtakers := u.count(nil) - next; overtakers > 0 {
					t.Errorf("command %d was refused, and the voter got %d later ones", next, overtakers)
				}
				if next >= c.commands || len(u.outcomes) != int(u.sent) || u.inHand != 0 || memory.Status().Used != 0 {
					t.Errorf("the first refusal was of command %d of %d, %d were answered, and %d bytes are still charged", next, u.sent, len(u.outcomes), u.inHand)
				}

				other.send(1, 1)
				u.SetSeries(2)
				u.send(3, 1)
				if l.answerAll(); other.count(nil) != 1 || u.count(nil) != next+3 {
					t.Errorf("another stream got %d receipts, and the next series %d", other.count(nil), u.count(nil)-next)
				}
			})
		})
	}
}
