//go:build knownbugs

package sim

import (
	"slices"
	"testing"
	"time"

	"tally/internal/testing/knownbugs"
)

// The snapshot holds a proposal and its signature, unread. Both peers are in reach when the machine returns to it.
func TestAMessageThatWasUnderWayAtASnapshotForksNothing(t *testing.T) {
	s := newBench(t, 12*ms, 22*ms, 28*ms)
	s.net.streams = nil
	leader, goer, third := s.machines[a], s.machines[b], s.machines[c]
	const firstLife = 5 * time.Second
	s.link(a, c, cut)
	s.link(b, c, cut)
	returnsAt := s.now + firstLife
	goer.pausedUntil = returnsAt
	s.pass(30 * ms)
	leader.halt()

	first := s.addMachine(goer.identity)
	first.disk, first.host, first.whole = goer.disk.copy(), goer.host, slices.Clone(goer.whole)
	s.link(first.place, a, cut)
	s.link(first.place, b, cut)
	s.link(first.place, third.place, 28*ms)
	first.start()
	s.runUntil(returnsAt-100*ms, nil)
	first.halt()
	if s.result.Promise != "" {
		t.Fatal(s.result.Promise, s.result.Detail)
	}

	goer.reverted, goer.lostTime = true, firstLife
	switchOn(leader)
	s.link(a, b, cut)
	s.link(a, c, 22*ms)
	s.runUntil(returnsAt, nil)
	s.link(a, b, 12*ms)
	s.link(b, c, 28*ms)
	s.pass(5 * time.Second)
	s.truth.checkCertificates()
	if r := s.result; r.Promise != "" {
		knownbugs.Show(t, "%s: %s", r.Promise, r.Detail)
	}
}

func TestTwoVotersGoOnBesideARebootedThirdWhoseLastCertificateTheyCannotFetch(t *testing.T) {
	for _, gap := range []time.Duration{42 * ms, 116 * ms, 301 * ms} {
		if _, wentOn := playStranding(t, gap, func(third *machine) { third.halt(); third.reboot() }); !wentOn {
			knownbugs.Show(t, "stopped %v apart, they save nothing", gap)
		}
	}
}
