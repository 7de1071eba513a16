package keeper

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"

	"tally/internal/base/alarm"
	"tally/internal/net/transport"
	"tally/internal/references"
	"tally/internal/references/referencestest"
	"tally/internal/replica"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// twoVoters gives one that has replayed the books, and one that has started from a snapshot of their end.
// Call it under a simulated clock, since a search gives up on a read that takes some milliseconds.
func twoVoters(t *testing.T) (b *referencestest.Books, whole, wiped *Keeper) {
	b, logger := referencestest.New(), slog.New(slog.DiscardHandler)
	trust := verify.NewTrust(logtest.New("bank").History())
	view := func() *replica.View {
		return &replica.View{Trust: trust, Time: b.Time(), EntryTime: b.Time(), Runs: b.Catalog()}
	}
	alone := func(context.Context, string) (*transport.Conn, error) { return nil, errors.New("unreachable") }
	voter := func() *Keeper {
		return logtest.Must(New(Config{FS: disk.NewMem(), Dir: "/data", Voter: true, View: view, Dial: alone, Alarms: alarm.NewBoard(logger), Logger: logger}))
	}
	whole, wiped = voter(), voter()
	b.Claim(0)
	whole.Keep(b.Runs())
	testkit.Must(t, whole.folder.Index(t.Context(), b.Catalog()))
	b.Drop()
	return b, whole, wiped
}

func (k *Keeper) alarms(t *testing.T) (codes string) {
	k.raiseAlarms(t.Context(), k.cfg.View().Runs)
	for _, a := range k.cfg.Alarms.List() {
		codes += a.Code
	}
	return codes
}

func TestAVoterThatLacksRunsRefusesOnlyWhatTheyBearOn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, whole, wiped := twoVoters(t)
		plain := verify.Entry{Kind: verify.KindCommand, Submitter: "ann", Command: ledger.Transfer{From: 1, To: 2, Amount: 3}.Encode()}
		entries := []verify.Entry{referencestest.Note("ann", 0), referencestest.Note("ann", 999), referencestest.Note("bob", 0), plain}
		batch := logtest.Must(verify.NewRun(entries...)).Bytes()
		if _, refused := wiped.Search(batch); len(refused) != 4 || refused[0] == nil || refused[1] == nil || errors.Join(refused[2:]...) != nil || wiped.alarms(t) != "runs_missing" {
			t.Errorf("the wiped voter refused %v, with the alarms %q", refused, wiped.alarms(t))
		}
		search, refused := whole.Search(batch)
		if refused != nil || whole.alarms(t) != "" {
			t.Errorf("the other refused %v, with the alarms %q", refused, whole.alarms(t))
		}
		b.Append(verify.Entry{Kind: verify.KindSearch, Command: search})
		b.Append(verify.Entry{Kind: verify.KindCheckpoint}) // A voter's own entries share its batches.
		for i, want := range []ledger.Code{ledger.Duplicate, ledger.OK, ledger.OK} {
			if got := logtest.Must(ledger.ParseResult(b.Append(entries[i]))).Code; got != want {
				t.Errorf("command %d is %v, want %v", i, got, want)
			}
		}
		if search, refused := wiped.Search(plain.Append(nil)); search != nil || refused != nil {
			t.Errorf("a batch with no reference got the search %x, and the refusals %v", search, refused)
		}
	})
}

func TestTheSecondVoterRefutesASearchThatMissesAReference(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, whole, _ := twoVoters(t)
		sound, _ := whole.Search(referencestest.Note("ann", 0).Append(nil))
		var s references.Search
		testkit.Must(t, s.Parse(sound))
		s.Found = nil
		if whole.Check(searchOfB(sound)) != references.Passed || whole.alarms(t) != "" {
			t.Error("a true search was refuted")
		}
		if whole.Check(searchOfB(s.Append(nil))) != references.Refuted || whole.alarms(t) != "search_refuted" {
			t.Error("a false search has passed")
		}
		if blame := whole.settleDispute(t.Context()); !strings.Contains(blame.Error(), "has not said which") {
			t.Errorf("with no third voter's word, the alarm says: %v", blame)
		}
	})
}

