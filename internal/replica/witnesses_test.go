package replica_test

import (
	"bytes"
	"slices"
	"testing"

	"tally/internal/replica/snapshot"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
)

func TestASnapshotThatItsWitnessesDoNotVouchForIsNotLoaded(t *testing.T) {
	w := newWorld(t)
	n := withSnapshot(w)[0]
	newest := func() *snapshot.File {
		file := logtest.Must(snapshot.ReadFolder(n.fs, dataDir).Open(slices.Max(n.snapshotSizes())))
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	var stale bytes.Buffer
	file := newest()
	logtest.Must(file.WriteTo(&stale))
	stale.Truncate(int(file.Manifest.Bytes))
	n.restart(func() { snapshotOften(n) })
	w.snapshot(n)
	n.restart(func() { // The file is sound in itself, and holds the balances from before the last transfers.
		n.cfg.SnapshotEvery = 0
		m, state := newest().Manifest, machine.Bytes(stale.Bytes())
		log, results, err := m.Frontiers()
		testkit.Must(t, err)
		forged := snapshot.NewManifest(log, results, state)
		m.Bytes, m.Parts = forged.Bytes, forged.Parts
		folder := logtest.Must(snapshot.OpenFolder(n.fs, dataDir))
		testkit.Must(t, logtest.Must(folder.Take(t.Context(), m, state, snapshot.AtOnce)).Commit(m))
	})
	n.checkLedger()
}
