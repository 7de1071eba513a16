package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/mark"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestAStartOnTheWrongVolumeLeavesTheNoteOfTheTrueOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Notaries: true})
	c.MustRun("open", "1", "--issuing")
	note := func(n *testcluster.Node) string { return filepath.Join(n.Dir, mark.VolumeFile) }
	for _, n := range c.Voters[1:] {
		n.Stop()
		// The empty folder is on the settings' own file system, so a voter that took it for its own would delete this.
		testkit.Must(t, errors.Join(os.WriteFile(note(n), []byte(`{"data": "/true", "mounted_at": "/true"}`), 0o600), os.Rename(n.DataDir, n.DataDir+".true")))
	}
	for _, n := range c.Voters[1:] {
		n.Start()
	}
	c.AwaitAlarm("a", "two_voters_lost")
	for _, n := range c.Voters[1:] {
		n.Stop()
		_, lost := os.Stat(note(n))
		testkit.Must(t, errors.Join(lost, os.RemoveAll(n.DataDir), os.Rename(n.DataDir+".true", n.DataDir)))
	}
	for _, n := range c.Voters[1:] {
		n.Start()
	}
	c.AwaitVoting()
	c.MustRun("open", "2", "--from", "1", "--amount", "5")
	c.Await(func() error {
		if _, err := os.Stat(note(c.Voters[1])); err == nil {
			return errors.New("a voter that votes has not noted where its data is")
		}
		return nil
	})
}
