package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// mountArchive points the nodes' archive location at a folder.
func (r *Rig) mountArchive(folder string) error {
	return errors.Join(os.Symlink(folder, r.bank("mount")), os.Rename(r.bank("mount"), r.bank("archive")))
}

// harmArchive lasts longer than other faults, so that snapshots and losses of data fall inside it.
func (s step) harmArchive(do func() (undo func() error, err error)) bool {
	if !s.record.Retention || !s.outage.TryLock() {
		return false
	}
	defer s.outage.Unlock()
	s.hold *= 3
	s.begin()
	if undo, err := do(); s.must(err) {
		sleep(s.ctx, s.hold)
		s.must(undo())
	}
	return true
}

func (s step) archiveDown() bool {
	return s.harmArchive(func() (func() error, error) {
		return func() error { return s.mountArchive("packs") }, s.mountArchive("nowhere")
	})
}

// archiveEmptied is a mount point with nothing mounted. What a node saves there is hidden when the volume returns.
func (s step) archiveEmptied() bool {
	return s.harmArchive(func() (func() error, error) {
		s.emptied.Store(math.MaxInt64)
		undo := func() error {
			defer func() { s.emptied.Store(time.Now().UnixMilli()) }()
			return s.mountArchive("packs")
		}
		return undo, errors.Join(os.MkdirAll(s.bank("empty"), 0o700), s.mountArchive("empty"))
	})
}

// archiveDamaged spoils or deletes a part or head of any pack, and later puts it back from a copy.
func (s step) archiveDamaged() bool {
	objects := s.packObjects("[0-9]*")
	return len(objects) > 0 && s.harmArchive(func() (func() error, error) {
		path := objects[s.random.IntN(len(objects))]
		whole, err := s.spoil(path)
		return func() error { return s.putObject(path, whole) }, err
	})
}

func (r *Rig) packObjects(pattern string) []string {
	paths, _ := filepath.Glob(r.bank("packs", "*", "packs", "*", pattern)) // only a bad pattern is an error
	return paths
}

// spoil returns what the object held.
func (s step) spoil(path string) (whole []byte, err error) {
	if whole, err = os.ReadFile(path); err != nil {
		return nil, err
	}
	spoilt, at := slices.Clone(whole), s.random.IntN(len(whole))
	switch s.random.IntN(4) {
	case 0:
		s.record.Tell("%s is deleted", path)
		return whole, os.Remove(path)
	case 1:
		spoilt = spoilt[:at]
	default:
		spoilt[at] ^= 1 << s.random.IntN(8)
	}
	s.record.Tell("%s is damaged at byte %d, and has %d left", path, at, len(spoilt))
	return whole, s.putObject(path, spoilt)
}

func (r *Rig) putObject(path string, content []byte) error {
	return errors.Join(os.WriteFile(r.bank("object"), content, 0o600), os.Rename(r.bank("object"), path))
}

// SpoilFirstPack harms an object for good, after the voters have saved it and before they prune its entries.
// The check that it returns must hold once they have.
func (r *Rig) SpoilFirstPack(ctx context.Context) (mended func() error, err error) {
	const first = "00000000000000000000"
	for len(r.packObjects(first+".head")) == 0 {
		if sleep(ctx, 100*time.Millisecond); ctx.Err() != nil {
			return nil, fmt.Errorf("nothing was saved to the archive: %w", ctx.Err())
		}
	}
	sleep(ctx, 2*time.Second) // so that every voter has compared it once
	s, objects := r.newStep(ctx, 9, "archive damaged for good"), r.packObjects(first+".*")
	path := objects[s.random.IntN(len(objects))]
	whole, err := s.spoil(path)
	if err != nil {
		return nil, err
	}
	sleep(ctx, time.Second) // for a prune that had checked the archive already
	if slices.ContainsFunc(r.ofRole(false), func(n *node) bool {
		status, err := r.status(ctx, n)
		return err != nil || status.Storage.FirstIndex > 0
	}) {
		return func() error { return nil }, r.putObject(path, whole)
	}
	s.begin()
	return func() error {
		if now, err := os.ReadFile(path); !bytes.Equal(now, whole) {
			return errors.Join(fmt.Errorf("the voters dropped the entries of %s, which is still damaged", path), err)
		}
		return nil
	}, nil
}
