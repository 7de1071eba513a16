package alarms_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/testcluster"
)

func TestAVoterThatAppliesNothingStaysInTheQuorumAndLosesNothingInACrash(t *testing.T) {
	t.Parallel()
	released := filepath.Join(t.TempDir(), "released")
	hangs := counter.Flag + "hangs=" + released
	c := testcluster.Start(t, testcluster.Options{Machine: counter.Name, Args: []string{counter.Flag + "sound"}})
	a, slow := c.Voters[0], c.Voters[1]
	slow.Stop()
	slow.Start(hangs)
	c.AwaitVoting()
	c.Notaries[2].Stop() // From here on only the slow voter's votes can save a command.
	_, err := c.Client("admin").Submit(c.Context(), client.Command{ID: client.NewID(), Data: []byte("odd")})
	testkit.Must(t, err)
	c.Fill(80, 1_000_000)
	slow.AwaitOwnAlarm("voter_applying_behind")

	end := a.Status().GetVerifiedIndex()
	for range 2 { // The slow voter's syncs for these cover the certificates of all before them.
		c.Fill(1, 1)
	}
	for _, voter := range c.Voters {
		voter.Kill()
	}
	slow.Start(hangs)
	slow.AwaitOwnAlarm("voter_applying_behind")
	testkit.Must(t, os.WriteFile(released, nil, 0o600))
	slow.AwaitCleared("voter_applying_behind")
	c.Await(func() error {
		if held := slow.Status().GetVerifiedIndex(); held < end {
			return fmt.Errorf("its own journal has given it %d of %d entries", held, end)
		}
		return nil
	})
}

func TestAVoterThatHasMissedMessagesCarriesTheLogOnlyOnceItHasCaughtUp(t *testing.T) {
	t.Parallel()
	released := filepath.Join(t.TempDir(), "released")
	c := testcluster.Start(t, testcluster.Options{Machine: counter.Name, Args: []string{counter.Flag + "sound"}})
	a, slow := c.Voters[0], c.Voters[1]
	slow.Stop()
	user, missed := c.Client("admin"), client.Command{ID: client.NewID(), Data: []byte("odd")}
	first, err := user.Submit(c.Context(), missed)
	testkit.Must(t, err)
	c.Fill(3000, 100)
	c.Voters[2].Stop()
	slow.Start(counter.Flag + "hangs=" + released)
	briefly, cancel := context.WithTimeout(c.Context(), 5*time.Second)
	defer cancel()
	if early, err := user.Submit(briefly, client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x")}); err == nil {
		t.Errorf("it has signed entry %d, and lacks entry %d", early.Index, first.Index)
	}
	testkit.Must(t, os.WriteFile(released, nil, 0o600))
	c.Fill(100, 100)
	again, err := c.Client("admin").Submit(c.Context(), missed)
	if testkit.Must(t, err); again.Index != first.Index {
		t.Errorf("a resend got index %d, and the receipt has %d", again.Index, first.Index)
	}
	c.StartLoad().Finish(a, slow)
}
