//go:build knownbugs

package sim

import (
	"slices"
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

// Each life fills the same numbers of the voter's lane, and reaches one peer. Its notary is up throughout.
func TestTheLogGoesOnAfterAVoterLivesOneMomentTwice(t *testing.T) {
	for goer := range 3 {
		for _, life := range []time.Duration{2 * ms, 5 * ms, 20 * ms} {
			s := newPacedBench(t, 50*ms, 2*ms, 2*ms, 2*ms, withNotaries(4*ms))
			s.net.streams, s.pace = nil, ms
			s.pass(100 * ms)
			m, first, second := s.machines[goer], (goer+1)%3, (goer+2)%3
			before := m.takeImage()
			s.link(goer, second, cut)
			s.link(first, second, cut)
			s.pass(life)
			s.link(goer, first, cut)
			s.link(goer, second, 2*ms)
			m.revertTo(before, false)
			s.pass(life)
			s.link(goer, first, 2*ms)
			s.link(first, second, 2*ms)

			s.pace = 200 * ms
			from := s.now
			saves := s.runUntil(from+recoverFor, func() bool {
				return slices.ContainsFunc(s.machines, func(m *machine) bool { return m.process != nil && m.placedAt > from })
			})
			if s.truth.checkCertificates(); s.result.Promise != "" {
				t.Fatal(s.result.Promise, s.result.Detail)
			}
			if !saves {
				knownbugs.Show(t, "nothing is saved after %s went back by %v:\n%s", m.identity, life, s.describe())
			}
		}
	}
}
