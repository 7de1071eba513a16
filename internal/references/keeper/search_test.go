package keeper

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

func TestASearchOutlastsASlowLogOnceEveryVoterKnowsTheRule(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, whole, _ := twoVoters(t)
		view := *whole.cfg.View()
		whole.cfg.View = func() *replica.View { return &view }
		for facts, want := range map[*state.Facts]bool{nil: true, b.Facts(): false} {
			view.Facts = facts
			sound, _ := twoSearches(t, whole)
			claims := references.Claims{Any: true, Last: b.Time() - references.GraceMS}
			if claims.Expired(logtest.Must(verify.NewRun(sound)), b.Time()+60_000) != want {
				t.Errorf("under rules %d the search has expired after a minute: %v", facts.Rules(), !want)
			}
		}
	})
}

func TestAReadersSearchCoversARunThatLeavesMemoryMeanwhile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		_, whole, _ := twoVoters(t)
		late := whole.cfg.View()
		early, catalog := *late, *late.Runs
		catalog.Resident, catalog.Runs = catalog.First+1, []references.Run{catalog.Runs[0], catalog.Runs[1]}
		catalog.Runs[1].Until, early.Runs = early.Time+references.GraceMS, &catalog
		settings, slowed, began := whole.cfg, disktest.Wrap(whole.cfg.FS), time.Now()
		settings.FS, settings.View = slowed, func() *replica.View { return map[bool]*replica.View{true: &early, false: late}[time.Since(began) == 0] }
		k := logtest.Must(New(settings))
		testkit.Must(t, k.folder.Index(t.Context(), &references.Catalog{First: catalog.First, Runs: catalog.Runs[:1]}))
		slowed.Set(func(op, name string) error {
			if op == "read" && strings.HasSuffix(name, runs.IDOf(catalog.Runs[0]).String()) {
				k.index(t.Context(), late.Runs)
				time.Sleep(time.Second)
			}
			return nil
		})
		query, ann := ledger.ReferenceQuery("ann", "0"), machine.Caller{Name: "ann"}
		got := logtest.Must(k.Searched(t.Context(), ann, query))
		if want := logtest.Must(whole.Searched(t.Context(), ann, query)); !bytes.Equal(got, want) {
			t.Errorf("the query is %x, and with both runs it is %x", got, want)
		}
	})
}
