package roots

import (
	"errors"
	"io/fs"
	"maps"
	"strconv"
	"strings"
)

// Merge durably adds the sound records of other files, in the place of any that these have. The others stay, since they may be
// all that proves the packs beside a lost one. A Filler replaces any that are false.
func (f Files) Merge(other Files) error {
	files, err := other.FS.List(other.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err = errors.Join(err, f.FS.MkdirAll(f.Dir)); err != nil {
		return err
	}
	for _, file := range files {
		if height, err := strconv.Atoi(strings.TrimPrefix(file.Name, namePrefix)); err == nil && IsFile(file.Name) {
			if err := f.mergeHeight(other, height, uint64(file.Size)/uint64(RecordSize)); err != nil {
				return err
			}
		}
	}
	own, unread := f.holes()
	theirs, err := other.holes()
	if err = errors.Join(err, unread); err != nil {
		return err
	}
	both := maps.Clone(own)
	maps.Copy(both, theirs)
	return f.writeHoles(own, both)
}

func (f Files) mergeHeight(other Files, height int, count uint64) error {
	var changed bool
	for first := (Subtree{Height: height}); first.N < count; first.N += MaxRun {
		var run []Node
		records := other.read(first, MaxRun)
		for i := range MaxRun + 1 {
			if n, sound := ParseRecord(first.After(i), records[min(len(records), i*RecordSize):]); sound {
				run = append(run, n)
			} else if len(run) > 0 {
				wrote, err := f.put(first.After(i-len(run)), run)
				if err != nil {
					return err
				}
				changed, run = changed || wrote, nil
			}
		}
	}
	if !changed {
		return nil
	}
	return f.sync(height)
}
