package retention

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"

	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// ask puts the question to a node for each of its copies, and returns the weakest verdict, with its reason.
func ask(t *testing.T, s node, votersFrom uint64, quick bool) (Verdict, string) {
	t.Helper()
	return askHolder(t, s.Holder(), votersFrom, quick)
}

func askHolder(t *testing.T, holder Holder, votersFrom uint64, quick bool) (Verdict, string) {
	t.Helper()
	weakest := Delete
	for _, held := range logtest.Must(holder.Copies(t.Context(), quick)) {
		for q := (Question{held, held.First, votersFrom, quick}); ; {
			answer := logtest.Must(holder.Check(t.Context(), q))
			if answer.Verdict == Keep {
				return Keep, held.Folder + ": " + answer.Why
			} else if q.From = answer.Next; answer.Done {
				weakest = min(weakest, answer.Verdict)
				break
			}
		}
	}
	return weakest, ""
}

func wantVerdict(t *testing.T, s node, votersFrom uint64, want Verdict, why string) {
	t.Helper()
	for _, quick := range []bool{false, true} {
		if got, reason := ask(t, s, votersFrom, quick); got != want || !strings.Contains(reason, why) {
			t.Errorf("with voters from %d, quick %v: the verdict is %d, want %d: %s", votersFrom, quick, got, want, reason)
		}
	}
}

func TestAHolderAnswersForWhatItHasSetAside(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.jump(t, s, 30, 4*pack+7)
	wantVerdict(t, s, 4*pack+7, Delete, "")
	objects.lose(t, "*00000.*")
	testkit.Must(t, s.options.Archive.GiveUp(t.Context(), 0, pack))
	wantVerdict(t, s, 4*pack+7, Keep, "set-aside/1")
	wantVerdict(t, s, 0, Delete, "")
}

