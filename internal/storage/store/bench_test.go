package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// source appends blocks of 1 KB entries, without the hashing and signing that the store never does.
type source struct {
	run      verify.Run
	results  [][]byte
	frontier *verify.Frontier // if set, blocks get their true root, which a replay checks
}

func newSource(entries int) source {
	list, results := make([]verify.Entry, entries), make([][]byte, entries)
	for i := range list {
		list[i], results[i] = logtest.Entry(i), make([]byte, 24)
		list[i].Attachment = make([]byte, 980)
		_, _ = rand.Read(list[i].Attachment)
	}
	return source{run: logtest.Must(verify.NewRun(list...)), results: results}
}

func (src source) append(s *Store, entries int, at []Position) error {
	b := blockRecord{first: s.Size(), ending: Ending{Order: make([]byte, 200)}, results: src.results[:entries]}
	b.ending.Certificate.Size = b.first + uint64(entries)
	runs := []verify.Run{src.run.Slice(0, entries)}
	if src.frontier != nil {
		runs[0] = src.frontier.PushRun(runs[0])
		b.ending.Certificate.Cluster, b.ending.Certificate.Root = s.cluster, src.frontier.Root()
	}
	return s.appendBlock(b, runs, at, func(Early) [][]byte { return b.results })
}

func benchOptions(b *testing.B) Options {
	return Options{Dir: b.TempDir(), Genesis: logtest.New("bench").Genesis}
}

// BenchmarkAppend is a learner catching up.
func BenchmarkAppend(b *testing.B) {
	s, src := open(b, benchOptions(b)), newSource(4000)
	var appending time.Duration
	for range b.N {
		testkit.Must(b, s.Ready())
		began := time.Now()
		testkit.Must(b, src.append(s, 4000, nil))
		appending += time.Since(began)
	}
	testkit.Must(b, s.Sync())
	b.ReportMetric(float64(appending)/float64(s.Size()), "caller-ns/entry")
	b.ReportMetric(float64(s.Size())/b.Elapsed().Seconds(), "entries/s")
}

// BenchmarkSharedDisk times the syncs of three voters that share a disk with eight learners,
// all at 40,000 entries/s. One iteration is a millisecond of that.
func BenchmarkSharedDisk(b *testing.B) {
	const perMillisecond = 40
	src := newSource(100 * perMillisecond)
	var group sync.WaitGroup
	waits := make([][]time.Duration, 3)
	start := time.Now()
	for node := range len(waits) + 8 {
		s := open(b, benchOptions(b))
		group.Go(func() {
			for done := 0; done < b.N; {
				time.Sleep(time.Until(start.Add(time.Duration(done+1) * time.Millisecond)))
				due := min(int(time.Since(start)/time.Millisecond)-done, 100)
				var at []Position
				if done += due; node < len(waits) {
					began := time.Now()
					at = []Position{s.Stage(src.run.Slice(0, due*perMillisecond).Bytes())}
					testkit.Must(b, s.Sync())
					waits[node] = append(waits[node], slices.Repeat([]time.Duration{time.Since(began)}, due)...)
					s.Release(at[0])
				}
				testkit.Must(b, src.append(s, due*perMillisecond, at))
			}
		})
	}
	group.Wait()
	all := slices.Concat(waits...)
	slices.Sort(all)
	for name, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "p999-ms": 0.999} {
		b.ReportMetric(all[int(share*float64(len(all)))].Seconds()*1000, name)
	}
}

