package retention

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestWhatWasSavedAgainAfterAGiveUpIsSavedOnceMoreIfItVanishes(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, use := range []Use{{Keep: true, Known: true}, {Known: true, Checked: 5 * pack, GivenUpAt: 5 * pack}, {Unlogged: true}} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			use.Archive = s.options.Archive
			s.UseArchive(use)
			for _, lost := range []string{"*04096.*", "*04096.*", "*04096.[0-9a-f]*"} { // The same give-up again makes no new gap.
				objects.lose(t, lost)
				testkit.Must(t, use.Archive.GiveUp(t.Context(), pack, 2*pack))
				for range 3 { // So any help has ended too.
					testkit.Must(t, retainAWhile(s))
				}
				if err := use.Archive.CheckRange(t.Context(), 0, 5*pack); err != nil {
					t.Fatalf("with %+v: %v", use, err)
				}
			}
		})
	}
}

func TestALearnerThatIsRestartedJustAfterAGiveUpSavesWhatItHolds(t *testing.T) {
	t.Parallel()
	objects, s := forgetfulHistory(100).archived(t)
	objects.lose(t, "*00000.*")
	testkit.Must(t, errors.Join(s.options.Archive.GiveUp(t.Context(), 0, pack), s.Close()))
	s = open(t, s.options)
	s.SetAgreed(s.Size())
	s.UseArchive(Use{Archive: s.options.Archive, Known: true, Checked: 5 * pack, GivenUpAt: s.Size() - 1})
	testkit.Must(t, errors.Join(retainAll(s), s.options.Archive.CheckRange(t.Context(), 0, pack)))
}

func TestALearnerThatWasKeptFromTheArchiveAtAGiveUpSavesWhatItHolds(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		a, origin := s.options.Archive, objects.objects("")[0]
		objects.lose(t, "*00000.*")
		testkit.Must(t, errors.Join(a.GiveUp(t.Context(), 0, pack), os.Rename(origin, origin+".away")))
		s.UseArchive(Use{Archive: a, Known: true, Checked: 5 * pack, GivenUpAt: s.Size() - 1})
		testkit.WantError(t, retainAWhile(s), archive.ErrUnlabelled)
		testkit.Must(t, retainAWhile(s)) // A learner that never has access is left with no alarm.
		testkit.Must(t, os.Rename(origin+".away", origin))
		testkit.Must(t, errors.Join(retainAWhile(s), retainAWhile(s), a.CheckRange(t.Context(), 0, pack)))
	})
}

func TestAGapThatANodeCannotFillRaisesNoAlarm(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, use := range []Use{{Keep: true, Known: true}, {Known: true, GivenUpAt: 1}, {Unlogged: true}} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			o := h.retaining(disk.NewMem(), objects)
			o.Retain = 0
			s := open(t, o)
			testkit.Must(t, s.Install(h.anchor(pack+7), h.Handovers))
			h.fill(t, s)
			s.SetAgreed(s.Size())
			objects.lose(t, "*04096.*")
			testkit.Must(t, o.Archive.GiveUp(t.Context(), pack, 100*pack))
			use.Archive = o.Archive
			s.UseArchive(use)
			if s.reportArchive(errors.Join(retainAWhile(s), retainAWhile(s)), 2*archiveGrace); len(o.Alarms.List()) > 0 {
				t.Fatalf("with %+v: %v", use, o.Alarms.List())
			}
		})
	}
}

func TestTheLossOfAGivenUpPackThatWasSavedAgainAndPrunedRaisesAnAlarm(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	for _, lost := range []string{"*04096.*", "*04096.[0-9a-f]*"} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			a := s.options.Archive
			expect := func(when string, alarm bool) {
				t.Helper()
				testkit.Must(t, s.Close())
				s = open(t, s.options)
				s.UseArchive(Use{Archive: a, Keep: true, Known: true})
				if s.reportArchive(retainAWhile(s), 2*archiveGrace); hasAlarm(s.options, alarmArchiveIncomplete) != alarm {
					t.Fatalf("%s, with its log from %d, its alarms are %v", when, s.First(), s.options.Alarms.List())
				}
			}
			objects.lose(t, "*04096.*")
			s.SetFloor(s.Size())
			testkit.Must(t, errors.Join(a.GiveUp(t.Context(), 0, 3*pack), retainAWhile(s), a.CheckRange(t.Context(), pack, 2*pack)))
			objects.lose(t, lost)
			expect("after the second loss", true)
			testkit.Must(t, a.GiveUp(t.Context(), 0, 3*pack))
			expect("after the same give-up again", false)
			objects.lose(t, "*08192.*")
			expect("after the loss of a pack that both give-ups had covered in vain", true)
			testkit.Must(t, a.GiveUp(t.Context(), 2*pack, 3*pack))
			expect("after that is given up", false)
		})
	}
}

