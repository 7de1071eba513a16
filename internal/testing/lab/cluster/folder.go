package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

const (
	copyStep    = 1 << 20
	flipWindow  = 4096
	flipsInFile = 3
)

// eachFile visits the regular files under dir in name order. The folder may be in use: what vanishes is skipped.
func eachFile(dir string, visit func(path string, info fs.FileInfo) error) error {
	return filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			err = visit(path, info)
		}
		if errors.Is(err, fs.ErrNotExist) && path != dir {
			return nil
		}
		return err
	})
}

func copyFolder(ctx context.Context, from, to string) error {
	if err := os.MkdirAll(to, 0o700); err != nil {
		return err
	}
	return eachFile(from, func(path string, _ fs.FileInfo) error {
		return copyFile(ctx, path, filepath.Join(to, path[len(from):]))
	})
}

// copyFile writes each step out before the next. Gigabytes of dirty pages would stall the syncs
// of the other nodes, which share this disk only because they are in a lab.
func copyFile(ctx context.Context, from, to string) (err error) {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	target, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close()) }()
	for offset := int64(0); ctx.Err() == nil; offset += copyStep {
		if _, err := io.CopyN(target, source, copyStep); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		_ = unix.SyncFileRange(int(target.Fd()), offset, copyStep, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	}
	return ctx.Err()
}

// corruptFolder damages the largest file, the one written last, and a quarter of the others.
// Damaging them all would let any one check of a node hide the lack of the rest.
func corruptFolder(dir string, random *rand.Rand) (damaged []string, err error) {
	type file struct {
		path string
		fs.FileInfo
	}
	var files []file
	err = eachFile(dir, func(path string, info fs.FileInfo) error {
		if info.Size() > 0 {
			files = append(files, file{path, info})
		}
		return nil
	})
	if err != nil || len(files) == 0 {
		return nil, err
	}
	largest := slices.MaxFunc(files, func(x, y file) int { return cmp.Compare(x.Size(), y.Size()) })
	newest := slices.MaxFunc(files, func(x, y file) int { return x.ModTime().Compare(y.ModTime()) })
	for _, f := range files {
		if random.IntN(4) == 0 || f.path == largest.path || f.path == newest.path {
			err = errors.Join(err, flipBytes(f.path, f.Size(), random))
			damaged = append(damaged, f.path[len(dir)+1:])
		}
	}
	return damaged, err
}

// flipBytes aims at data: on finding room that was only set aside, it looks earlier in the file.
func flipBytes(path string, size int64, random *rand.Rand) (err error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	for flipped := 0; flipped < flipsInFile; {
		offset := random.Int64N(size)
		window := make([]byte, min(flipWindow, size-offset))
		if _, err := file.ReadAt(window, offset); err != nil {
			return err
		}
		if offset > 0 && bytes.Count(window, []byte{0}) == len(window) {
			size = offset
			continue
		}
		// Each flip has a bit of its own, so two that meet do not cancel.
		if _, err := file.WriteAt([]byte{window[0] ^ 1<<(3*flipped)}, offset); err != nil {
			return err
		}
		flipped++
	}
	return nil
}
