package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	"tally/verify"
)

// Check reads the whole of a backup, with no node or network. It compares every file with the manifest,
// and verifies every entry and certificate from the genesis: the one given, or else the backup's own.
func Check(ctx context.Context, fsys disk.FS, dir string, genesis *verify.Genesis, progress Progress) (Manifest, error) {
	m, err := readManifest(fsys, dir)
	if err != nil {
		return m, err
	}
	if genesis != nil {
		history, err := verify.NewHistory(*genesis)
		if err != nil {
			return m, err
		}
		if id := m.Genesis.ID(); id != history.Cluster() && !history.Descends(id) {
			return m, fmt.Errorf("%s holds %w: it is of cluster %v, and the genesis file of cluster %v", dir, verify.ErrCluster, id, history.Cluster())
		}
	}
	err = checkContents(ctx, fsys, dir, m, progress)
	if err != nil && ctx.Err() == nil {
		err = fmt.Errorf("%w; use another backup: %w", ErrDamaged, err)
	}
	return m, err
}

// checkContents makes both checks side by side, since a voter is out of service while it is restored.
// A changed file is the plainer finding, so that comes first.
func checkContents(ctx context.Context, fsys disk.FS, dir string, m Manifest, progress Progress) error {
	files, ctx := errgroup.WithContext(ctx)
	files.Go(func() error { return checkFiles(ctx, fsys, dir, m) })
	err := checkLog(ctx, fsys, dir, m, progress)
	return cmp.Or(files.Wait(), err)
}

// eachFile calls work for a few files at a time, until it fails for one.
func eachFile(ctx context.Context, files []File, work func(context.Context, File) error) error {
	const atOnce = 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for _, f := range files {
		group.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return work(ctx, f)
		})
	}
	return group.Wait()
}

func checkFiles(ctx context.Context, fsys disk.FS, dir string, m Manifest) error {
	found, err := listFiles(fsys, dir)
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, f := range m.Files {
		listed[f.Name] = true
	}
	for _, f := range found {
		if !listed[f.Name] {
			return fmt.Errorf("%s is not in the manifest", f.Name)
		}
	}
	return eachFile(ctx, m.Files, func(ctx context.Context, f File) error {
		sum, err := pourFile(ctx, io.Discard, fsys, filepath.Join(dir, f.Name))
		if err == nil && sum != f.SHA256 {
			err = fmt.Errorf("%s has changed", f.Name)
		}
		return err
	})
}

func checkLog(ctx context.Context, fsys disk.FS, dir string, m Manifest, progress Progress) error {
	s, err := store.Open(store.Options{FS: fsys, Dir: dir, Genesis: m.Genesis, ReadOnly: true})
	if err != nil {
		return err
	}
	defer s.Close()
	if s.Damaged() || !s.Restored() || s.First() != m.First || s.Size() != m.Size {
		return fmt.Errorf("its log is not the copy of entries %d to %d that the manifest describes", m.First, m.Size)
	}
	err = walk(ctx, s, m.Genesis, spansAhead, func(v verify.Verified, _ [][]byte) error {
		progress.report(v.Trust().Size()-m.First, m.Size-m.First)
		if !m.Thin && v.Block().Runs[0].Thin() {
			return fmt.Errorf("attachments are missing before index %d", v.Trust().Size())
		}
		return nil
	})
	if err != nil {
		return err
	}
	return checkSnapshots(fsys, dir, m, s)
}

// checkSnapshots makes sure that the state can be rebuilt: from the whole log, or from sound snapshots of it.
func checkSnapshots(fsys disk.FS, dir string, m Manifest, s *store.Store) error {
	snapshots := slices.DeleteFunc(slices.Clone(m.Files), func(f File) bool { return !isSnapshot(f.Name) })
	if len(snapshots) == 0 && m.First > 0 {
		return errors.New("the log does not start at index 0, and there is no sound snapshot")
	}
	for _, f := range snapshots {
		if err := checkSnapshot(fsys, filepath.Join(dir, f.Name), m, s); err != nil {
			return err
		}
	}
	return nil
}

func checkSnapshot(fsys disk.FS, path string, m Manifest, s *store.Store) error {
	file, err := snapshot.OpenFile(fsys, path)
	if err != nil {
		return err
	}
	defer file.Close()
	anchor, err := s.Anchor(file.Manifest.Size)
	if err != nil {
		return fmt.Errorf("the snapshot lies outside the log: %w", err)
	}
	if file.Manifest.Size < m.First || !slices.Equal(anchor.Entries.Peaks(), file.Manifest.Log) {
		return fmt.Errorf("the snapshot at index %d is not of this log", file.Manifest.Size)
	}
	_, err = file.WriteTo(io.Discard)
	return err
}
