package audit_test

import (
	"errors"
	"path/filepath"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/ops/backup"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
	"tally/verify"
)

func (b *bank) backUp(t *testing.T, data string) (dir string, m backup.Manifest, err error) {
	dir = filepath.Join(t.TempDir(), "backup")
	m, err = backup.Take(t.Context(), backup.Source{FS: disk.OS{}, Data: data, Genesis: b.Genesis}, dir, nil)
	return dir, m, err
}

// witnessed names the two entries that follow a snapshot's checkpoint.
func (f frozen) witnessed() frozen {
	f.Witnesses = [2]verify.Witness{{Seat: "a", Index: f.Size + 1}, {Seat: "b", Index: f.Size + 2}}
	return f
}

func TestASnapshotThatNoStateHashCoversIsNotSound(t *testing.T) {
	b := newBank(10)
	b.transfers(10, 10)
	state := []byte("another state")
	forged := frozen{snapshot.NewManifest(b.Tree.Frontier(b.Tree.Size()), b.resultTree, machine.Bytes(state)), state}
	b.transfers(10, 10)
	data := b.folder(t, 0)
	forged.write(t, data)
	faultAt(forged.Size, "no checkpoint")(t, logtest.Must(audit.Folder(t.Context(), data, b.options())))
	if _, m, err := b.backUp(t, data); err != nil || len(m.Unvouched) != 1 {
		t.Errorf("a backup does not name a snapshot with no witnesses: %v", err)
	}
	forged.witnessed().write(t, data)
	if _, _, err := b.backUp(t, data); err == nil {
		t.Error("a snapshot with false witnesses is backed up")
	}
}

// A state that was adopted with no quorum is such a snapshot.
func TestASnapshotAtTheEndOfTheLogIsComparedWithTheReplay(t *testing.T) {
	b := newBank(10)
	b.transfers(10, 10)
	data, state := b.folder(t, 0), []byte("another state")
	forged := frozen{snapshot.NewManifest(b.Tree.Frontier(b.Tree.Size()), b.resultTree, machine.Bytes(state)), state}
	b.checkpoint().write(t, data)
	if r := logtest.Must(audit.Folder(t.Context(), data, b.options())); r.Fault != nil || len(r.Gaps) > 0 {
		t.Errorf("got %+v", r)
	}
	forged.write(t, data)
	faultAt(forged.Size, "not the state")(t, logtest.Must(audit.Folder(t.Context(), data, b.options())))
}

func TestASuccessorsGenesisAcceptsJustTheCopiesThatItInherits(t *testing.T) {
	b := newBank(10)
	b.transfers(20, 10)
	taken := b.checkpoint("a", "b").witnessed()
	ends := map[string]verify.Tail{}
	copyNow := func(first uint64) string {
		b.transfers(10, 10)
		data := b.folder(t, first)
		taken.write(t, data)
		dir, m, err := b.backUp(t, data)
		if err != nil || len(m.Unvouched) > 0 {
			t.Fatalf("unvouched: %v; %v", m.Unvouched, err)
		}
		ends[dir] = b.Tail
		return dir
	}
	inherited := map[string]bool{copyNow(0): true, copyNow(taken.Size): true, copyNow(taken.Size): true}
	options := b.options()
	options.Genesis = b.Successor().Genesis
	inherited[copyNow(0)], inherited[copyNow(taken.Size)] = false, false
	for dir, sound := range inherited {
		options.End = new(ends[dir])
		if r := logtest.Must(audit.Folder(t.Context(), dir, options)); (r.Verdict == audit.Sound) != sound {
			t.Errorf("entries %d to %d of the %d inherited are %s: %v", r.First, r.Size, options.Genesis.Inherited(), r.Verdict, r.Fault)
		}
		_, err := backup.Restore(t.Context(), dir, backup.Target{FS: disk.OS{}, Data: t.TempDir(), Genesis: options.Genesis}, nil)
		if sound && err != nil || !sound && !errors.Is(err, backup.ErrDamaged) {
			t.Errorf("restoring a backup that is sound: %v, gave %v", sound, err)
		}
	}
}
