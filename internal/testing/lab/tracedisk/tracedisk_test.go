package tracedisk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/storage/disk"
)

type rig struct {
	*testing.T
	control Control
	data    string
}

func newRig(t *testing.T) rig {
	r := rig{t, Control{Dir: t.TempDir(), Traced: true}, t.TempDir()}
	r.ok(r.control.Reset())
	return r
}

func (r rig) ok(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// boot stands for a new process.
func (r rig) boot(inner disk.FS) *FS {
	fsys, err := open(inner, r.control.Dir)
	r.ok(err)
	return fsys
}

func (r rig) path(name string) string { return filepath.Join(r.data, name) }

func (r rig) write(fsys disk.FS, name string, offset int64, content []byte) disk.File {
	f, err := fsys.OpenFile(r.path(name), os.O_WRONLY|os.O_CREATE)
	r.ok(err)
	r.Cleanup(func() { _ = f.Close() })
	_, err = f.WriteAt(content, offset)
	r.ok(err)
	return f
}

func (r rig) cut(seed uint64) {
	_, err := r.control.PowerCut(r.data, rand.New(rand.NewPCG(seed, 0)))
	r.ok(err)
}

func (r rig) read(name string) []byte {
	content, err := os.ReadFile(r.path(name))
	if !errors.Is(err, fs.ErrNotExist) {
		r.ok(err)
	}
	return content
}

func sectors(fill string, n int) []byte { return bytes.Repeat([]byte(fill), n*sectorBytes) }

func TestPowerMayFailBeforeANodeHasMadeItsFolder(t *testing.T) {
	r := newRig(t)
	r.data = r.path("data")
	r.cut(1)
}

func TestPowerCutKeepsSyncedBytesAndDropsOrTearsTheRest(t *testing.T) {
	fates := map[string]int{}
	for seed := range uint64(24) {
		r := newRig(t)
		fsys := r.boot(disk.OS{})
		r.ok(r.write(fsys, "log", 0, sectors("s", 8)).Sync())
		r.ok(fsys.SyncDir(r.data))
		r.write(fsys, "log", 6*sectorBytes, sectors("u", 10))
		r.write(r.boot(disk.OS{}), "log", 16*sectorBytes, sectors("u", 8)) // a kill syncs nothing
		r.cut(seed)

		got := r.read("log")
		if !bytes.HasPrefix(got, sectors("s", 6)) || len(got) < 8*sectorBytes || bytes.Contains(got[:8*sectorBytes], []byte{0}) {
			t.Fatalf("seed %d: synced bytes were lost", seed)
		}
		switch {
		case bytes.Equal(got, sectors("s", 8)):
			fates["dropped"]++
		case bytes.Contains(got, []byte("\x00u")):
			fates["holed"]++
		case bytes.Contains(got, []byte("u")):
			fates["torn"]++
		}
	}
	if len(fates) != 3 {
		t.Errorf("want writes dropped, torn and holed; got %v", fates)
	}
}

func TestSyncAfterRestartCoversEarlierWrites(t *testing.T) {
	for seed := range uint64(6) {
		r := newRig(t)
		r.write(r.boot(disk.OS{}), "log", 0, sectors("a", 4))
		fsys := r.boot(disk.OS{})
		r.ok(r.write(fsys, "log", 0, nil).Sync())
		r.ok(fsys.SyncDir(r.data))
		r.cut(seed)
		if !bytes.Equal(r.read("log"), sectors("a", 4)) {
			t.Fatalf("seed %d: synced bytes were lost", seed)
		}
	}
}

func TestNamesNeedTheirFolderSynced(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(16) {
		r := newRig(t)
		fsys := r.boot(disk.OS{})
		r.ok(disk.WriteFile(fsys, r.path("state"), []byte("first")))
		r.ok(disk.WriteFile(fsys, r.path("state"), []byte("old")))
		r.ok(r.write(fsys, "next", 0, []byte("new")).Sync())
		r.ok(fsys.Rename(r.path("next"), r.path("state")))
		r.cut(seed)
		outcomes[string(r.read("state"))] = true
	}
	if len(outcomes) != 2 || !outcomes["old"] || !outcomes["new"] {
		t.Errorf("want the old and the new content and nothing else; got %v", outcomes)
	}
}

type pretendingFS struct{ disk.OS }

type pretendingFile struct{ disk.File }

func (p pretendingFS) OpenFile(name string, flag int) (disk.File, error) {
	f, err := p.OS.OpenFile(name, flag)
	return pretendingFile{f}, err
}

func (pretendingFile) Sync() error { return nil }

func TestPretendedSyncIsNotBelieved(t *testing.T) {
	for seed := range uint64(8) {
		r := newRig(t)
		fsys := r.boot(pretendingFS{})
		if !fsys.auditor.able {
			t.Skip("this kernel or file system does not report dirty pages")
		}
		r.ok(r.write(fsys, "log", 0, sectors("a", 4)).Sync())
		r.ok(fsys.SyncDir(r.data))
		if r.cut(seed); !bytes.Equal(r.read("log"), sectors("a", 4)) {
			return
		}
	}
	t.Error("no power cut took a write whose sync was only pretended")
}

func TestSlowSync(t *testing.T) {
	r := newRig(t)
	f := r.write(r.boot(disk.OS{}), "log", 0, []byte("x"))
	const delay = 50 * time.Millisecond
	r.ok(r.control.SetSyncDelay(delay))
	start := time.Now()
	r.ok(f.Sync())
	if took := time.Since(start); took < delay {
		t.Errorf("the sync took %s, less than its delay", took)
	}
}

func FuzzParseRecord(f *testing.F) {
	f.Add(record{op: opRename, path: "a", source: "b", old: []byte{1}}.frame()[4:])
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, err := parseRecord(data); err == nil && !bytes.Equal(r.frame()[4:], data) {
			t.Errorf("%x does not encode back to itself", data)
		}
	})
}
