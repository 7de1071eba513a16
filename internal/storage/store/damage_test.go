package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// stopped returns a folder that holds the whole history under a checkpoint, and the closed store that wrote it.
func (h *history) stopped(t testing.TB) (*disk.Mem, *Store) {
	t.Helper()
	fsys := disk.NewMem()
	s := open(t, h.options(fsys))
	h.fill(t, s)
	s.Release(^Position(0))
	testkit.Must(t, s.Close())
	return fsys, s
}

func slotOf(t testing.TB, s *Store, index uint64) slot {
	t.Helper()
	return logtest.Must(s.tile(s.view.Load(), 0, index/tileWidth)).slots[index%tileWidth]
}

func tileOf(t testing.TB, s *Store, level int, n uint64) extent {
	t.Helper()
	return logtest.Must(s.child(s.view.Load(), level, n)).bytes
}

func TestEveryFlipInSyncedRecordsIsDamage(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(6, 2), disk.NewMem()
	s := open(t, h.options(fsys))
	h.fill(t, s)
	s.Stage([]byte("the last record"))
	testkit.Must(t, s.Sync())
	end := s.log.progress().end
	for at := range end {
		for _, harm := range []func([]byte) []byte{
			func(data []byte) []byte { data[at] ^= 1 << (at % 8); return data },
			func(data []byte) []byte { return data[:at] },
		} {
			left := fsys.Clone()
			edit(t, left, s.log.name(0), harm)
			o := h.options(left)
			damaged := open(t, o)
			if !damaged.Damaged() || len(journalOf(t, damaged)) > 0 || !hasAlarm(o, "disk_lost_data") {
				t.Fatalf("harm at byte %d of %d passed for a torn tail", at, end)
			}
			h.check(t, damaged, 0)
		}
	}
}

