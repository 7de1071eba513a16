package diskfaults_test

import (
	"context"
	"os"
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
