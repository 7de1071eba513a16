//go:build slow

package fragments_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// Only a log that was set aside has the memo, and only a thin learner has the hashes that prove it.
func TestEveryNodeServesAnEntryThatTwoLearnersHoldBetweenThem(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	c := testcluster.New(t, testcluster.Options{Learners: 2})
	full, thin := c.Learners[0], c.Learners[1]
	c.MustRun("archive", "init", place)
	for _, n := range c.Voters {
		n.Start("--archive", place, "--retain", "1MiB")
	}
	full.Start()
	thin.Start("--thin")
	command := client.Command{ID: client.NewID(), Opaque: true, Attachment: []byte("the memo")}
	index := logtest.Must(c.Client("admin").Submit(c.Context(), command)).Index
	awaitServed := func(nodes ...*testcluster.Node) {
		for _, n := range nodes {
			settings := c.ClientConfig("admin", n)
			settings.Alone = true // Or another would answer for it.
			reader := logtest.Must(client.NewReader(settings))
			c.Await(func() error {
				found, err := reader.Entry(c.Context(), index, client.Freshness{})
				if err != nil || !bytes.Equal(found.Entry.Attachment, command.Attachment) {
					return fmt.Errorf("%s serves %+v: %w", n.Name, found.Entry, err)
				}
				return nil
			})
			reader.Close()
		}
	}
	awaitServed(full, thin)
	full.Stop()
	c.Fill(archive.PackSize, 1)
	awaitSize(c, thin, archive.PackSize)
	c.Prune(2*archive.PackSize, c.Voters...)
	full.Start()
	awaitSize(c, full, 2*archive.PackSize)
	if first := full.Status().GetStorage().GetFirstIndex(); first == 0 {
		t.Fatal("the learner has taken no snapshot")
	}
	for _, n := range append([]*testcluster.Node{full, thin}, c.Voters...) { // So none has the head in its memory.
		n.Stop()
	}
	for _, object := range logtest.Must(filepath.Glob(fmt.Sprintf("%s/*/packs/*/%020d.*", place, 0))) {
		testkit.Must(t, os.Remove(object))
	}
	for _, n := range c.Voters {
		n.Start("--archive", place, "--retain", "1MiB")
	}
	full.Start()
	thin.Start("--thin")
	awaitServed(full, thin, c.Voters[0])
}

func awaitSize(c *testcluster.Cluster, n *testcluster.Node, size uint64) {
	c.Await(func() error {
		if has := n.Status().GetVerifiedIndex(); has < size {
			return fmt.Errorf("%s has %d entries", n.Name, has)
		}
		return nil
	})
}