// Voters that all start from snapshots must know that a gap held no id which is still remembered. Only a seal can show its age.
func TestAGapThatIsGivenUpLateIsStillKnownToBeOld(t *testing.T) {
	t.Parallel()
	h := &history{Log: logtest.New("late")}
	for range 6 {
		h.Tail.Time += 2 * h.Genesis.HorizonMS
		h.Fill(pack)
	}
	h.catchUp()
	forgotten := h.Tail.Time - h.Genesis.HorizonMS
	for _, restarts := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			objects, s := h.archived(t)
			a := s.options.Archive
			s.SetFloor(2 * pack)
			testkit.Must(t, errors.Join(retainAll(s), os.RemoveAll(objects.objects("")[0]), a.Label(t.Context()), a.GiveUp(t.Context(), 0, 2*pack)))
			if restarts {
				testkit.Must(t, s.Close())
				s = open(t, h.retaining(s.options.FS, objects))
				s.SetAgreed(s.Size())
			}
			testkit.Must(t, retainAWhile(s))
			s = open(t, h.retaining(disk.NewMem(), objects))
			testkit.Must(t, s.Install(h.anchor(6*pack), h.Handovers))
			_, err := s.ArchivedIDs(t.Context(), forgotten)
			testkit.Must(t, err)
		})
	}
}

// Voters that all start from snapshots, and a successor's, learn from it that the gap held no id which they must remember.
func TestTheFirstSealAfterAGapBearsTheEarliestCertificate(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := h.archived(t)
		a := s.options.Archive
		testkit.Must(t, s.Prune(logtest.Must(s.Prunable(2*pack))))
		objects.lose(t, "*")
		for _, seal := range objects.objects("seals/*/*") {
			testkit.Must(t, os.Remove(seal))
		}
		testkit.Must(t, errors.Join(a.GiveUp(t.Context(), 0, 2*pack), retainAWhile(s)))
		first := logtest.Must(a.NewestPast(t.Context(), func(size uint64, _ archive.Sealed, _ error) bool { return size > 3*pack }))
		if earliest := logtest.Must(s.Locate(3*pack-1, 0)).Certificate; first.Anchor.Size() != 3*pack || first.Certificate.Tail != earliest.Tail {
			t.Errorf("the first seal is of %d entries, with a certificate of %d and not of %d", first.Anchor.Size(), first.Certificate.Size, earliest.Size)
		}
		if newest := logtest.Must(a.Newest(t.Context())); newest.Certificate.Size != s.Size() {
			t.Errorf("the newest seal has a certificate of %d entries", newest.Certificate.Size)
		}
	})
}

// losesItsEnd returns a node that has pruned two packs, and an archive that has gone back to its first.
func losesItsEnd(t *testing.T, h *history) (*flaky, node) {
	objects, s := h.archived(t)
	s.SetFloor(2 * pack)
	testkit.Must(t, errors.Join(retainAll(s), s.Close()))
	objects.lose(t, "*04096.*", "*08192.*", "*12288.*", "*16384.*")
	s = open(t, s.options)
	s.SetAgreed(s.Size())
	s.UseArchive(Use{Archive: s.options.Archive, Keep: true, Known: true})
	return objects, s
}

func TestTheAlarmSaysThatALostEndStopsTheSavingUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	h := forgetfulHistory(100)
	synctest.Test(t, func(t *testing.T) {
		objects, s := losesItsEnd(t, h)
		loseRoots(t, objects, s)
		s.reportArchive(retainAWhile(s), 0)
		if alarms := fmt.Sprint(s.options.Alarms.List()); !strings.Contains(alarms, "saves no later packs") {
			t.Errorf("its alarms are %s", alarms)
		}
		a := s.options.Archive
		testkit.Must(t, errors.Join(a.GiveUp(t.Context(), pack, 2*pack), retainAWhile(s), a.CheckRange(t.Context(), 2*pack, 5*pack)))
	})
}
