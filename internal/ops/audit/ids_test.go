package audit

import (
	"testing"

	"tally/internal/consensus"
	"tally/internal/testing/kit/logtest"
)

func TestARepeatedIDIsFoundOrReportedHoweverLateItComes(t *testing.T) {
	const size = 100
	const window = size * consensus.WindowIDs / idGeneration // a voter's, to scale
	for _, c := range []struct {
		later   int
		horizon int64
		found   bool
	}{{size / 2, 1, true}, {6 * size, 1000, true}, {6 * size, 1, false}, {window, 1 << 30, true}, {2 * window, 1 << 30, false}} {
		ids := newRecentIDs(size, c.horizon)
		for n := range c.later {
			ids.mark([]record{{entry: logtest.Entry(n)}})
		}
		honest, again := ids.unchecked, []record{{entry: logtest.Entry(3)}}
		if ids.mark(again); honest > 0 || again[0].repeat != c.found || (ids.unchecked == 0) != c.found || len(ids.generations) > maxGenerations {
			t.Errorf("%+v: found: %v, with %d and then %d unchecked", c, again[0].repeat, honest, ids.unchecked)
		}
	}
}
