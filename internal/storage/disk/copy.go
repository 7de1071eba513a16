package disk

import (
	"context"
	"io"
)

// CopyFile is WriteFile for the contents of another file. seen gets the bytes as they are read back from the copy.
// The two may share blocks, where the file system can clone them, but a write to one never changes the other.
func CopyFile(ctx context.Context, fsys FS, from, to string, seen io.Writer) error {
	source, err := Open(fsys, from)
	if err != nil {
		return err
	}
	defer func() { _ = source.Close() }()
	size, err := source.Size()
	if err != nil {
		return err
	}
	return writeEvenly(fsys, to, func(w *evenWriter) error {
		for buffer := make([]byte, min(size, 4*Piece)); w.end < size && ctx.Err() == nil; {
			piece := buffer[:min(int64(len(buffer)), size-w.end)]
			if err := w.copyNext(source, piece); err != nil {
				return err
			}
			if _, err := seen.Write(piece); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
}

// copyNext copies as many bytes as fill piece, and leaves them there too.
func (w *evenWriter) copyNext(source File, piece []byte) error {
	from, plainSource := source.(osFile)
	to, plainTarget := w.file.(osFile)
	if !plainSource || !plainTarget {
		if n, err := source.ReadAt(piece, w.end); n < len(piece) {
			return err
		}
		_, err := w.Write(piece)
		return err
	}
	// On Linux this is copy_file_range, which clones on XFS and Btrfs. Nothing else moves the two files' offsets.
	n, err := io.CopyN(to.File, from.File, int64(len(piece)))
	if err == nil {
		_, err = to.ReadAt(piece, w.end)
	}
	w.advance(n)
	return err
}
