package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"tally/internal/storage/disk"
)

// To write part of a page, the kernel must read the rest. So a page that cannot be read could only be written whole, and no
// repair knows all of its bytes, which may yet come back. It is left alone, and the good copy goes to a stand-in beside the file.
// That is sparse. It has each byte at its offset in the file, and one segment's length further on, a 1 that says so.
const standInSuffix = ".standin"

func (s *segments) standInName(start Position) string {
	return strings.TrimSuffix(s.name(start), segmentSuffix) + standInSuffix
}

// keepBeside durably adds pieces to the stand-ins. A crash leaves no mark without its byte.
func (s *segments) keepBeside(pieces []piece) error {
	files := s.byFile(pieces)
	for _, start := range slices.Sorted(maps.Keys(files)) {
		var marks []piece
		for _, p := range files[start] {
			marks = append(marks, piece{p.at + s.length, bytes.Repeat([]byte{1}, len(p.data))})
		}
		for _, step := range [][]piece{files[start], marks} {
			if err := s.writePieces(s.standInName(start), start, step); err != nil {
				return err
			}
		}
	}
	return nil
}

// cutStandIn withdraws what lies from a position on, where other bytes are about to be written.
func (s *segments) cutStandIn(end Position) error {
	f, err := s.fs.OpenFile(s.standInName(end-end%s.length), os.O_RDWR)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(f.Truncate(int64(s.length+end%s.length)), f.Sync(), f.Close())
}

// readAround fills p page by page, from the stand-in or else from the file, and reports whether it could.
func (r *segmentReader) readAround(p []byte, offset int64) bool {
	standIn, err := disk.Open(r.segments.fs, r.segments.standInName(r.start))
	if err != nil {
		return false
	}
	defer func() { _ = standIn.Close() }()
	for page := int64(os.Getpagesize()); len(p) > 0; {
		part, from := p[:min(int64(len(p)), page-offset%page)], r.file
		if _, err := standIn.ReadAt(part, offset+int64(r.segments.length)); err == nil && slices.Min(part) == 1 {
			from = standIn
		}
		if from == nil {
			return false
		}
		if _, err := from.ReadAt(part, offset); err != nil {
			return false
		}
		p, offset = p[len(part):], offset+int64(len(part))
	}
	return true
}
