//go:build knownbugs

package sim

import (
	"maps"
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

// The third voter is cut off for less than the silence that would end its watch.
func TestAMarkThatWentBackInAShortSilenceStartsNoSecondHistory(t *testing.T) {
	s := newNotarised(t)
	s.net.streams = nil
	marked, restored := s.machines[b], s.machines[c]
	s.link(a, b, cut)
	s.link(a, c, cut)
	s.pass(100 * ms)
	memory, backup, records := marked.takeImage(), restored.disk.copy(), maps.Clone(restored.notary.Records)
	from := s.now
	if s.pass(1200 * ms); marked.placedAt <= from {
		t.Fatal("the two voters saved nothing")
	}
	s.link(b, c, cut)
	restored.halt()
	marked.notary.gone = true
	s.pass(100 * ms) // until no message of their first lives is under way

	marked.revertTo(memory, true)
	restored.disk, restored.notary.Records, restored.whole, restored.notaryWentBack = backup, records, nil, true
	restored.reboot()
	switchOn(restored)
	s.link(a, b, 12*ms)
	s.link(a, c, 22*ms)
	s.link(b, c, 28*ms)
	s.wantStandstill(3 * time.Second)
	s.replaceNotary(marked)
	s.pass(8 * time.Second)
	if s.truth.checkCertificates(); s.result.Promise != "" {
		knownbugs.Show(t, "%s is broken %s", s.result.Promise, s.result.Detail)
	}
}
