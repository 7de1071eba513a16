package replica_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"tally/internal/replica"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// onAnotherHistory returns a learner that has served one entry which the world's log will not have.
func onAnotherHistory(w *world) *node {
	n := w.add("learner")
	n.awaitReady()
	n.cut(true)
	logtest.Must(n.Accept(w.log.Fork().Fill(1), nil))
	testkit.Must(w.t, n.readErr())
	return n
}

func TestASnapshotOfAnotherHistoryIsAConflict(t *testing.T) {
	w := newWorld(t)
	n := onAnotherHistory(w)
	served := n.View().Size
	source := withSnapshot(w)[0]
	if err := n.fetch(source.address()); !errors.Is(err, replica.ErrHalted) || !n.alarmed("conflict") || n.View().Size != served {
		t.Fatalf("it has %d entries, with alarms %v: %v", n.View().Size, n.cfg.Alarms.List(), err)
	}
	var evidence verify.Conflict
	testkit.Must(t, json.Unmarshal(logtest.Must(disk.ReadFile(n.fs, filepath.Join(dataDir, replica.EvidenceFile))), &evidence))
	testkit.Must(t, evidence.Check(w.log.Genesis))
}

func TestAWipedLearnerRefusesASnapshotThatDropsWhatItServed(t *testing.T) {
	w := newWorld(t)
	n := onAnotherHistory(w)
	n.restart(func() { n.fs = disk.NewMem() })
	source := withSnapshot(w)[0]
	if err := n.fetch(source.address()); !errors.Is(err, replica.ErrHalted) || !n.alarmed("conflict") {
		t.Fatalf("alarms %v: %v", n.cfg.Alarms.List(), err)
	}
	if n.readErr() == nil {
		t.Fatal("it serves another history")
	}
}

func TestWithNoProofALearnerStaysStaleAndAVoterServesNothing(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	learner, voter := w.add("learner"), w.add("voter-d", func(n *node) { n.cfg.Voter = true })
	w.log.Fill(3)
	w.step()
	for _, n := range []*node{learner, voter} {
		n.awaitReady()
		n.cut(true)
	}
	source := prunedAndIdle(w, objects)[0]
	objects.unreadable.Store(true)

	if err := learner.fetch(source.address()); err == nil || learner.Store().First() > 0 || !learner.alarmed("snapshot_unjoined") {
		t.Fatalf("the learner starts at %d, with alarms %v: %v", learner.Store().First(), learner.cfg.Alarms.List(), err)
	}
	testkit.Must(t, learner.readErr())

	testkit.Must(t, voter.fetch(source.address()))
	voter.restart()
	voter.cut(false)
	w.until("the voter says why it waits", func() bool { return voter.alarmed("snapshot_unjoined") && voter.View().Size >= source.Store().First() })
	voter.refuses("with no proof")

	objects.unreadable.Store(false)
	testkit.Must(t, learner.fetch(source.address()))
	learner.cut(false)
	w.until("both serve", func() bool {
		w.log.Fill(1)
		return voter.readErr() == nil && learner.readErr() == nil
	})
	if voter.alarmed("snapshot_unjoined") || learner.alarmed("snapshot_unjoined") {
		t.Fatal("an alarm stays")
	}
}

func TestALearnerThatGoesOnFromTheLogStopsAskingForAProof(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	learner := w.add("learner")
	w.log.Fill(3)
	w.step()
	learner.awaitReady()
	learner.cut(true)
	source := prunedAndIdle(w, objects)[0]
	objects.unreadable.Store(true)
	if err := learner.fetch(source.address()); err == nil || !learner.alarmed("snapshot_unjoined") {
		t.Fatalf("alarms %v: %v", learner.cfg.Alarms.List(), err)
	}
	learner.cut(false)
	w.until("the alarm has cleared", func() bool { return !learner.alarmed("snapshot_unjoined") })
}

func (g *gated) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	if g.unreadable.Load() {
		return nil, errors.New("the archive is down")
	}
	return g.Bucket.Get(ctx, name, offset, length)
}

func TestAPrunedVoterWithADamagedSnapshotReplaysFromAnOlderOneAndTheArchive(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	voters := prunedAndIdle(w, objects)
	for _, other := range voters[1:] {
		other.restart(func() { other.cfg.SnapshotEvery = 0 })
	}
	n := voters[0]
	for range 3 {
		w.snapshotAfterPack(n)
	}
	w.until("its log starts after the others' snapshots", func() bool { return n.Store().First() > voters[1].snapshotSizes()[0] })
	n.restart(n.damageSnapshots)
	n.awaitReady()
	n.checkLedger()
}

func TestWithEverySnapshotDamagedTheStateIsReplayedFromTheArchive(t *testing.T) {
	w, objects := newWorld(t), newGated(t)
	voters := prunedAndIdle(w, objects)
	for _, n := range voters {
		n.kill()
		n.damageSnapshots()
	}
	for _, n := range voters {
		testkit.Must(t, n.start())
	}
	for _, n := range voters {
		n.awaitReady()
		n.checkLedger()
	}
}

func (n *node) damageSnapshots() {
	for _, size := range n.snapshotSizes() {
		name := filepath.Join(dataDir, snapshot.Dir, fmt.Sprintf("%020d.snap", size))
		data := logtest.Must(disk.ReadFile(n.fs, name))
		data[3] ^= 1
		testkit.Must(n.w.t, disk.WriteFile(n.fs, name, data))
	}
}
