package retention

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"tally/internal/recovery/mark/marktest"
	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/internal/storage/archive"
	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestAnArchivesCacheIsNoCopy(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	dir, rot := disktest.Rotting(t)
	s := h.keeping(t, "a", &flaky{Bucket: logtest.Must(bucket.Open(dir))})
	s.SetAgreed(s.Size())
	testkit.Must(t, retainAll(s))
	rot([]byte("memo 5000"))
	if verdict, why := ask(t, s, 4*pack, false); verdict != Keep || !strings.Contains(why, "index 4096") {
		t.Errorf("the verdict is %d: %s", verdict, why)
	}
	rot([]byte("memo 9000"))
	s.SetFloor(s.Size())
	if testkit.Must(t, retainAll(s)); s.First() != 4*pack {
		t.Fatalf("%+v", s.Status())
	}
	for _, name := range logtest.Must(filepath.Glob(dir + "/*/packs/*/*")) {
		logtest.Must(disk.ReadFile(disk.Uncached{FS: disk.OS{}}, name))
	}
	h.check(t, s, 0)
}

func TestAVotersCacheIsNoCopy(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	dir, rot := disktest.Rotting(t)
	o := h.options(disk.OS{})
	o.Dir, o.SegmentSize = filepath.Join(dir, "data"), 1<<20
	s := open(t, o)
	h.fill(t, s)
	lacks := func() []archive.Gap {
		var all Read
		for all.Next < s.Size() {
			read := logtest.Must(s.Holder().Read(t.Context(), Reading{From: all.Next, To: s.Size()}))
			all.Next, all.Lacks = read.Next, append(all.Lacks, read.Lacks...)
		}
		return all.Lacks
	}
	if gaps := lacks(); len(gaps) > 0 { // That also takes the log to the medium.
		t.Fatalf("a sound log lacks %v", gaps)
	}
	for i, index := range []uint64{5000, s.Size() - 1} {
		rot(h.Entries[index].Attachment)
		if gaps := lacks(); len(gaps) != i+1 || index < gaps[i].First || index >= gaps[i].End {
			t.Fatalf("with entry %d rotten, it lacks %v", index, gaps)
		}
	}
}

func TestALostAttachmentIsKeptUnlessTheArchiveHasIt(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("lost")}
	h.Fill(10)
	h.Log = h.Successor()
	h.Genesis.Base.Lost = verify.Lost{{First: 7, Last: 7}}
	for h.Tail.Cluster = h.Genesis.ID(); len(h.Entries) < 5*pack+300; {
		h.Fill(333)
	}
	h.catchUp()
	for _, setAside := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			s := open(t, h.retaining(disk.NewMem(), objects))
			if setAside {
				h.jump(t, s, 30, 4*pack+7)
			}
			h.fill(t, s)
			follow(s, 5*pack, false)
			s.reportArchive(retainAWhile(s), 0)
			if alarms := s.options.Alarms.List(); s.First() > 0 && !setAside || len(alarms) != 1 || !strings.Contains(alarms[0].Detail, "attachment of entry 7") {
				t.Fatalf("set aside %v: %+v; %v", setAside, s.Status(), alarms)
			}
			if verdict, why := ask(t, s, 0, false); verdict != Keep || !strings.Contains(why, "attachment of entry 7") {
				t.Fatalf("set aside %v: the verdict is %d: %s", setAside, verdict, why)
			}
			head := objects.objects("packs/*/*00000.head")[0]
			testkit.Must(t, os.WriteFile(strings.TrimSuffix(head, "head")+"00", h.Entries[7].Append(nil), 0o600))
			wantVerdict(t, s, 0, Delete, "")
		})
	}
}

func TestAPassThroughALogThatWasSetAsideStartsAgainAfterAnOutage(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		s := open(t, h.retaining(disk.NewMem(), objects))
		h.jump(t, s, 30, 4*pack+7)
		h.fill(t, s)
		follow(s, 5*pack, false)
		logtest.Must(s.retain()) // It has read the first pack.
		origin, part := objects.objects("")[0], objects.objects("packs/*/*00000.[0-9a-f]*")[0]
		testkit.Must(t, errors.Join(os.Truncate(part, 1), os.Rename(origin, origin+".away")))
		testkit.WantError(t, retainAWhile(s), archive.ErrUnlabelled)
		testkit.Must(t, errors.Join(os.Rename(origin+".away", origin), retainAWhile(s)))
		h.check(t, s, 0)
	})
}

func TestARestartForgetsNoLossThatAListingHides(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("parts")}
	for n := range 10 { // The first pack has two parts.
		e := logtest.Entry(n)
		e.Attachment = make([]byte, 1_000_000)
		h.Append(e)
	}
	for len(h.Entries) < 5*pack+300 {
		h.Fill(333)
	}
	h.catchUp()
	for _, pattern := range []string{"*00000.[0-9a-f]*", "*00000.head"} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			s.SetFloor(2 * pack)
			testkit.Must(t, retainAWhile(s))
			name := objects.objects("packs/*/" + pattern)[0]
			sound := logtest.Must(os.ReadFile(name))
			if testkit.Must(t, os.Remove(name)); strings.HasSuffix(name, "head") {
				testkit.Must(t, os.WriteFile(name, sound[:len(sound)-1], 0o600))
			}
			testkit.WantError(t, retainAWhile(s), archive.ErrMissing)
			for _, onlyLogged := range slices.Repeat([]bool{false, true}, 3) { // A check may meet the pack by chance.
				if testkit.Must(t, s.Close()); onlyLogged {
					_ = s.options.FS.Remove(filepath.Join(testDir, "archive-loss"))
				}
				s = open(t, h.retaining(s.options.FS, objects))
				s.UseArchive(Use{Archive: s.options.Archive, Keep: true, Known: true, Doubted: onlyLogged})
				s.SetFloor(s.Size())
				if s.reportArchive(retainAll(s), 0); s.First() != 2*pack || !s.Report().Incomplete || !hasAlarm(s.options, alarmArchiveIncomplete) {
					t.Fatalf("%s, only logged %v: %+v; %+v", pattern, onlyLogged, s.Status(), s.Report())
				}
			}
			testkit.Must(t, os.WriteFile(name, sound, 0o600))
			if s.reportArchive(retainAWhile(s), 0); s.First() != 4*pack || s.Report().Incomplete || !s.Report().Settled || len(s.options.Alarms.List()) > 0 {
				t.Fatalf("with %s back: %+v; %v", pattern, s.Status(), s.options.Alarms.List())
			}
		})
	}
}

