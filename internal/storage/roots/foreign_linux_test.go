//go:build slow

package roots_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

// A seal shows that two voters signed a pack, and not that it lies in this log. Here no node has the roots that could tell.
func TestASealedPackOfAnotherHistoryIsNotServedBesideLostOnes(t *testing.T) {
	t.Parallel()
	c, place := startArchiving(t, false)
	c.Learners[0].Stop()
	whileStopped := func(do func()) {
		for _, n := range c.Voters {
			n.Stop()
		}
		do()
		for _, n := range c.Voters {
			n.Start()
		}
	}
	var reverts []func()
	whileStopped(func() {
		for _, n := range c.Voters {
			reverts = append(reverts, n.CopyWithMemory())
		}
	})
	abandoned := client.Command{ID: client.NewID(), Opaque: true, Data: []byte("abandoned")}
	index := logtest.Must(c.Client("admin").Submit(c.Context(), abandoned)).Index
	c.Fill(archive.PackSize, 1)
	c.Await(func() error {
		if len(logtest.Must(filepath.Glob(fmt.Sprintf("%s/*/seals/*/%020d", place, archive.PackSize)))) == 0 {
			return errors.New("the first pack is not sealed")
		}
		return nil
	})
	foreign := filepath.Join(t.TempDir(), "foreign")
	whileStopped(func() {
		testkit.Must(t, errors.Join(os.Rename(place, foreign), os.Mkdir(place, 0o700)))
		c.MustRun("archive", "init", place)
		for _, revert := range reverts {
			revert()
		}
	})
	c.Prune(4*archive.PackSize, c.Voters...)
	whileStopped(func() {
		losePacks(t, place, 0, 3)
		for _, name := range logtest.Must(filepath.Glob(foreign + "/*/[ps]*/*/*")) { // Its packs and seals.
			testkit.Must(t, os.Rename(name, filepath.Join(place, logtest.Must(filepath.Rel(foreign, name)))))
		}
		for _, n := range c.Voters {
			for _, name := range logtest.Must(filepath.Glob(filepath.Join(n.DataDir, store.RootsDir, "roots-*"))) {
				testkit.Must(t, os.Remove(name))
			}
		}
	})
	reader := logtest.Must(client.NewReader(c.ClientConfig("admin", c.Voters...)))
	defer reader.Close()
	c.Await(func() error {
		found, err := reader.Entry(c.Context(), index, client.Freshness{Barrier: true})
		if found.Entry.ID == abandoned.ID {
			t.Fatalf("the other history's entry is served, with the error %v", err)
		} else if errors.Is(err, client.ErrPruned) {
			return nil
		}
		return fmt.Errorf("the read is not refused as pruned: %w", err)
	})
}
