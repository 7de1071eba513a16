package mark

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"tally/internal/base/jsonfile"
)

// A mount point with nothing mounted looks like a wiped disk, and a voter that is readmitted on it makes its true disk a lost one.
// So a voter whose settings lie on another file system than its data notes there which volume it needs.

// VolumeFile is that note's name.
const VolumeFile = "volume.json"

type volume struct {
	Data    string `json:"data"`
	Mounted string `json:"mounted_at"`
	// Folder lets a tool know the data folder from outside the voter's container, where the mounts differ.
	Folder string `json:"folder,omitempty"`
}

// folderAt names a folder by its device and inode, which another can have after a reboot. It is empty if that fails.
func folderAt(path string) string {
	boot, unknown := Boot()
	found, err := inodeAt(path + "/.")
	if err != nil || unknown != nil {
		return ""
	}
	return fmt.Sprintf("%s in boot %x", found.place, boot[:8])
}

// NoteVolume records in a folder of settings where the data folder's file system is mounted.
func NoteVolume(settings, data string) error {
	path := filepath.Join(settings, VolumeFile)
	data, err := filepath.Abs(data)
	if err != nil {
		return err
	}
	at, err := mountOf(data)
	if err != nil {
		return err
	}
	own, err := mountOf(settings)
	if err != nil {
		return err
	}
	noted, now := volume{}, volume{data, at, folderAt(data)}
	switch unread := jsonfile.Read(path, &noted); {
	case at != own && at != "/" && noted != now:
		return jsonfile.Write(path, now, 0o644)
	case (at == own || at == "/") && unread == nil:
		return os.Remove(path)
	}
	return nil
}

// OnNotedVolume reports whether the data folder's file system is mounted where the note says.
func OnNotedVolume(settings, data string) bool {
	var noted volume
	at, err := mountOf(data)
	return err == nil && jsonfile.Read(filepath.Join(settings, VolumeFile), &noted) == nil && noted.Mounted == at
}

// CheckVolume refuses a data folder whose noted volume is not mounted, unless a link now leads to the named file in another place.
// What lies beneath the mount point itself shows nothing: it may be left from before the volume.
func CheckVolume(settings, data, sign string) error {
	path := filepath.Join(settings, VolumeFile)
	data, err := filepath.Abs(data)
	if err != nil {
		return err
	}
	var noted volume
	if err := jsonfile.Read(path, &noted); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("the note of this voter's volume cannot be read: %w; if this lasts, check that %s is the voter's true data folder, and delete %s", err, data, path)
	}
	if resolved(noted.Data) != resolved(data) || noted.Folder != "" && noted.Folder == folderAt(data) {
		return nil
	}
	if found, err := filepath.EvalSymlinks(filepath.Join(data, sign)); err == nil && !strings.HasPrefix(found, noted.Mounted+string(filepath.Separator)) {
		return nil
	}
	if at, _ := mountOf(noted.Mounted); at == noted.Mounted {
		return nil
	}
	return fmt.Errorf("the data folder %s was on a volume at %s, and nothing is mounted there; mount it. If that volume is gone for good, or the data was moved off it, delete %s",
		data, noted.Mounted, path)
}

// resolved spells an absolute path without links, as far as it exists.
func resolved(path string) string {
	if found, err := filepath.EvalSymlinks(path); err == nil {
		return found
	} else if !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return path
	}
	dir := resolved(filepath.Dir(path))
	if target, err := os.Readlink(path); err == nil && filepath.IsAbs(target) { // It dangles while its volume is away.
		return filepath.Clean(target)
	} else if err == nil {
		return filepath.Join(dir, target)
	}
	return filepath.Join(dir, filepath.Base(path))
}

// mountOf returns the topmost folder above a path, or the path itself, that is on the same device.
func mountOf(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err == nil {
		path, err = filepath.EvalSymlinks(path)
	}
	if err != nil {
		return "", err
	}
	own, err := deviceOf(path)
	for ; err == nil && path != filepath.Dir(path); path = filepath.Dir(path) {
		if above, err := deviceOf(filepath.Dir(path)); err != nil || above != own {
			return path, err
		}
	}
	return path, err
}