func TestDamageIsReportedUntilItIsHeard(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(300, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	testkit.Must(t, s.head.settle())
	flip(t, s.log, slotOf(t, s, 200).bytes.at)

	left, random := fsys.Crash(nil), rand.New(rand.NewPCG(3, 4))
	left.SetHook(func(op disk.Op, name string) error {
		if !open(t, h.options(left.Crash(random))).Damaged() {
			t.Fatalf("a crash before %s of %s hides the damage", op, name)
		}
		return nil
	})
	s = open(t, h.options(left))
	testkit.Must(t, s.Close())
	left.SetHook(nil)
	if s = open(t, h.options(left)); !s.Damaged() || s.Size() > 200 {
		t.Fatalf("a clean restart hides the damage, at size %d", s.Size())
	}
	s.Stage([]byte("I lost data"))
	testkit.Must(t, s.Sync())
	if s.Damaged() || open(t, h.options(left.Crash(nil))).Damaged() {
		t.Fatal("the damage is still reported")
	}
}

func TestDamagedJournalBeforeTheCheckpoint(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(300, 20), disk.NewMem()
	s := open(t, h.options(fsys))
	h.fill(t, s)
	vote := s.Stage([]byte("vote"))
	testkit.Must(t, s.Close())
	flip(t, s.log, vote)
	if s = open(t, h.options(fsys)); !s.Damaged() || s.Size() != h.Tree.Size() || len(journalOf(t, s)) > 0 {
		t.Fatalf("damaged: %v, with %d entries", s.Damaged(), s.Size())
	}
}

func TestDamagedEntryIsNeverServedAndIsRepaired(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	fsys, s := h.stopped(t)
	flip(t, s.log, slotOf(t, s, 300).bytes.end()-1)
	forged := slices.Clone(h.Entries)
	forged[300].Attachment = []byte("memo 666")
	thin := slices.Clone(h.Entries)
	thin[300] = thin[300].Thin()

	var peer []verify.Entry
	o := h.options(fsys)
	o.Fetch = func(_ context.Context, from, to uint64) ([]verify.Entry, error) {
		if peer == nil {
			return nil, errors.New("no peer")
		}
		return peer[from:to], nil
	}
	s = open(t, o)
	for _, peer = range [][]verify.Entry{nil, forged, thin} {
		_, err := s.Record(300)
		testkit.WantError(t, err, ErrDamaged)
		span, err := s.Read(290, 1<<20)
		testkit.WantError(t, err, ErrDamaged)
		if run, err := verify.ParseRun(span.Entries); err != nil || run.Len() != 10 || run.Leaf(9) != h.Entries[299].Leaf() {
			t.Fatalf("a peer does not get just the entries before the damage: %v", err)
		}
	}
	if _, err := s.Record(301); err != nil || s.Status().Repaired != 0 {
		t.Fatalf("the next entry: %v; %+v", err, s.Status())
	}
	peer = h.Entries
	h.check(t, s, 0)
	h.checkFeed(t, open(t, h.options(fsys.Crash(nil))), 1)
}

func TestThinEntriesAreRepairedFromFullOnes(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(600, 30), disk.NewMem()
	o := h.options(fsys)
	o.Fetch, o.Thin = h.fetch, true
	s, trust := open(t, o), verify.NewTrust(logtest.Must(verify.NewHistory(h.Genesis)))
	for _, b := range h.Blocks {
		b.Runs = []verify.Run{logtest.Must(verify.ParseRun(b.Runs[0].AppendThin(nil)))}
		next, v, err := trust.Extend(b)
		testkit.Must(t, errors.Join(err, s.Append(v, nil, nil)))
		trust = next
	}
	testkit.Must(t, s.Close())
	flip(t, s.log, slotOf(t, s, 30).bytes.at+3)
	flip(t, s.tiles, tileOf(t, s, 0, 0).at)
	if r, err := open(t, o).Record(30); err != nil || r.Entry.Withheld == nil || r.Entry.Leaf() != h.Entries[30].Leaf() {
		t.Fatalf("got %+v: %v", r, err)
	}
}

func TestDamagedTilesAreRebuiltWithNoPeer(t *testing.T) {
	t.Parallel()
	h := newHistory(66_000, 900)
	fsys, s := h.stopped(t)
	want := logtest.Must(disk.ReadFile(fsys, s.tiles.name(0)))
	flip(t, s.tiles, tileOf(t, s, 0, 0).at+100)
	flip(t, s.tiles, tileOf(t, s, 1, 0).at+100)
	s = open(t, h.options(fsys))
	h.check(t, s, 0)
	if got := logtest.Must(disk.ReadFile(fsys, s.tiles.name(0))); s.Status().Repaired != 2 || !slices.Equal(got, want) || s.Damaged() {
		t.Fatalf("%+v", s.Status())
	}

	// Nothing reads the second copy of a high tile but the scrub.
	flip(t, s.tiles, tileOf(t, s, 1, 0).end()+100)
	for p := s.repairs.newPass(); s.repairs.scrub(&p) > 0; {
	}
	if status := s.Status(); status.Repaired != 3 || status.Scrubbed != s.Size() {
		t.Fatalf("%+v", status)
	}
}

func TestDamagedCertificateIsSkipped(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	fsys, s := h.stopped(t)
	for index := range s.Size() - 1 {
		if at := slotOf(t, s, index).ends; at != 0 && (index%3 == 0 || h.Entries[index].Kind == verify.KindMembership) {
			flip(t, s.log, at+40)
		}
	}
	h.checkFeed(t, open(t, h.options(fsys)), 1)
}

func TestDamageToATileAndItsBlockRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	fsys, s := h.stopped(t)
	flip(t, s.log, logtest.Must(s.child(s.view.Load(), 0, 1)).block)
	flip(t, s.tiles, tileOf(t, s, 0, 1).at)
	o := h.options(fsys)
	o.Fetch = h.fetch
	s = open(t, o)
	if _, err := s.Result(300); !errors.Is(err, ErrDamaged) || !hasAlarm(o, "index_damaged") {
		t.Fatalf("got %v, and alarms %v", err, o.Alarms.List())
	}
	// What the alarm says to do.
	testkit.Must(t, errors.Join(s.Close(), disk.RemoveAll(fsys, s.tiles.dir)))
	s = open(t, o)
	h.fill(t, s)
	h.check(t, s, 0)
}

