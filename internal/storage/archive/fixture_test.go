package archive_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/storage/archive/archivetest"
	"tally/internal/storage/archive/bucket"
	"tally/internal/testing/kit/logtest"
)

const pack = archive.PackSize

func sourceOf(log *logtest.Log) *archivetest.Source {
	results := make([][]byte, len(log.Entries))
	for i := range results {
		results[i] = fmt.Appendf(nil, "result %d", i)
	}
	return archivetest.NewSource(log, results)
}

// sample is five packs and a bit, with a membership change in the second. Tests only read it.
var sample = sync.OnceValue(func() *archivetest.Source {
	log := logtest.New("archive")
	log.Fill(pack + 10)
	log.Readmit(1)
	log.Fill(4*pack + 90)
	return sourceOf(log)
})

func anchorAt(source *archivetest.Source, size uint64) archive.Anchor {
	return logtest.Must(source.Anchor(size))
}

var errDown = errors.New("the bucket is down")

// memory is a bucket whose objects a test can spoil, and whose nth Put can fail.
type memory struct {
	mu          sync.Mutex
	objects     map[string][]byte
	puts, gets  int
	failPut     int  // 0 for never
	storeAnyway bool // the failing Put takes effect, and only its answer is lost
}

func (m *memory) Put(_ context.Context, name string, data []byte) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.puts++; m.puts != m.failPut || m.storeAnyway {
		m.objects[name] = slices.Clone(data)
	}
	if m.puts == m.failPut {
		return errDown
	}
	return nil
}

func (m *memory) Create(ctx context.Context, name string, data []byte) error {
	m.mu.Lock()
	_, exists := m.objects[name]
	m.mu.Unlock()
	if exists {
		return bucket.ErrExists
	}
	return m.Put(ctx, name, data)
}

func (*memory) Remote() bool { return false }

func (m *memory) Holds(_ context.Context, name string, data []byte) (bool, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Equal(m.objects[name], data), nil
}

func (m *memory) Get(_ context.Context, name string, offset, length int64) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.gets++
	data, ok := m.objects[name]
	if !ok {
		return nil, bucket.ErrMissing
	}
	size := int64(len(data))
	return slices.Clone(data[min(offset, size):min(offset+length, size)]), nil
}

func (m *memory) List(context.Context, string) ([]string, error) { return nil, errors.ErrUnsupported }

func (m *memory) open() *archive.Archive { return logtest.Must(archive.New(m, sample().Genesis)) }

func (m *memory) clone() *memory { return &memory{objects: maps.Clone(m.objects)} }

// named returns the names of a pack's head or of its parts.
func (m *memory) named(n uint64, head bool) (names []string) {
	for _, name := range slices.Sorted(maps.Keys(m.objects)) {
		if strings.Contains(name, fmt.Sprintf("/%020d.", n*pack)) && strings.HasSuffix(name, ".head") == head {
			names = append(names, name)
		}
	}
	return names
}

func (m *memory) flip(name string, at int) {
	m.objects[name] = slices.Clone(m.objects[name])
	m.objects[name][at] ^= 1
}

func newMemory() *memory { return &memory{objects: map[string][]byte{}} }

func saved(t testing.TB, source *archivetest.Source) *memory {
	t.Helper()
	m := newMemory()
	save(t, m.open(), source, 0, source.Tree.Size())
	return m
}

func save(t testing.TB, a *archive.Archive, source archive.Source, from, to uint64) {
	t.Helper()
	if held, err := a.Save(t.Context(), source, from, to); err != nil || held != to/pack*pack {
		t.Fatalf("saving %d to %d holds %d: %v", from, to, held, err)
	}
}

// readBack reads until an error, and fails the test on any record that is not the source's.
func readBack(t testing.TB, a *archive.Archive, source *archivetest.Source, from, size uint64) (reached uint64, err error) {
	t.Helper()
	anchor := anchorAt(source, size)
	for from < size && err == nil {
		var records []archive.Record
		records, err = a.Records(t.Context(), anchor, from, 1500)
		for _, r := range records {
			if from >= size || r.Entry.Leaf() != source.Entries[from].Leaf() || r.Entry.Withheld != nil ||
				!slices.Equal(r.Result, source.Results[from]) {
				t.Fatalf("index %d was served as %+v", from, r)
			}
			from++
		}
	}
	return from, err
}

func sameObjects(a, b *memory) bool { return reflect.DeepEqual(a.objects, b.objects) }
