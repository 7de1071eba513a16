package machine

import (
	"crypto/sha256"
	"io"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
)

// parted is a reader that a node gives to Restore. If nothing has been read from it, its parts can be taken side by side.
type parted interface {
	// TakeParts gives the size, unless something has been read. The reader is at its end afterwards.
	TakeParts() (size int64, ok bool)
	// ReadPart fills b with a part, and checks it by a function that does what PartDigest does.
	ReadPart(part int, b []byte, digest func([]byte) Digest) error
}

// Restore fills an empty Memory with all the bytes of r. Give it the node's own reader, unread: that loads several times as fast.
func (m *Memory) Restore(r io.Reader) error {
	if source, ok := r.(parted); ok {
		if size, unread := source.TakeParts(); unread {
			return m.restoreParts(source, size)
		}
	}
	for {
		p := m.newPart()
		n, err := fill(r, p.data)
		if n > 0 {
			p.written = slices.Repeat([]uint64{^uint64(0)}, len(unwritten))
			m.parts = append(m.parts, p)
			m.size += int64(n)
		}
		if err == io.EOF { //nolint:errorlint // A wrapped EOF is a failure, not the end.
			return nil
		} else if err != nil {
			return err
		}
	}
}

// restoreParts keeps the hashes by which the parts were checked, so that nothing counts as written.
func (m *Memory) restoreParts(source parted, size int64) error {
	for m.size = size; int64(len(m.parts))*PartSize < size; {
		m.parts = append(m.parts, m.newPart())
	}
	var reading errgroup.Group
	reading.SetLimit(runtime.GOMAXPROCS(0))
	// Two threads that touch one new huge page would wait for each other.
	for first := 0; first < len(m.parts); first += slabParts / 4 {
		reading.Go(func() (err error) {
			for i := first; i < min(len(m.parts), first+slabParts/4) && err == nil; i++ {
				p := m.parts[i]
				err = source.ReadPart(i, p.data[:min(PartSize, size-int64(i)*PartSize)], p.hashWhole)
			}
			return err
		})
	}
	return reading.Wait()
}

func (p *part) hashWhole(data []byte) Digest {
	p.pageSums = make([]byte, pagesInPart*sha256.Size)
	p.digest = sha256.Sum256(hashPages(p.pageSums, data))
	return p.digest
}

// fill is io.ReadFull, except that it keeps a clean end apart from a reader's own ErrUnexpectedEOF.
func fill(r io.Reader, b []byte) (n int, err error) {
	for n < len(b) && err == nil {
		var got int
		got, err = r.Read(b[n:])
		n += got
	}
	return n, err
}