// Whatever happens to one file, the store opens, gives no wrong answer, and becomes whole again.
func TestAnyOneFileIsHarmed(t *testing.T) {
	t.Parallel()
	h := newHistory(900, 30)
	fsys, _ := h.stopped(t)
	names, _ := files(t, fsys, testDir)
	random := rand.New(rand.NewPCG(5, 6))
	harms := map[string]func([]byte) []byte{
		"removed": nil,
		"emptied": func([]byte) []byte { return nil },
		"halved":  func(data []byte) []byte { return data[:len(data)/2] },
		"zeroed":  func(data []byte) []byte { return make([]byte, len(data)) },
		"flipped": func(data []byte) []byte { data[random.IntN(len(data))] ^= 16; return data },
	}
	for _, name := range names {
		for _, how := range []string{"removed", "emptied", "halved", "zeroed", "flipped"} {
			t.Run(fmt.Sprint(filepath.Base(filepath.Dir(name)), " ", filepath.Base(name), " ", how), func(t *testing.T) {
				left := fsys.Clone()
				if how == "removed" {
					testkit.Must(t, left.Remove(name))
				} else {
					edit(t, left, name, harms[how])
				}
				o := h.options(left)
				o.Fetch = h.fetch
				s := open(t, o)
				if s.Size() != h.Tree.Size() || filepath.Base(name) == headName && how == "removed" && !s.Damaged() {
					t.Fatalf("%d entries; damaged: %v", s.Size(), s.Damaged())
				}
				h.check(t, s, 0)
				testkit.Must(t, s.Close())
				s = open(t, h.options(left))
				h.check(t, s, 0)
				h.checkFeed(t, s, 1)
			})
		}
	}
}

func TestBothCheckpointsLost(t *testing.T) {
	t.Parallel()
	h := newHistory(900, 30)
	fsys, s := h.stopped(t)
	for _, name := range checkpointNames {
		edit(t, fsys, s.path(name), func(data []byte) []byte { data[50] ^= 1; return data })
	}
	if s = open(t, h.options(fsys)); s.Damaged() || s.Size() != h.Tree.Size() {
		t.Fatalf("%d entries; damaged: %v", s.Size(), s.Damaged())
	}
	h.check(t, s, 0)
}

func TestDamagedOldIDsAreAskedForAgain(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(900, 30), disk.NewMem()
	s := open(t, h.options(fsys))
	testkit.Must(t, s.Install(h.anchor(500), h.Handovers))
	ids := []Known{{h.Entries[499].ID, 499, h.Entries[499].Leaf()}}
	testkit.Must(t, errors.Join(s.AddIDs(ids, true), s.Close()))
	flip(t, s.log, s.view.Load().imported[0].at+5)
	if s = open(t, h.options(fsys)); !s.LacksIDs() {
		t.Fatal("damaged ids count as held")
	}
	testkit.Must(t, errors.Join(s.AddIDs(ids, true), s.Sync()))
	s = open(t, h.options(fsys.Crash(nil)))
	if index, found, err := s.Lookup(ids[0].ID); s.LacksIDs() || !found || index != 499 {
		t.Fatalf("the id is at %d, %v: %v", index, found, err)
	}
}

func TestScrubFindsAndRepairsDamageThatNobodyReads(t *testing.T) {
	t.Parallel()
	h := newHistory(1000, 30)
	fsys, s := h.stopped(t)
	for _, index := range []uint64{0, 600, s.Size() - 1} {
		flip(t, s.log, slotOf(t, s, index).bytes.at+20)
	}
	synctest.Test(t, func(t *testing.T) {
		var reachable atomic.Bool
		o := h.options(fsys)
		o.Manual = false
		o.Fetch = func(ctx context.Context, from, to uint64) ([]verify.Entry, error) {
			if !reachable.Load() {
				return nil, errors.New("no peer")
			}
			return h.fetch(ctx, from, to)
		}
		s := open(t, o)
		if time.Sleep(time.Minute); !hasAlarm(o, "disk_damaged") {
			t.Fatalf("no alarm; %+v", s.Status())
		}
		reachable.Store(true)
		if time.Sleep(time.Minute); hasAlarm(o, "disk_damaged") || s.Status().Repaired != 3 {
			t.Fatalf("%v; %+v", o.Alarms.List(), s.Status())
		}
		h.checkFeed(t, open(t, h.options(fsys.Crash(nil))), 1)
	})
}

