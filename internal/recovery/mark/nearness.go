package mark

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Nearness is where one folder lies, seen from another.
type Nearness struct {
	// Within says that it lies inside the other.
	Within bool
	// ID is set if both are on one file system, or on one disk. It is the same for every process that reaches this very folder on a disk of its own.
	ID string
}

// Locate follows links and bind mounts.
func Locate(folder, from string) (n Nearness, _ error) {
	folder, err := filepath.Abs(folder)
	outer, unseen := os.Stat(from)
	if err := errors.Join(err, unseen); err != nil {
		return n, err
	}
	folder = resolved(folder)
	for dir := folder; !n.Within && dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		above, err := os.Stat(dir)
		if err != nil {
			return n, err
		}
		n.Within = os.SameFile(above, outer)
	}
	device, err := deviceOf(folder)
	own, unseen := deviceOf(from)
	if err := errors.Join(err, unseen); err != nil || !shareDisk(device, own) {
		return n, err
	}
	found, err := inodeAt(folder)
	info, unseen := os.Stat(folder)
	if err := errors.Join(err, unseen); err != nil {
		return n, err
	}
	n.ID = fmt.Sprintf("%s at %d", found.place, info.ModTime().UnixNano()) // Hosts that were set up alike number their files alike.
	return n, nil
}
