package alarms_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tally/client"
	"tally/internal/replica/snapshot"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func saveOne(c *testcluster.Cluster) {
	logtest.Must(c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
}

// It could store no block, and the snapshot that it then takes would leave its votes with no log to replay them on.
func TestAVoterThatStartsWithNoStateVotesOnlyOnceItHasOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Args: []string{"--archive", t.TempDir(), "--retain", "1MiB"}})
	lender, third := c.Voters[1], c.Voters[2]
	c.Prune(1, c.Voters...)
	third.Stop()
	saveOne(c) // So the first voter has all that the lender has, and needs no block to vote.
	c.Voters[0].Kill()
	a := newHost(t, c, c.Voters[0])
	testkit.Must(t, os.RemoveAll(filepath.Join(a.DataDir, snapshot.Dir)))
	healed := make(chan struct{})
	a.disk.Set(func(op, name string) error {
		if op == "write" && strings.Contains(name, snapshot.Dir) {
			<-healed
		}
		return nil
	})
	a.start()
	heal := sync.OnceFunc(func() { close(healed) })
	defer heal()
	a.AwaitOwnAlarm("state_missing")
	brief, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	if receipt, err := c.Client("admin", lender).Submit(brief, client.Command{ID: client.NewID(), Opaque: true}); err == nil {
		t.Errorf("with no state, it has signed entry %d", receipt.Index)
	}
	heal()
	a.AwaitCleared("state_missing")
	saveOne(c)
}

func TestAVoterThatLosesItsStateVotesAgainOnlyOnceItHasOne(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Machine: counter.Name, Args: []string{counter.Flag + "sound"}})
	outvoted, release := c.Voters[2], filepath.Join(t.TempDir(), "release")
	outvoted.Stop()
	outvoted.Start(counter.Flag + "slips=" + release) // Its rebuild waits for that file.
	outvoted.AwaitReady()
	c.MustRun("submit", "--apply", "odd")
	outvoted.AwaitOwnAlarm("state_outvoted")
	c.Voters[1].Stop()
	c.Voters[0].AwaitOwnAlarm("no_quorum")
	testkit.Must(t, os.WriteFile(release, nil, 0o600))
	saveOne(c)
}
