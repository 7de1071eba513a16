package mark

import (
	"os"
	"path/filepath"
	"testing"

	"tally/internal/base/jsonfile"
	"tally/internal/testing/kit"
)

func TestAVolumeThatWasNotedMustBeMounted(t *testing.T) {
	settings, data := t.TempDir(), filepath.Join(t.TempDir(), "data")
	testkit.Must(t, os.Symlink("/proc/sys", data)) // a folder of another file system, which any user has
	testkit.Must(t, NoteVolume(settings, data))
	path, noted := filepath.Join(settings, VolumeFile), volume{}
	testkit.Must(t, jsonfile.Read(path, &noted))
	if noted != (volume{data, "/proc", folderAt(data)}) {
		t.Fatalf("it noted %+v", noted)
	}
	testkit.Must(t, CheckVolume(settings, data, "keys")) // as on a wiped volume

	testkit.Must(t, os.Remove(data))
	testkit.Must(t, os.Mkdir(data, 0o700))
	testkit.Must(t, jsonfile.Write(path, volume{data, data, noted.Folder}, 0o644))
	if CheckVolume(settings, data, "keys") == nil {
		t.Error("a bare mount point passes")
	}
	testkit.Must(t, CheckVolume(settings, t.TempDir(), "keys"))

	testkit.Must(t, os.Mkdir(filepath.Join(data, "keys"), 0o700))
	if CheckVolume(settings, data, "keys") == nil {
		t.Error("an old copy beneath the mount point passes")
	}

	moved := filepath.Join(t.TempDir(), "moved")
	testkit.Must(t, os.Rename(data, moved))
	testkit.Must(t, os.Symlink(moved, data))
	testkit.Must(t, CheckVolume(settings, data, "keys"))
	testkit.Must(t, NoteVolume(settings, data))
	if _, err := os.Stat(path); err == nil {
		t.Error("the note outlives a move off the volume")
	}
}

func TestTheFolderThatWasNotedPassesWhereItIsNoMountPoint(t *testing.T) {
	settings, data := t.TempDir(), filepath.Join(t.TempDir(), "data")
	testkit.Must(t, os.Symlink("/proc/sys", data))
	testkit.Must(t, NoteVolume(settings, data))
	path, noted := filepath.Join(settings, VolumeFile), volume{}
	testkit.Must(t, jsonfile.Read(path, &noted))
	noted.Mounted = "/proc/sys" // as a container saw it
	testkit.Must(t, jsonfile.Write(path, noted, 0o644))
	testkit.Must(t, CheckVolume(settings, data, "kernel"))

	testkit.Must(t, os.Remove(data))
	testkit.Must(t, os.Symlink("/proc/sys/vm", data))
	if CheckVolume(settings, data, "kernel") == nil {
		t.Error("another folder passes")
	}
}

func TestABareMountPointIsRefusedUnderAnyNameOfItsFolder(t *testing.T) {
	settings, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	testkit.Must(t, os.Symlink(settings, link))
	mount := filepath.Join(settings, "volume")
	testkit.Must(t, os.Mkdir(mount, 0o700))
	for _, names := range [][2]string{{settings, link}, {link, settings}} {
		for _, data := range []string{"volume", "volume/data"} {
			testkit.Must(t, jsonfile.Write(filepath.Join(settings, VolumeFile), volume{Data: filepath.Join(names[0], data), Mounted: mount}, 0o644))
			if CheckVolume(names[1], filepath.Join(names[1], data), "keys") == nil {
				t.Errorf("%s passes in %s", data, names[1])
			}
			testkit.Must(t, CheckVolume(names[1], filepath.Join(names[1], "another"), "keys"))
		}
	}
}

func TestABareMountPointIsRefusedThoughTheNotedLinkDangles(t *testing.T) {
	settings, mount := t.TempDir(), t.TempDir()
	link, data := filepath.Join(settings, "data"), filepath.Join(mount, "data")
	testkit.Must(t, os.Symlink(data, link))
	testkit.Must(t, jsonfile.Write(filepath.Join(settings, VolumeFile), volume{Data: link, Mounted: mount}, 0o644))
	if CheckVolume(settings, data, "keys") == nil {
		t.Error("it passes")
	}
}

func TestANoteThatCannotBeReadVouchesForNoFolder(t *testing.T) {
	settings := t.TempDir()
	testkit.Must(t, CheckVolume(settings, t.TempDir(), "keys"))
	testkit.Must(t, os.Mkdir(filepath.Join(settings, VolumeFile), 0o700))
	if CheckVolume(settings, t.TempDir(), "keys") == nil {
		t.Error("it passes")
	}
}
