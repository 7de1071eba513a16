package diskfaults_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestVotersWhoseFoldersAreRemovedStopAndGiveNoReceipt(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	user, command := c.Client("admin"), client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x")}
	c.Fill(10, 0)
	for _, n := range c.Voters[:2] {
		testkit.Must(t, os.Rename(n.DataDir, n.DataDir+".gone"))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if receipt, err := user.Submit(ctx, command); err == nil {
		t.Fatalf("a receipt for index %d came from folders that are gone", receipt.Index)
	}
	for _, n := range c.Voters[:2] {
		if err := n.Wait(); err == nil || !strings.Contains(n.Log(), "removed or replaced") {
			t.Errorf("%s ended with %v", n.Name, err)
		}
	}
}

func TestVotersWriteTheirRemovedKeysAgain(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	for _, n := range c.Voters {
		keys := filepath.Join(n.DataDir, "keys", "signing")
		testkit.Must(t, os.Remove(keys))
		c.Await(func() error {
			_, err := os.Stat(keys)
			return err
		})
	}
	for _, n := range c.Voters {
		n.Kill()
	}
	for _, n := range c.Voters {
		n.Start()
	}
	c.Fill(1, 0)
}
