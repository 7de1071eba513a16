package runs

import (
	"encoding/binary"
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/references"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func randomRows(random *rand.Rand, count int) []references.Row {
	rows := make([]references.Row, count)
	for i := range rows {
		for at := 0; at < rowSize; at += 8 {
			binary.BigEndian.PutUint64(rows[i][at:], random.Uint64())
		}
	}
	return rows
}

type fixture struct {
	*Folder
	t       testing.TB
	catalog references.Catalog
	damage  atomic.Int64
}

func newFixture(t testing.TB, fsys disk.FS, dir string) *fixture {
	f := &fixture{Folder: NewFolder(fsys, dir), t: t, catalog: references.Catalog{First: 1}}
	f.Damaged = func(error) { f.damage.Add(1) }
	return f
}

func (f *fixture) add(rows []references.Row) (ID, []byte) {
	id, data := Encode(f.catalog.Next(), rows)
	f.catalog.Runs = append(f.catalog.Runs, references.Run{Number: id.Number, Rows: len(rows), Root: id.Root})
	testkit.Must(f.t, f.Save(id, data))
	testkit.Must(f.t, f.Index(f.t.Context(), &f.catalog))
	testkit.Must(f.t, f.Merge(f.t.Context(), &f.catalog))
	return id, data
}

func (f *fixture) search(rows ...references.Row) references.Search {
	var prefixes []references.Prefix
	for _, r := range rows {
		prefixes = append(prefixes, r.Prefix())
	}
	return f.Search(f.catalog.First, prefixes, time.Minute)
}

func TestASearchFindsTheNewestRowOfEachKey(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, disk.NewMem(), "/runs"), rand.New(rand.NewPCG(1, 1))
	var all []references.Row
	want := map[references.Key]references.Found{}
	for number := uint64(1); number <= 87; number++ {
		rows := randomRows(random, 1+random.IntN(1500))
		for i := range rows {
			switch {
			case number == 9: // One prefix fills many pages.
				copy(rows[i][:8], all[0][:])
			case len(all) > 0 && random.IntN(10) == 0:
				copy(rows[i][:16], all[random.IntN(len(all))][:])
			}
			if old := want[rows[i].Key()]; old.Run < number || slices.Compare(old.Row[:], rows[i][:]) < 0 {
				want[rows[i].Key()] = references.Found{Run: number, Row: rows[i]}
			}
			all = append(all, rows[i])
		}
		f.add(rows)
	}
	if n := len(*f.indexes.Load()); n != 6 {
		t.Errorf("64 + 16 + 4 + 3 runs have %d indexes", n)
	}
	restarted := newFixture(t, f.fs, f.dir)
	restarted.catalog = references.Catalog{First: 3, Runs: f.catalog.Runs[2:]}
	testkit.Must(t, restarted.Scan())
	testkit.Must(t, restarted.Index(t.Context(), &restarted.catalog))
	for _, f := range []*fixture{f, restarted} {
		s := f.search(append(randomRows(random, 20_000), all[:8000]...)...)
		for _, r := range all[:8000] {
			if got, found := s.Find(r.Key()); found != (want[r.Key()].Run >= s.First) || found && got != want[r.Key()] || !s.Lists(r.Prefix()) {
				t.Fatalf("found %v, want %v", got, want[r.Key()])
			}
		}
		if s.Next != 88 {
			t.Errorf("the search ends before run %d", s.Next)
		}
	}
}

// neverAbsent fails if a search that covers a run lists a row's prefix, and lacks the row.
func (f *fixture) neverAbsent(number uint64, rows []references.Row) {
	f.t.Helper()
	s := f.search(rows...)
	for _, r := range rows {
		if got, _ := s.Find(r.Key()); s.Next > number && s.Lists(r.Prefix()) && got.Row != r {
			f.t.Fatalf("the row %x was read as %x", r, got.Row)
		}
	}
}

func TestNoDamageToAFileIsReadAsAbsence(t *testing.T) {
	t.Parallel()
	rows := randomRows(rand.New(rand.NewPCG(2, 2)), pageRows+3)
	_, sound := Encode(1, rows)
	for at := 0; at < len(sound); at += 1 + 22*min(1, max(0, len(rows)*rowSize-at)) {
		f := newFixture(t, disk.NewMem(), "/runs")
		id, data := f.add(rows)
		if data[at] ^= 1 << (at % 8); at%5 == 0 {
			data = data[:at]
		}
		if f.Save(id, data) == nil {
			t.Fatalf("a copy that is damaged at byte %d was taken", at)
		}
		testkit.Must(t, disk.WriteFile(f.fs, f.path(id), data))
		if at%2 == 0 { // The voter restarts.
			f.dropIndexes(func(*index) bool { return true })
			_ = f.Index(t.Context(), &f.catalog)
		}
		f.neverAbsent(1, rows)
		if _, err := f.Read(t.Context(), id, math.MaxInt32); !IsDamage(err) || f.Has(id) || f.damage.Load() == 0 {
			t.Fatalf("damage at byte %d was not found: %v", at, err)
		}
	}
}

