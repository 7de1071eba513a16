package store

import (
	"errors"
	"maps"
	"os"
	"slices"

	"tally/internal/storage/disk"
)

// piece is bytes for a position of a stream.
type piece struct {
	at   Position
	data []byte
}

// byFile cuts pieces at the ends of files, and groups them by their file's first position.
func (s *segments) byFile(pieces []piece) map[Position][]piece {
	files := map[Position][]piece{}
	for _, p := range pieces {
		for len(p.data) > 0 {
			start := p.at - p.at%s.length
			n := min(Position(len(p.data)), start+s.length-p.at)
			files[start] = append(files[start], piece{p.at, p.data[:n]})
			p = piece{p.at + n, p.data[n:]}
		}
	}
	return files
}

// overwrite durably writes over earlier bytes of the stream. prepare, unless nil, is called for each range first.
func (s *segments) overwrite(pieces []piece, prepare func(f disk.File, offset, length int64) error) error {
	files := s.byFile(pieces)
	for _, start := range slices.Sorted(maps.Keys(files)) {
		f, err := s.create(start)
		if err != nil {
			return err
		}
		for _, p := range files[start] {
			if err == nil && prepare != nil {
				err = prepare(f, int64(p.at-start), int64(len(p.data)))
			}
			if err == nil {
				_, err = f.WriteAt(p.data, int64(p.at-start))
			}
		}
		if err == nil {
			err = f.Sync()
		}
		if err := errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return nil
}

// clearUnreadable zeroes each page of a range that cannot be read, twice. To write part of a page, the kernel must read the rest.
func clearUnreadable(f disk.File, offset, length int64) error {
	size, err := f.Size()
	page := make([]byte, os.Getpagesize())
	step := int64(len(page))
	for at := offset - offset%step; err == nil && at < min(offset+length, size); at += step {
		whole := page[:min(step, size-at)]
		if _, err := f.ReadAt(whole, at); !disk.IsUnreadable(err) {
			continue
		}
		if _, again := f.ReadAt(whole, at); disk.IsUnreadable(again) {
			clear(whole)
			_, err = f.WriteAt(whole, at)
		}
	}
	return err
}

// pastTheirFiles returns the files that end before a piece does, although it was written.
func (s *stream) pastTheirFiles(pieces []piece) (starts []Position) {
	written := s.progress().written
	for start, pieces := range s.byFile(pieces) {
		var size int64
		f, err := disk.Open(s.fs, s.name(start))
		if err == nil {
			size, err = f.Size()
			_ = f.Close() // Nothing was written.
		}
		beyond := func(p piece) bool { return min(p.at+Position(len(p.data)), written) > start+Position(size) }
		if (err == nil || disk.IsLost(err)) && slices.ContainsFunc(pieces, beyond) {
			starts = append(starts, start)
		}
	}
	return starts
}
