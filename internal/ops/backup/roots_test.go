package backup

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/storage/roots"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestARestoreKeepsTheRootsOfPacksThatTheBackupLacks(t *testing.T) {
	t.Parallel()
	n := newNode(t)
	files, packs := roots.Files{FS: n.fs, Dir: filepath.Join(data, store.RootsDir)}, make([]roots.Node, roots.MaxRun+9)
	for i := range packs {
		packs[i].Hashes[0] = verify.Hash{byte(i), byte(i >> 8)}
	}
	testkit.Must(t, files.Write(0, packs[:roots.MaxRun+3]))
	m := logtest.Must(n.take(nil))
	testkit.Must(t, errors.Join(files.Write(0, packs), files.Write(2, make([]roots.Node, roots.MaxRun)), n.store.Close())) // Some have gone wrong since.
	testkit.Must(t, n.restore(Target{FS: n.fs, Data: data, Overwrite: true}))
	if got, err := files.Read(t.Context(), roots.Subtree{}, len(packs)); !slices.Equal(got, packs) {
		t.Errorf("the roots differ: %v", err)
	}
	n.expectRestored(n.fs, data, m)
}

func TestAnotherClustersBackupIsRefusedAsSuch(t *testing.T) {
	t.Parallel()
	n, other := newNode(t), logtest.New("another").Genesis
	logtest.Must(n.take(nil))
	testkit.Must(t, logtest.Must(store.Open(store.Options{FS: n.fs, Dir: "/other", Genesis: other})).Close())
	_, err := Restore(t.Context(), copied, Target{FS: n.fs, Data: "/other", Genesis: other}, nil)
	testkit.WantError(t, err, verify.ErrCluster)
}