func TestNoFlippedBitInMemoryIsReadAsAbsence(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 3))
	rows := randomRows(random, 3*pageRows)
	for round := range 200 {
		f := newFixture(t, disk.NewMem(), "/runs")
		f.add(rows)
		switch x, bit := (*f.indexes.Load())[0], random.IntN(32); round % 5 {
		case 0:
			x.cells[random.IntN(len(x.cells))] ^= 1 << (bit % 8)
		case 1:
			x.buckets[random.IntN(len(x.buckets))].start ^= 1 << bit
		case 2:
			x.buckets[random.IntN(len(x.buckets))].sum ^= 1 << bit
		case 3:
			x.files[0].firsts[random.IntN(3)] ^= 1 << bit
		case 4:
			x.files[0].sums[random.IntN(3)][bit/8] ^= 1 << (bit % 8)
		}
		f.neverAbsent(1, rows)
	}
}

func TestASearchStopsAtAGap(t *testing.T) {
	t.Parallel()
	f, random := newFixture(t, disk.NewMem(), "/runs"), rand.New(rand.NewPCG(4, 4))
	for range 9 {
		f.add(randomRows(random, 10))
	}
	f.catalog.Runs[2].Root[0]++ // as in a successor that has not inherited that run
	testkit.Must(t, f.Prune(&f.catalog))
	testkit.Must(t, f.Index(t.Context(), &f.catalog))
	if s := f.search(randomRows(random, 1)...); s.Next != 3 {
		t.Errorf("with run 3 missing, a search ends before run %d", s.Next)
	}
	f.catalog = references.Catalog{First: 4, Runs: f.catalog.Runs[3:]}
	testkit.Must(t, f.Prune(&f.catalog))
	if files, _ := f.fs.List(f.dir); len(files) != 6 || f.search().Next != 10 {
		t.Errorf("once it is forgotten there are %d files, and a search ends before run %d", len(files), f.search().Next)
	}
}

func TestAFalseSearchIsRefuted(t *testing.T) {
	t.Parallel()
	f, rows := newFixture(t, disk.NewMem(), "/runs"), randomRows(rand.New(rand.NewPCG(5, 5)), 3)
	older := rows[0]
	older[31]++
	f.add([]references.Row{older})
	f.add(rows[:2])
	for name, spoil := range map[string]func(*references.Search){
		"leaves a row out":   func(s *references.Search) { s.Found = nil },
		"changes a row":      func(s *references.Search) { s.Found[0].Row[20]++ },
		"gives an older row": func(s *references.Search) { s.Found[0] = references.Found{Run: 1, Row: older} },
		"makes a row up": func(s *references.Search) {
			*s = f.search(rows[2])
			s.Found = []references.Found{{Run: 2, Row: rows[2]}}
		},
	} {
		s := f.search(rows[0])
		if whole, err := f.Verify(&s, time.Minute); !whole || err != nil {
			t.Fatalf("a true search: %v, %v", whole, err)
		}
		spoil(&s)
		if _, err := f.Verify(&s, time.Minute); err == nil {
			t.Errorf("a search that %s has passed", name)
		}
	}
}

type hangingFS struct {
	disk.FS
	resume chan struct{}
}

func (h hangingFS) OpenFile(name string, flag int) (disk.File, error) {
	<-h.resume
	return h.FS.OpenFile(name, flag)
}

func TestADiskThatHangsCostsOnlyThePrefixesThatNeedIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, rows := newFixture(t, disk.NewMem(), "/runs"), randomRows(rand.New(rand.NewPCG(6, 6)), 2)
		f.add(rows[:1])
		hanging := hangingFS{f.fs, make(chan struct{})}
		f.fs = hanging
		defer close(hanging.resume)
		for range 2 * cap(f.readers) {
			if s := f.search(rows...); s.Lists(rows[0].Prefix()) || !s.Lists(rows[1].Prefix()) {
				t.Fatalf("the search lists %x", s.Prefixes)
			}
		}
	})
}

var benchRuns = flag.Int("runs", 5, "how many runs of 2,097,152 references BenchmarkSearch stores")

