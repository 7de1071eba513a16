package operator_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tally/client"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAClientNoticesAFalseResumeFromBeforeItsEpoch(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true})
	rollBack, user := copyVoters(t, c), c.Client("admin")
	c.Fill(100, 0)
	rebooted := c.Voters[2]
	rebooted.Stop()
	rebooted.LoseMark()
	rebooted.Start()
	c.AwaitVoting()
	logtest.Must(user.Certificate(c.Context(), client.Freshness{Barrier: true}))
	rollBack()
	forget(t, c)
	c.MustRun(resume("--no-witnesses")...)
	c.Await(func() error {
		ctx, cancel := context.WithTimeout(c.Context(), time.Second)
		defer cancel()
		if _, err := user.Certificate(ctx, client.Freshness{}); !errors.Is(err, client.ErrConflict) {
			return errors.Join(errors.New("it sees no conflict"), err)
		}
		return nil
	})
	testkit.Must(t, user.Trust().Conflict().Check(c.Genesis))
	if _, err := user.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}); !errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrUnknown) {
		t.Errorf("a command was sent all the same: %v", err)
	}
}