func TestAHolderNeedsNoSealAndReadsEveryByte(t *testing.T) {
	t.Parallel()
	objects, s := forgetfulHistory(100).archived(t)
	testkit.Must(t, os.RemoveAll(objects.objects("seals")[0]))
	wantVerdict(t, s, 4*pack+7, Delete, "")
	wantVerdict(t, s, NoVoters, Keep, "") // The end of its log is in no pack yet.
	edit(t, disk.OS{}, objects.objects("packs/*/*08192.[0-9a-f]*")[0], func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
	if verdict, why := ask(t, s, 4*pack+7, false); verdict != Keep || !strings.Contains(why, "index 8192") {
		t.Errorf("the verdict is %d: %s", verdict, why)
	}
	wantVerdict(t, s, 2*pack, Delete, "")
}

func TestAnArchiveOfAnotherHistoryIsNoCopy(t *testing.T) {
	t.Parallel()
	objects, _ := forgetfulHistory(100, 20).archived(t)
	wantVerdict(t, forgetfulHistory(100).keeping(t, "a", objects), 4*pack, Keep, "")
}

func TestAGiveUpReleasesNoPartOfAPack(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	testkit.Must(t, s.Install(h.anchor(2*pack+7), h.Handovers))
	h.fill(t, s)
	objects.lose(t, "*08192.*")
	wantVerdict(t, s, 4*pack, Keep, "8192")
	testkit.Must(t, s.options.Archive.GiveUp(t.Context(), 0, 4*pack))
	wantVerdict(t, s, 4*pack, Keep, "8192")
	s.SetFloor(s.Size())
	if err := retainAll(s); s.First() != 4*pack {
		t.Fatalf("%+v; %v", s.Status(), err)
	}
	wantVerdict(t, s, 4*pack, Keep, "8192")
	h.checkServed(t, s, 2*pack+7, 3*pack-1)
}

func TestAGiveUpReleasesNoWholePack(t *testing.T) {
	t.Parallel()
	objects, s := forgetfulHistory(100).archived(t)
	objects.lose(t, "*12288.*")
	testkit.Must(t, s.options.Archive.GiveUp(t.Context(), 0, 4*pack))
	wantVerdict(t, s, 3*pack, Delete, "")
	wantVerdict(t, s, 4*pack, Keep, "12288")
}

func TestWhatCannotBeComparedIsNeverReleased(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, folder := range []string{"set-aside/1/log", store.AbandonedPrefix + "1"} {
		_, s := h.archived(t)
		testkit.Must(t, s.options.FS.MkdirAll(filepath.Join(testDir, folder)))
		for votersFrom, want := range map[uint64]Verdict{0: SetAside, 2 * pack: SetAside, NoVoters: Keep} {
			if got, why := ask(t, s, votersFrom, false); got != want {
				t.Errorf("%s, with voters from %d: the verdict is %d: %s", folder, votersFrom, got, why)
			}
		}
	}
}

func TestAHolderAnswersOnlyForItsOwnCopies(t *testing.T) {
	t.Parallel()
	_, s := forgetfulHistory(100).archived(t)
	for _, held := range []Copy{{Folder: "../other", End: pack}, {First: 9 * pack, End: 10 * pack}, {First: math.MaxUint64 - 2, End: math.MaxUint64}} {
		_, err := s.Holder().Check(t.Context(), Question{Copy: held, From: held.First, VotersFrom: NoVoters})
		testkit.WantError(t, err, ErrNoSuchCopy)
	}
}

// No proof joins these entries to the log, since the hashes that follow them went with the pack before the node could copy them.
func TestPartOfALostPackIsKeptAndTheMissingRestIsNamed(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, _ := h.archived(t)
		s := open(t, h.retaining(disk.NewMem(), objects))
		objects.lose(t, "*00000.*")
		h.jump(t, s, 8, 2*pack+7)
		old := logtest.Must(s.SkippedLogs())[0]
		testkit.Must(t, s.options.Archive.GiveUp(t.Context(), 0, pack))
		follow(s, 5*pack, false)
		s.reportArchive(retainAWhile(s), 2*archiveGrace)
		_, err := s.Record(0)
		testkit.WantError(t, err, store.ErrPruned)
		alarms, missing := s.options.Alarms.List(), fmt.Sprintf("lacks those from index %d up to %d", old.End.Size(), pack)
		if len(alarms) != 1 || !strings.Contains(alarms[0].Detail, old.Dir) || !strings.Contains(alarms[0].Detail, missing) {
			t.Errorf("the alarms are %v", alarms)
		}
		wantVerdict(t, s, 2*pack+7, Keep, "set-aside/1")
		kept := logtest.Must(s.OpenSetAside(old.Dir))
		defer kept.Close()
		if r, err := kept.Record(old.End.Size() - 1); err != nil || r.Entry.Leaf() != h.Entries[old.End.Size()-1].Leaf() {
			t.Errorf("the folder does not give its last entry: %v", err)
		}
	})
}

// A node that does not prune compares no bytes by itself, so only a release finds such damage.
func TestANodeMendsWhatAReleaseFindsDamaged(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, setAside := range []bool{false, true} {
		objects, _ := h.archived(t)
		o := h.retaining(disk.NewMem(), objects)
		o.Retain = 0
		s := open(t, o)
		if setAside {
			h.jump(t, s, 30, 4*pack+7)
		}
		h.fill(t, s)
		follow(s, 5*pack, false)
		for _, part := range objects.objects("packs/*/*0[04]0??.[0-9a-f]*") {
			edit(t, disk.OS{}, part, func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
		}
		if verdict, _ := ask(t, s, 4*pack+7, false); verdict != Keep {
			t.Fatalf("set aside %v: the verdict is %d", setAside, verdict)
		}
		testkit.Must(t, retainAll(s))
		wantVerdict(t, s, 4*pack+7, Delete, "")
	}
}

func TestAHolderAnswersForWhatOnlyItsJournalHas(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.fillTo(t, s, 20)
	holder := s.Holder()
	holder.Journal = func(*store.Store) (Journal, error) { return Journal{End: 2*pack + 9}, nil }
	if verdict, why := askHolder(t, holder, 4*pack, false); verdict != Delete {
		t.Errorf("with a whole archive the verdict is %d: %s", verdict, why)
	}
	objects.lose(t, "*08192.[0-9a-f]*")
	if verdict, _ := askHolder(t, holder, 4*pack, false); verdict != Keep {
		t.Errorf("with the journal's last entries nowhere else, the verdict is %d", verdict)
	}
	if verdict, why := askHolder(t, holder, 2*pack, false); verdict != Delete {
		t.Errorf("with voters that have them, the verdict is %d: %s", verdict, why)
	}
}