func TestTheAlarmComesLongBeforeTheRunsFillAHost(t *testing.T) {
	t.Parallel()
	const runRows, gb = 1 << 21, 1e9
	for _, c := range []struct {
		rate, disk, memory float64
		want               string
	}{
		{40_000, 200 * gb, 32 * gb, ""},
		{40_000, 150 * gb, 32 * gb, "disk"},
		{40_000, 200 * gb, 16 * gb, "memory"},
		{100, 5 * gb, 4 * gb, ""},
		{100, 2 * gb, 4 * gb, "disk"},
	} {
		catalog, now := &references.Catalog{Capacity: 3_600_000_000}, int64(logtest.Start)
		for range 3 {
			now += int64(1000 * runRows / c.rate)
			catalog.Runs = append(catalog.Runs, references.Run{Rows: runRows, Root: verify.Hash{1}, Until: now + references.GraceMS})
		}
		if err := outgrows(catalog, now, c.disk, c.memory); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want+" in about") {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestTheAlarmFollowsAStepInTheLoadWhileRunsAreKeptForGood(t *testing.T) {
	t.Parallel()
	const runRows, gb = 1 << 21, 1e9
	catalog, now := &references.Catalog{Capacity: references.ForGood}, int64(logtest.Start)
	fill := func(runs int, rate int64) error {
		for range runs {
			now += 1000 * runRows / rate
			catalog.Runs = append(catalog.Runs, references.Run{Rows: runRows, Root: verify.Hash{1}, Until: now + references.GraceMS})
		}
		return outgrows(catalog, now, 2000*gb, 64*gb)
	}
	if err := fill(100, 100); err != nil {
		t.Errorf("at 100 a second: %v", err)
	}
	if err := fill(2, 40_000); err == nil || !strings.Contains(err.Error(), "memory in about 64 hours") {
		t.Errorf("two minutes after a step to 40,000 a second: %v", err)
	}
	if err := fill(40, 100); err != nil {
		t.Errorf("after the peak: %v", err)
	}
	if err := fill(4400, 100); err == nil {
		t.Error("three years at 100 a second have filled the memory unnoticed")
	}
}

func TestAVoterWithNoMemoryForItsFiltersGoesOnWithoutThem(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, whole, _ := twoVoters(t)
		settings := whole.cfg
		settings.Memory = 500 // enough for one of the two runs
		small := logtest.Must(New(settings))
		small.index(t.Context(), b.Catalog())
		_, refused := small.Search(logtest.Must(verify.NewRun(referencestest.Note("ann", 999), referencestest.Note("bob", 0))).Bytes())
		if missing := small.missing(b.Catalog(), false); len(refused) != 2 || refused[0] == nil || refused[1] != nil || missing == nil || !strings.Contains(missing.Error(), "from 2 on") {
			t.Errorf("it refused %v, and says: %v", refused, missing)
		}
	})
}

func TestNoNewRunTakesTheLastRoomFromTheLog(t *testing.T) {
	t.Parallel()
	b, fsys := referencestest.New(), disk.NewMem()
	fsys.SetCapacity(1 << 20)
	testkit.Must(t, disk.WriteFile(fsys, "/log", make([]byte, 1<<20-60<<10)))
	view := func() *replica.View { return &replica.View{} }
	w := &writer{logtest.Must(New(Config{FS: fsys, Dir: "/data", Voter: true, View: view, ReadRun: b.Runs().ReadRun})), map[uint64]*written{}}
	if w.write(t.Context(), b.Catalog()); len(logtest.Must(w.folder.List())) != 0 || w.unwritten.within(ongoing) == nil {
		t.Error("a run was written, or no alarm says that it was not")
	}
	testkit.Must(t, fsys.Remove("/log"))
	if w.write(t.Context(), b.Catalog()); len(logtest.Must(w.folder.List())) != 2 {
		t.Error("the runs are not written once there is room")
	}
}