// BenchmarkVoter times one voter's journal on the disk that holds $TMPDIR. One iteration is a cut.
func BenchmarkVoter(b *testing.B) {
	for _, perCut := range []int{40, 600} {
		b.Run(fmt.Sprint(perCut*1000, "/s"), func(b *testing.B) {
			o := benchOptions(b)
			o.Voter = true
			s, payload := open(b, o), newSource(perCut).run.Bytes()
			sum, start := checksum(payload), time.Now()
			var stages, syncs []time.Duration
			for cut := 1; b.Loop(); cut++ {
				time.Sleep(time.Until(start.Add(time.Duration(cut) * time.Millisecond)))
				began := time.Now()
				s.Release(s.StageBorrowing(nil, payload, sum))
				staged := time.Now()
				logtest.Must(s.SyncRecords())
				stages, syncs = append(stages, staged.Sub(began)), append(syncs, time.Since(staged))
			}
			// The first segments are never prepared.
			stages, syncs = slices.Sorted(slices.Values(stages[b.N/2:])), slices.Sorted(slices.Values(syncs[b.N/2:]))
			b.ReportMetric(float64(stages[len(stages)/2])/float64(perCut), "stage-ns/entry")
			b.ReportMetric(float64(syncs[len(syncs)/2])/float64(perCut), "sync-ns/entry")
			b.ReportMetric(syncs[len(syncs)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(syncs[len(syncs)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// filled returns a closed folder that holds a number of entries.
func filled(b *testing.B, entries int) Options {
	o, src := benchOptions(b), newSource(1000)
	s := open(b, o)
	for range entries / 1000 {
		testkit.Must(b, src.append(s, 1000, nil))
	}
	testkit.Must(b, s.Close())
	return o
}

func heapInUse() float64 {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkLogLength shows what depends on the length of the log. It writes 11 GB.
func BenchmarkLogLength(b *testing.B) {
	for _, length := range []struct {
		name    string
		entries int
	}{{"1M", 1_000_000}, {"10M", 10_000_000}} {
		o := filled(b, length.entries)
		b.Run(length.name+"/open", func(b *testing.B) {
			for b.Loop() {
				testkit.Must(b, logtest.Must(Open(o)).Close())
			}
		})
		b.Run(length.name+"/replay", func(b *testing.B) { benchReplay(b, o) })
		before := heapInUse()
		s := open(b, o)
		read := func(name string, one func(index uint64) error) {
			b.Run(length.name+"/"+name, func(b *testing.B) {
				for index := uint64(0); b.Loop(); index += 1_000_003 * tileWidth / 7 {
					testkit.Must(b, one(index%s.Size()))
				}
				b.ReportMetric((heapInUse()-before)/(1<<20), "heap-MiB")
			})
		}
		read("entry", func(index uint64) error { _, err := s.Record(index); return err })
		read("proof", func(index uint64) error { _, err := s.ProveInclusion(EntryTree, index, s.Size()); return err })
		read("feed-1MiB", func(index uint64) error { _, err := s.Read(index, 1<<20); return err })
		testkit.Must(b, s.Close())
	}
}

// benchReplay times what Open does after a crash just before a checkpoint was due.
func benchReplay(b *testing.B, o Options) {
	o.Manual = true
	s, src := open(b, o), newSource(1000)
	for src.frontier = new(logtest.Must(s.Anchor(s.Size())).Entries); s.log.progress().end-s.saved.label.synced < checkpointBytes; {
		testkit.Must(b, errors.Join(src.append(s, 1000, nil), s.Sync()))
	}
	o.ReadOnly = true
	for b.Loop() {
		replayed := logtest.Must(Open(o))
		if testkit.Must(b, replayed.Close()); replayed.Size() != s.Size() {
			b.Fatalf("replayed to %d of %d", replayed.Size(), s.Size())
		}
	}
}

// BenchmarkReceipt builds the proof of a recent entry.
func BenchmarkReceipt(b *testing.B) {
	s := open(b, filled(b, 300_000))
	testkit.Must(b, newSource(1000).append(s, 1000, nil))
	for i := uint64(0); b.Loop(); i++ {
		if _, err := s.ProveInclusion(EntryTree, s.Size()-1-i%1000, s.Size()); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkHistory reads every hundredth entry backwards, as a page of an account's history does.
func BenchmarkHistory(b *testing.B) {
	s := open(b, filled(b, 100_000))
	for i := uint64(0); b.Loop(); i++ {
		if _, err := s.Record(s.Size() - 1 - i*100%s.Size()); err != nil {
			b.Fatal(err)
		}
	}
}
