package store

import (
	"context"
	"maps"
	"path/filepath"
	"time"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/internal/storage/fragments"
	"tally/internal/storage/roots"
	"tally/verify"
)

// A skipped log may end inside a pack. Its entries there are proved through the hashes of the rest of that pack, which only the archive has.
// So the node copies those beside the log, which then outlasts the pack's loss. They are claims, and package fragments proves them at each use.
const (
	onwardName = "onward"
	// onwardTimeout bounds what a jump waits for the archive. Retention tries again later.
	onwardTimeout = 2 * time.Second
)

// onwardFrom asks for the way from a log's last entry up to the root of its pack.
func onwardFrom(size uint64) fragments.Question {
	return fragments.Question{From: fragments.Name{N: size - 1}, Count: 1, Top: roots.PackLevel}
}

// KeepOnward copies those hashes for each skipped log that lacks them, as far as the archive has them.
func (s *Store) KeepOnward() {
	skips, _ := s.skips() // Retention reports that.
	for _, k := range skips {
		s.keepOnward(k.dir, k.end.Size())
	}
}

func (s *Store) keepOnward(dir string, size uint64) {
	if size%archive.PackSize == 0 || !s.HasArchive() || s.onward(dir, size) != nil {
		return
	}
	ctx, cancel := context.WithTimeout(s.fetching, onwardTimeout)
	defer cancel()
	q := onwardFrom(size)
	if answer, _ := s.archivedFragments(ctx, q); len(answer.Hashes) == 2*roots.PackLevel {
		_ = disk.WriteFile(s.options.FS, filepath.Join(dir, onwardName), seal(answer.Encode(q))) // A full disk must not stop the jump.
	}
}

// onward gives nil unless the folder has a sound copy.
func (s *Store) onward(dir string, size uint64) map[fragments.Name][trees]verify.Hash {
	file, _ := disk.ReadFile(s.options.FS, filepath.Join(dir, onwardName))
	data, sound := unseal(file)
	if answer, err := fragments.ParseAnswer(onwardFrom(size), data); sound && err == nil {
		return answer.Hashes
	}
	return nil
}

// addOnward adds the copied hashes that an answer lacks.
func (s *Store) addOnward(answer *fragments.Answer, k skip) {
	if hashes := s.onward(k.dir, k.end.Size()); hashes != nil {
		maps.Copy(hashes, answer.Hashes)
		answer.Hashes = hashes
	}
}