// BenchmarkSearch looks for eight new references, which is a batch at 40,000 commands a second.
func BenchmarkSearch(b *testing.B) {
	const runRows = 1 << 21
	f, random := newFixture(b, disk.OS{}, b.TempDir()), rand.New(rand.NewPCG(7, 7))
	rows, began := float64(*benchRuns*runRows), time.Now()
	for range *benchRuns {
		f.add(randomRows(random, runRows))
	}
	stored := time.Since(began)
	f.dropIndexes(func(*index) bool { return true })
	testkit.Must(b, f.Index(b.Context(), &f.catalog))
	started := time.Since(began) - stored
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	var took []time.Duration
	for prefixes := make([]references.Prefix, 8); b.Loop(); {
		for i := range prefixes {
			prefixes[i] = references.Prefix(random.Uint64())
		}
		began := time.Now()
		f.Search(1, prefixes, time.Second)
		took = append(took, time.Since(began))
	}
	slices.Sort(took)
	b.ReportMetric(float64(took[len(took)*99/100]), "p99-ns")
	b.ReportMetric(float64(stored)/rows, "store-ns/row")
	b.ReportMetric(started.Seconds(), "start-s")
	b.ReportMetric(float64(memory.HeapAlloc)/rows, "B/row")
}

func TestAFileThatIsBeingCopiedInIsLeftAlone(t *testing.T) {
	t.Parallel()
	rows := randomRows(rand.New(rand.NewPCG(4, 4)), 1000)
	id, data := Encode(1, rows)
	f := newFixture(t, disk.OS{}, t.TempDir())
	f.catalog.Runs = []references.Run{{Number: 1, Rows: len(rows), Root: id.Root}}
	look := func() {
		testkit.Must(t, f.Scan())
		testkit.Must(t, f.Index(t.Context(), &f.catalog))
	}
	look()
	copied, err := os.Create(f.path(id))
	testkit.Must(t, err)
	for piece := range slices.Chunk(data, pageSize) {
		look()
		_, err := copied.Write(piece)
		testkit.Must(t, err)
	}
	testkit.Must(t, copied.Close())
	if look(); len(f.search(rows...).Found) != len(rows) || f.damage.Load() != 0 {
		t.Errorf("the copy is not searched, or was called damaged %d times", f.damage.Load())
	}
}

func TestAFileThatWasCopiedInCountsOnlyOnceItIsDurable(t *testing.T) {
	t.Parallel()
	fsys := disk.NewMem()
	f := newFixture(t, fsys, "/runs")
	testkit.Must(t, fsys.MkdirAll(f.dir))
	for number := range uint64(2) { // The first is there at the start.
		id, data := Encode(number+1, randomRows(rand.New(rand.NewPCG(8, number)), 1000))
		logtest.Must(logtest.Must(disk.Create(fsys, f.path(id))).WriteAt(data, 0))
		testkit.Must(t, f.Scan())
		if _, err := NewFolder(fsys.Crash(nil), f.dir).Read(t.Context(), id, math.MaxInt32); !f.Has(id) || err != nil {
			t.Errorf("run %d counts: %v; after a power cut: %v", id.Number, f.Has(id), err)
		}
	}
}

func TestARunIsCheckedPastTheCacheThoughNobodyHasSyncedIt(t *testing.T) {
	t.Parallel()
	fsys := disk.NewMem()
	f := NewFolder(fsys, "/runs")
	id, data := Encode(1, randomRows(rand.New(rand.NewPCG(9, 9)), 1000))
	testkit.Must(t, f.Save(id, data))
	testkit.Must(t, disk.Overwrite(fsys, f.path(id), make([]byte, pageSize)))
	logtest.Must(logtest.Must(fsys.OpenFile(f.path(id), os.O_RDWR)).WriteAt(data, 0))
	logtest.Must(f.Read(t.Context(), id, math.MaxInt32))
	if _, err := NewFolder(fsys.Crash(nil), f.dir).Read(t.Context(), id, math.MaxInt32); err != nil {
		t.Errorf("the run passed its check, and the disk has other bytes: %v", err)
	}
}

// unreadableFS fails every open, as a device does that has gone away for a moment.
type unreadableFS struct{ disk.FS }

func (unreadableFS) OpenFile(string, int) (disk.File, error) { return nil, syscall.EIO }

func TestAReadErrorDeletesNoRun(t *testing.T) {
	t.Parallel()
	fsys := disk.NewMem()
	f, random := newFixture(t, fsys, "/runs"), rand.New(rand.NewPCG(10, 10))
	mended, _ := f.add(randomRows(random, 10))
	forgotten, _ := f.add(randomRows(random, 10))
	f.fs = unreadableFS{fsys}
	for _, id := range []ID{mended, forgotten} {
		if _, err := f.Read(t.Context(), id, math.MaxInt32); err == nil || f.Has(id) {
			t.Fatalf("an unreadable run still counts: %v", err)
		}
	}
	f = newFixture(t, fsys, "/runs")
	testkit.Must(t, f.Scan())
	testkit.Must(t, f.Save(mended, logtest.Must(f.ReadAside(mended))))
	if files, _ := fsys.List(f.dir); len(files) != 2 {
		t.Errorf("with one run mended, the folder has %v", files)
	}
	testkit.Must(t, f.Prune(&references.Catalog{First: 3}))
	if files, _ := fsys.List(f.dir); len(files) != 0 {
		t.Errorf("with both runs forgotten, the folder has %v", files)
	}
}
