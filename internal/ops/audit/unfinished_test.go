package audit_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/ops/backup"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestAnAuditCountsThePacksThatNoSealCovers(t *testing.T) {
	b := newBank(10)
	b.transfers(3*archive.PackSize, 1000)
	dir := b.archive(t)
	if r := logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Sound || r.Unsealed != 0 {
		t.Fatalf("%+v", r)
	}
	testkit.Must(t, os.Remove(logtest.Must(filepath.Glob(dir + "/*/seals/*/*"))[1]))
	if r := logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Sound || r.Size != archive.PackSize || r.Unsealed != 2*archive.PackSize {
		t.Errorf("with a seal that may be on its way: %+v", r)
	}
	group := logtest.Must(filepath.Glob(dir + "/*/packs/*"))[0]
	testkit.Must(t, os.WriteFile(filepath.Join(group, fmt.Sprintf("%020d.head", archive.PackSize+archive.MostUnsealed)), nil, 0o600))
	if r := logtest.Must(audit.Archive(t.Context(), dir, b.options())); r.Verdict != audit.Incomplete {
		t.Errorf("with more packs than a writer leaves unsealed: %+v", r)
	}
}

func TestABackupThatWasKilledIsNotSound(t *testing.T) {
	b := newBank(10)
	b.transfers(10, 10)
	dir, _, err := b.backUp(t, b.folder(t, 0))
	testkit.Must(t, err)
	testkit.Must(t, os.WriteFile(filepath.Join(dir, "taking"), nil, 0o600))
	if r := logtest.Must(audit.Folder(t.Context(), dir, b.options())); r.Verdict != audit.Sound {
		t.Errorf("after its manifest: %+v", r)
	}
	testkit.Must(t, os.Remove(filepath.Join(dir, "backup.json")))
	if r := logtest.Must(audit.Folder(t.Context(), dir, b.options())); r.Verdict != audit.Incomplete {
		t.Errorf("before its manifest: %+v", r)
	}
}

func TestNoBackupThatARestoreRefusesIsSound(t *testing.T) {
	t.Parallel()
	b := newBank(10)
	b.transfers(10, 10)
	dir, m, err := b.backUp(t, b.folder(t, 0))
	testkit.Must(t, err)
	for _, f := range append(m.Files, backup.File{Name: "backup.json"}) {
		name := filepath.Join(dir, f.Name)
		sound := logtest.Must(os.ReadFile(name))
		for how, spoil := range map[string]func() error{
			"gone":    func() error { return os.Remove(name) },
			"changed": func() error { return os.WriteFile(name, append([]byte{1}, sound[min(1, len(sound)):]...), 0o600) },
		} {
			testkit.Must(t, spoil())
			if _, refusal := backup.Check(t.Context(), disk.OS{}, dir, nil, nil); refusal != nil {
				if r, err := audit.Folder(t.Context(), dir, b.options()); err == nil && r.Verdict == audit.Sound {
					t.Errorf("it is sound with %s %s", f.Name, how)
				}
			}
			testkit.Must(t, os.WriteFile(name, sound, 0o600))
		}
	}
	if r := logtest.Must(audit.Folder(t.Context(), dir, b.options())); r.Verdict != audit.Sound {
		t.Errorf("as it was taken: %+v", r)
	}
}

func TestABackupWhoseManifestDescribesAnotherLogIsNotSound(t *testing.T) {
	b := newBank(10)
	b.transfers(10, 10)
	dir, m, err := b.backUp(t, b.folder(t, 0))
	testkit.Must(t, err)
	longer, foreign := m, m
	longer.Size++
	foreign.Genesis.Nonce[0]++
	for _, spoilt := range []backup.Manifest{longer, foreign} {
		testkit.Must(t, os.WriteFile(filepath.Join(dir, "backup.json"), logtest.Must(json.Marshal(spoilt)), 0o600))
		if r := logtest.Must(audit.Folder(t.Context(), dir, b.options())); r.Verdict != audit.Bad {
			t.Errorf("%+v", r)
		}
	}
}
