package retention

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// The archive loses a pack, and that of an abandoned history takes its place, so every listing passes.
func TestAnAbandonedPackCostsNoLastCopy(t *testing.T) {
	t.Parallel()
	h, abandoned := forgetfulHistory(100), forgetfulHistory(100, 20)
	for name, refill := range map[string]func(t *testing.T, objects *flaky){
		"by a learner with no state": func(t *testing.T, objects *flaky) {
			_, stray := abandoned.archived(t)
			stray.UseArchive(Use{Archive: h.retaining(disk.NewMem(), objects).Archive, Stateless: true})
			testkit.Must(t, retainAWhile(stray))
		},
		"by hand": func(t *testing.T, objects *flaky) {
			other, _ := abandoned.archived(t)
			for _, name := range other.objects("packs/*/*04096.*") {
				to := filepath.Join(objects.dir, logtest.Must(filepath.Rel(other.dir, name)))
				testkit.Must(t, os.WriteFile(to, logtest.Must(os.ReadFile(name)), 0o600))
			}
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			objects, _ := h.archived(t)
			holder := h.keeping(t, "learner", objects)
			objects.lose(t, "*04096.*")
			refill(t, objects)
			holder.UseArchive(Use{Archive: holder.options.Archive, Known: true, Checked: 5 * pack})
			holder.SetFloor(holder.Size())
			err := retainAWhile(holder)
			if r, readErr := holder.Record(2*pack - 1); readErr != nil || r.Entry.Leaf() != h.Entries[2*pack-1].Leaf() {
				t.Fatalf("%s: the log starts at %d, and the true entry is gone: %v", name, holder.First(), readErr)
			}
			if name == "by hand" {
				testkit.WantError(t, err, archive.ErrConflict)
			}
		})
	}
}
