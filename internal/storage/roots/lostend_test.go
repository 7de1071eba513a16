//go:build slow

package roots_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestVotersSaveOnInAnArchiveThatHasGoneBackToAnEarlierCopy(t *testing.T) {
	t.Parallel()
	c, place := startArchiving(t, false)
	c.Learners[0].Stop()
	c.Prune(3*archive.PackSize, c.Voters...)
	for _, n := range c.Voters {
		n.Stop()
	}
	lost := filepath.Join(t.TempDir(), "lost")
	testkit.Must(t, os.CopyFS(lost, os.DirFS(place)))
	end := uint64(len(logtest.Must(filepath.Glob(place + "/*/packs/*/*.head"))))
	losePacks(t, place, 1, end+1)
	for _, seal := range logtest.Must(filepath.Glob(place + "/*/seals/*/*")) {
		testkit.Must(t, os.Remove(seal))
	}
	for _, n := range c.Voters {
		n.Start()
	}
	c.AwaitVoting()
	c.Await(func() error {
		if len(logtest.Must(filepath.Glob(fmt.Sprintf("%s/*/packs/*/%020d.head", place, (end+1)*archive.PackSize)))) == 0 {
			c.Fill(500, 1)
			return errors.New("no later pack is saved")
		}
		return nil
	})
	for _, n := range c.Voters {
		n.AwaitOwnAlarm("archive_incomplete")
	}

	for _, name := range logtest.Must(filepath.Glob(lost + "/*/packs/*/*")) {
		if err := os.Link(name, filepath.Join(place, logtest.Must(filepath.Rel(lost, name)))); !errors.Is(err, os.ErrExist) {
			testkit.Must(t, err)
		}
	}
	c.Prune((end+2)*archive.PackSize, c.Voters...)
	for pack := range end + 2 {
		awaitServed(c, c.Voters[0], pack*archive.PackSize+7)
	}
}