func TestABitThatFlipsInMemoryAfterHashingIsNeverServed(t *testing.T) {
	for name, journalled := range map[string]bool{"before the write": false, "after the journal's write": true} {
		t.Run(name, func(t *testing.T) {
			l := logtest.New("flip")
			b := l.Fill(10)
			_, verified, err := verify.NewTrust(l.History()).Extend(b)
			testkit.Must(t, err)
			good, run := l.Entries[9].Append(nil), verified.Block().Runs[0].Bytes()
			o := (&history{Log: l}).options(disk.NewMem())
			o.Fetch = func(context.Context, uint64, uint64) ([]verify.Entry, error) {
				return []verify.Entry{logtest.Must(verify.ParseEntry(good))}, nil
			}
			s, at := open(t, o), []Position{0}
			if journalled {
				at[0] = s.Stage(run)
			}
			run[len(run)-1] ^= 1
			testkit.Must(t, errors.Join(s.Append(verified, at, nil), s.Close()))

			s = open(t, o)
			if r, err := s.Record(9); err != nil || !slices.Equal(r.Entry.Append(nil), good) {
				t.Fatalf("got %+v: %v", r, err)
			}
			if span, err := s.Read(9, 1); err != nil || !slices.Equal(span.Entries, good) {
				t.Fatalf("a peer gets %q: %v", span.Entries, err)
			}
		})
	}
}

func TestAnEntryThatChangesInTheWriteBufferIsRepairedThere(t *testing.T) {
	t.Parallel()
	for name, written := range map[string]bool{"before the write": false, "after the write": true} {
		t.Run(name, func(t *testing.T) {
			h, fsys := newHistory(20, 5), disk.NewMem()
			o := h.options(fsys)
			o.Fetch = h.fetch
			s := open(t, o)
			h.fill(t, s)
			if written {
				testkit.Must(t, s.Sync())
			}
			s.log.chunkAt(slotOf(t, s, 19).bytes.end() - 1)[0] ^= 1
			h.check(t, s, 0)
			testkit.Must(t, s.Close())
			h.check(t, open(t, h.options(fsys)), 0)
		})
	}
}

func TestAfterACleanStopEveryCopyOfTheLabelIsCurrent(t *testing.T) {
	t.Parallel()
	fsys, s := newHistory(20, 5).stopped(t)
	data := logtest.Must(disk.ReadFile(fsys, filepath.Join(testDir, headName)))
	for sector := range slices.Chunk(data, disk.SectorSize) {
		if l, _, err := parseHead(sector); err != nil || l.synced != s.log.progress().end {
			t.Errorf("a copy says that the log was synced to %d of %d: %v", l.synced, s.log.progress().end, err)
		}
	}
}

func TestDamageToTheLastSyncedRecordsBeforeAPowerCutIsNoticed(t *testing.T) {
	t.Parallel()
	h, fsys := newHistory(100, 10), disk.NewMem()
	o := h.options(fsys)
	o.Boot[0], o.SegmentSize = 1, 1<<20
	s := open(t, o)
	h.fill(t, s)
	testkit.Must(t, s.Sync())
	last := s.Stage([]byte("a vote that was synced"))
	testkit.Must(t, s.Sync())
	cut := fsys.Crash(nil)
	edit(t, cut, s.log.name(0), func(data []byte) []byte { data[last] ^= 1; return data })
	o = h.options(cut)
	o.Boot[0] = 2
	if !open(t, o).Damaged() {
		t.Fatal("a synced record was cut off as a torn tail")
	}
}
