package sim

import (
	"slices"
	"testing"
	"time"

	"tally/internal/consensus"
)

// playSnapshot takes a snapshot of one voter's disk and mark, and lets all three go on. One peer is then cut off or stopped,
// while the other two certify more. Then the voter goes back, beside only the peer that has missed those slots.
// A peer that is stuck finishes no sync from before the snapshot until it is stopped.
func playSnapshot(seed uint64, noCounts, stuck bool) Result {
	w := newWorld(seed, nil)
	w.timing, w.calm, w.noCounts, w.noFastPath = consensus.DefaultTiming(), true, noCounts, w.oneIn(10)
	w.net.heal(w)
	w.net.encodes = true
	pass := func(d time.Duration) { w.runUntil(w.now+d+w.upTo(d/2), nil) }
	for _, m := range w.machines {
		m.mark = new(consensus.FirstMark(m.disk.keys[0]))
		m.start()
	}
	w.every(10*ms, func() bool {
		if m := pick(w, w.machines...); m.running() {
			w.submit(m, w.command())
		}
		return true
	})
	order := w.rand.Perm(len(w.machines))
	goer, partner, witness := w.machines[order[0]], w.machines[order[1]], w.machines[order[2]]
	pass(pick(w, 0, 300*ms))
	if stuck {
		pass(100 * ms)
		witness.leastSync = time.Hour
		pass(100 * ms)
	}
	kept, mark := goer.disk.torn(w), goer.mark
	if w.oneIn(2) {
		goer.crash()
	}
	pass(time.Second)

	if witness.off = w.oneIn(2) || stuck; witness.off {
		witness.crash()
		witness.leastSync = 0
	}
	for _, other := range []*machine{goer, partner} {
		w.net.delay[witness.place][other.place], w.net.delay[other.place][witness.place] = cut, cut
	}
	pass(400 * ms)
	partner.off = true
	partner.crash()
	goer.crash()
	goer.disk, goer.mark, goer.reverted = kept, mark, true
	for range w.rand.IntN(4) { // Neither restarts nor syncs bring a count back.
		pass(300 * ms)
		goer.crash()
	}
	w.net.heal(w)
	w.net.loss, w.net.repeat, w.net.strays = pick(w, 0, 20), pick(w, 0, 5), pick(w, 0, 10)
	witness.off = false
	witness.start()
	pass(2 * time.Second)

	w.net.heal(w)
	partner.off = false
	partner.start()
	from := w.now
	if !noCounts && !w.runUntil(from+recoverFor, func() bool {
		return !slices.ContainsFunc(w.machines, func(m *machine) bool { return !w.fit(m) || m.placedAt <= from })
	}) {
		w.fail("liveness", "no recovery:\n%s", w.describe())
	}
	w.truth.checkCertificates()
	return w.result
}

func TestAVoterThatGoesBackWithItsMarkIsFoundOutByAPeer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		if r := playSnapshot(seed, false, false); r.Promise != "" || r.Stats["snapshots found out"] != 1 {
			t.Errorf("seed %d: %s %s, with %v", seed, r.Promise, r.Detail, r.Stats)
		}
	}
}

func TestAPeerThatCannotSyncRemembersWhatItHeardThroughARestart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if r := playSnapshot(seed, false, true); r.Promise != "" || r.Stats["snapshots found out"] != 1 {
			t.Errorf("seed %d: %s %s, with %v", seed, r.Promise, r.Detail, r.Stats)
		}
	}
}

func TestWithoutCountsASnapshotOfMemoryForksTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		if r := playSnapshot(seed, true, false); r.Promise != "" {
			t.Logf("seed %d: %s %s", seed, r.Promise, r.Detail)
			return
		}
	}
	t.Error("the schedule forks nothing, so it tests nothing")
}
