package keeper

import (
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/references"
	"tally/internal/references/referencestest"
	"tally/internal/references/runs"
	"tally/internal/replica"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func searchOfB(search []byte) verify.Entry {
	return verify.Entry{Kind: verify.KindSearch, Submitter: "b", Command: search}
}

// twoSearches gives a true search that finds a reference, and the same without its row.
func twoSearches(t *testing.T, k *Keeper) (sound, missed verify.Entry) {
	search, _ := k.Search(referencestest.Note("ann", 0).Append(nil))
	var s references.Search
	testkit.Must(t, s.Parse(search))
	s.Found = nil
	return searchOfB(search), searchOfB(s.Append(nil))
}

func TestAWipedVoterPassesNoSearchOnItsMakersWord(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, whole, wiped := twoVoters(t)
		sound, missed := twoSearches(t, whole)
		for _, e := range []verify.Entry{sound, missed} {
			if wiped.Check(e) != references.Undecided || wiped.CheckLate(t.Context(), e) != references.Undecided || wiped.alarms(t) != "runs_missing" {
				t.Fatal("a voter with no runs has judged a search, or has blamed its maker")
			}
		}
		go func() {
			time.Sleep(time.Second)
			for _, run := range b.Catalog().Runs {
				testkit.Must(t, wiped.folder.Save(runs.IDOf(run), logtest.Must(whole.folder.Read(t.Context(), runs.IDOf(run), copyRate))))
			}
			wiped.index(t.Context(), b.Catalog())
		}()
		if wiped.CheckLate(t.Context(), sound) != references.Passed || wiped.CheckLate(t.Context(), missed) != references.Refuted {
			t.Error("once it has its runs, it misjudges a search")
		}
	})
}

func TestASecondsWordCoversOnlyTheSearchThatItMade(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, whole, wiped := twoVoters(t)
		sound, changed := twoSearches(t, whole)
		sound.ID = references.SecondedID(logtest.Start, sound.Command)
		changed.ID = sound.ID
		if wiped.Check(sound) != references.Passed || wiped.Check(changed) != references.Undecided {
			t.Errorf("the verdicts are %v and %v", wiped.Check(sound), wiped.Check(changed))
		}
	})
}

func TestASlowCheckFinishesLate(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const delay = 3 * lateTrying
		b, whole, _ := twoVoters(t)
		sound, missed := twoSearches(t, whole)
		settings, slowed := whole.cfg, disktest.Wrap(whole.cfg.FS)
		settings.FS = slowed
		slow := logtest.Must(New(settings))
		slow.index(t.Context(), b.Catalog())
		slowed.Set(func(op, _ string) error {
			if op == "read" {
				time.Sleep(delay)
			}
			return nil
		})
		if slow.Check(sound) != references.Undecided || slow.Check(missed) != references.Undecided || slow.alarms(t) != "" {
			t.Error("a search was judged before its page had come")
		}
		if slow.CheckLate(t.Context(), sound) != references.Passed || slow.CheckLate(t.Context(), missed) != references.Refuted {
			t.Error("a search was misjudged after its page had come")
		}
	})
}

// The maker may not yet have applied the entry at which the ledger forgets a run. No copy of that will ever come.
func TestASearchIsCheckedWithoutTheRunsThatAreForgotten(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, whole, _ := twoVoters(t)
		sound, _ := twoSearches(t, whole)
		view, catalog := *whole.cfg.View(), *whole.cfg.View().Runs
		catalog.First, catalog.Runs, view.Runs = catalog.First+1, catalog.Runs[1:], &catalog
		whole.cfg.View = func() *replica.View { return &view }
		if testkit.Must(t, whole.folder.Prune(&catalog)); whole.Check(sound) != references.Passed {
			t.Errorf("the verdict is %v", whole.Check(sound))
		}
	})
}

func TestARowFromNoRunIsRefuted(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, whole, _ := twoVoters(t)
		sound, _ := twoSearches(t, whole)
		var s references.Search
		testkit.Must(t, s.Parse(sound.Command))
		s.Found[0].Run += 64
		s.Found[0].Row[references.RowSize-1]++
		if verdict := whole.Check(searchOfB(s.Append(nil))); verdict != references.Refuted {
			t.Errorf("the verdict is %v", verdict)
		}
	})
}
