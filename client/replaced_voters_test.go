package client_test

import (
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestATailFindsThePresentVotersForEntriesThatItsOnlyNodeLacks(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	place := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Args: []string{"--archive", place, "--retain", "1MiB"}})
	c.MustRun("archive", "init", place, "--genesis", filepath.Join(c.Dir, config.GenesisFile))
	c.Prune(1, c.Voters...)
	learner := c.AddNode("branch", pki.Learner)
	learner.Start("--archive", t.TempDir()) // It starts from a snapshot, and finds nothing earlier there.
	learner.AwaitReady()
	first := slices.Clone(c.Voters)
	var next *testcluster.Node
	for _, old := range first {
		next = c.AddNode(old.Name+"2", pki.Voter)
		next.Start()
		c.MustRun("replace", old.Name, "--with", next.Address)
		next.AwaitReady()
	}
	last := logtest.Must(c.Client("admin", next).Submit(c.Context(), note("under the present voters")))
	c.Await(func() error {
		if learner.Status().GetVerifiedIndex() <= last.Index {
			return errors.New("the learner is behind")
		}
		return nil
	})
	for _, old := range first {
		old.Stop()
	}
	firstEntry := func(alone bool) error {
		settings := c.ClientConfig("admin", learner)
		settings.Trust, settings.Alone = logtest.Must(client.NewTrust(c.Genesis)), alone // It knows only the first voters.
		reader := logtest.Must(client.NewReader(settings))
		defer reader.Close()
		for _, err := range reader.Tail(c.Context(), client.TailQuery{Until: new(uint64(1))}) {
			return err
		}
		return errors.New("the tail gave nothing")
	}
	testkit.WantError(t, firstEntry(true), client.ErrPruned)
	testkit.Must(t, firstEntry(false))
}
