package store

import (
	"errors"
	"maps"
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

// piecesFrom leaves out all that lies before a position.
func piecesFrom(start Position, pieces []piece) (rest []piece) {
	for _, p := range pieces {
		if cut := max(start, p.at) - p.at; cut < Position(len(p.data)) {
			rest = append(rest, piece{p.at + cut, p.data[cut:]})
		}
	}
	return rest
}

// overwrite durably writes over earlier bytes of the stream, and touches no others.
func (s *segments) overwrite(pieces []piece) error {
	files := s.byFile(pieces)
	for _, start := range slices.Sorted(maps.Keys(files)) {
		if err := s.writePieces(s.name(start), start, files[start]); err != nil {
			return err
		}
	}
	return nil
}

// writePieces durably writes to a file whose first byte is at a position.
func (s *segments) writePieces(name string, start Position, pieces []piece) error {
	f, err := s.create(name)
	if err != nil {
		return err
	}
	for _, p := range pieces {
		if _, err := f.WriteAt(p.data, int64(p.at-start)); err != nil {
			return errors.Join(err, f.Close())
		}
	}
	return errors.Join(f.Sync(), f.Close())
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
