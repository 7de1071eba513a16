package snapshot

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"tally/internal/base/wire"
	"tally/internal/state"
	"tally/internal/storage/disk"
	"tally/machine"
	"tally/verify"
)

// A file is the machine's bytes, then the manifest as JSON, then this footer: the format version,
// and the manifest's length and SHA-256. The manifest comes last as its witnesses are known last.
const (
	fileVersion = 1
	footerSize  = 1 + 4 + sha256.Size
	maxManifest = 16 << 20
)

// Lost tells a snapshot that is damaged or gone from a passing problem, such as too many open files.
func Lost(err error) bool { return errors.Is(err, ErrDamaged) || disk.IsLost(err) }

// File is an open snapshot, with any deltas after it. It stays readable after it has been removed from its folder.
type File struct {
	Manifest  Manifest
	file      disk.File
	baseBytes int64 // of the machine, in that file
	deltas    []*delta
}

func appendFooter(text []byte) []byte {
	w, sum := wire.Writer(text), sha256.Sum256(text)
	w.U8(fileVersion)
	w.U32(uint32(len(text)))
	w.Raw(sum[:])
	return w
}

// readFooted returns what a file's footer covers, and where that starts.
func readFooted(file io.ReaderAt, size int64) (text []byte, start int64, _ error) {
	if size < footerSize {
		return nil, 0, fmt.Errorf("%w: the file is cut short", ErrDamaged)
	}
	footer := make([]byte, footerSize)
	if _, err := file.ReadAt(footer, size-footerSize); err != nil {
		return nil, 0, err
	}
	r := wire.NewReader(footer)
	r.Version("the snapshot", fileVersion)
	length := int64(r.U32())
	var sum verify.Hash
	r.Fill(sum[:])
	start = size - footerSize - length
	if r.Done() != nil || length > maxManifest || start < 0 {
		return nil, 0, errors.Join(fmt.Errorf("%w: its footer is unreadable", ErrDamaged), r.Err())
	}
	text = make([]byte, length)
	if _, err := file.ReadAt(text, start); err != nil {
		return nil, 0, err
	}
	if sha256.Sum256(text) != sum {
		return nil, 0, errManifest
	}
	return text, start, nil
}

var errManifest = fmt.Errorf("%w: its manifest is unreadable", ErrDamaged)

func parseManifest(text []byte) (m Manifest, err error) {
	if json.Unmarshal(text, &m) != nil {
		return Manifest{}, errManifest
	}
	_, err = m.State()
	return m, err
}

func readTrailer(file io.ReaderAt, size int64) (m Manifest, _ error) {
	text, start, err := readFooted(file, size)
	if err != nil {
		return m, err
	}
	if m, err = parseManifest(text); m.Bytes != start {
		return Manifest{}, errManifest
	}
	return m, err
}

// OpenFile opens a snapshot, and checks its manifest but not yet its parts.
func OpenFile(fsys disk.FS, name string) (*File, error) {
	file, err := disk.Open(fsys, name)
	if err != nil {
		return nil, err
	}
	f := &File{file: file}
	size, err := file.Size()
	if err == nil {
		f.Manifest, err = readTrailer(file, size)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", name, err), file.Close())
	}
	f.baseBytes = f.Manifest.Bytes
	return f, nil
}

// Close releases the file.
func (f *File) Close() error {
	err := f.file.Close()
	for _, d := range f.deltas {
		err = errors.Join(err, d.file.Close())
	}
	return err
}

// readPart reads and checks one part into buf, which has room for a whole one.
func readPart(file io.ReaderAt, m Manifest, part int, buf []byte) ([]byte, error) {
	return readPartBy(file, m, part, buf, machine.PartDigest)
}

func readPartBy(file io.ReaderAt, m Manifest, part int, buf []byte, digest func([]byte) machine.Digest) ([]byte, error) {
	offset, length := m.span(part)
	if n, err := file.ReadAt(buf[:length], offset); n < length {
		return nil, fmt.Errorf("read part %d of the snapshot at index %d: %w", part, m.Size, err)
	}
	return buf[:length], m.checkPart(part, buf[:length], digest)
}

// partsAhead is how many parts are read and checked side by side, ahead of the one being written.
const partsAhead = 4

// WriteTo writes the machine's bytes, each part only after it has been checked.
func (f *File) WriteTo(w io.Writer) (total int64, err error) {
	var ahead [partsAhead]struct {
		done sync.WaitGroup
		data []byte
		err  error
	}
	count := len(f.Manifest.Parts)
	start := func(part int) {
		if a := &ahead[part%partsAhead]; part < count {
			a.done.Go(func() {
				a.data, a.err = readPart(f.Array(state.MachineArray), f.Manifest, part, slices.Grow(a.data[:0], machine.PartSize))
			})
		}
	}
	for part := range partsAhead {
		start(part)
		defer ahead[part].done.Wait()
	}
	for part := range count {
		a := &ahead[part%partsAhead]
		a.done.Wait()
		if a.err != nil {
			return total, a.err
		}
		n, err := w.Write(a.data)
		total += int64(n)
		if err != nil {
			return total, err
		}
		start(part + partsAhead)
	}
	return total, nil
}