// spoiling is an archive that acknowledges each write of the second pack's part, and stores less.
type spoiling struct{ *flaky }

func (s spoiling) Put(ctx context.Context, name string, data []byte) error {
	if strings.Contains(name, "04096.") && !strings.HasSuffix(name, ".head") {
		data = data[:1]
	}
	return s.flaky.Put(ctx, name, data)
}

func (s spoiling) Create(ctx context.Context, name string, data []byte) error {
	return s.Put(ctx, name, data)
}

func TestAWriteThatDoesNotReadBackIsNoCopy(t *testing.T) {
	t.Parallel()
	s := forgetfulHistory(100).keeping(t, "a", spoiling{newBucket(t)})
	s.SetFloor(s.Size())
	if s.reportArchive(retainAll(s), 0); s.First() > pack || !hasAlarm(s.options, alarmArchiveFailing) {
		t.Fatalf("%+v; %v", s.Status(), s.options.Alarms.List())
	}
}

func TestAVoterSavesVanishedSealsAgain(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		s.options.Voter = true
		testkit.Must(t, errors.Join(os.RemoveAll(objects.objects("seals")[0]), retainAWhile(s)))
		if sealed := logtest.Must(s.options.Archive.Newest(t.Context())); sealed.Anchor.Size() != 5*pack {
			t.Fatalf("%d entries are sealed", sealed.Anchor.Size())
		}
	})
}

func TestAnArchiveThatWasJustCopiedIsMadeDurable(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	dir, rot := disktest.Rotting(t)
	objects, s := h.archived(t)
	s.SetFloor(s.Size())
	testkit.Must(t, errors.Join(retainAll(s), os.CopyFS(dir, os.DirFS(objects.dir))))
	s.UseArchive(Use{Archive: logtest.Must(archive.Open(dir, h.Genesis)), Keep: true})
	testkit.Must(t, retainAll(s))
	rot([]byte("memo 1000")) // It fails unless the medium has that.
}

func TestAVoterThatHasSavedNothingSinceItsSnapshotSavesVanishedSealsAgain(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		o.Voter = true
		s := open(t, o)
		testkit.Must(t, s.Install(h.anchor(4*pack+7), h.Handovers))
		h.fill(t, s)
		testkit.Must(t, errors.Join(os.RemoveAll(objects.objects("seals")[0]), retainAWhile(s)))
		if sealed := logtest.Must(o.Archive.Newest(t.Context())); sealed.Anchor.Size() != 5*pack {
			t.Fatalf("%d entries are sealed", sealed.Anchor.Size())
		}
	})
}

func TestAnArchiveInMemoryIsNoCopyOfADisk(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	dir, _ := disktest.Volatile(t)
	o := h.retaining(disk.OS{}, logtest.Must(bucket.Open(marktest.Dir(t))))
	o.Dir, o.SegmentSize = filepath.Join(dir, "data"), 256<<10
	testkit.Must(t, o.Archive.Label(t.Context()))
	s := open(t, o)
	h.fill(t, s)
	s.SetFloor(s.Size())
	if s.reportArchive(retainAll(s), 0); s.First() > 0 || !hasAlarm(s.options, alarmArchiveFailing) {
		t.Errorf("%+v; %v", s.Status(), s.options.Alarms.List())
	}
	wantVerdict(t, s, 4*pack, Keep, "lies in memory")
}

func TestARunInAnArchivesCacheIsNoCopy(t *testing.T) {
	t.Parallel()
	dir, rot := disktest.Rotting(t)
	s := open(t, forgetfulHistory(100).retaining(disk.NewMem(), logtest.Must(bucket.Open(dir))))
	var row references.Row
	copy(row[:], "the only row of this run")
	id, data := runs.Encode(1, []references.Row{row})
	a := s.options.Archive
	testkit.Must(t, errors.Join(a.Label(t.Context()), s.Holder().runsFolder().Save(id, data), a.SaveRun(t.Context(), id.String(), data)))
	unread := func() int {
		return len(logtest.Must(s.Holder().Read(t.Context(), Reading{From: 1, To: 2, Runs: true, Archived: true})).UnreadRuns)
	}
	if rot(row[:]); unread() != 1 {
		t.Error("a run that has rotted counts as a copy")
	}
	testkit.Must(t, a.SaveRun(t.Context(), id.String(), data))
	logtest.Must(a.Run(t.Context(), id.String(), runs.MaxSize))
	rot(row[:])
	if testkit.Must(t, a.SaveRun(t.Context(), id.String(), data)); unread() != 0 {
		t.Error("a run that has rotted is not saved again")
	}
}
