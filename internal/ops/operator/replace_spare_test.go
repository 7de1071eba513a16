package operator_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
	"tally/internal/testing/kit/testcluster"
)

func TestASwapFindsItsLinksOpenAndAsksNoLearner(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	spare := c.AddNode("spare", pki.Voter)
	spare.Start()
	c.Await(func() error {
		for _, voter := range c.Voters[:3] {
			if !strings.Contains(voter.Log(), "linking to a candidate") {
				return errors.New(voter.Name + " has not called the spare")
			}
		}
		return nil
	})

	const learner = "learner.invalid:7400"
	_, party := c.Party("admin")
	c.Await(func() error { // A voter that is slow to answer is a reason to ask.
		var asked atomic.Bool
		party.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
			if address == learner {
				asked.Store(true)
				return nil, net.ErrClosed
			}
			return new(net.Dialer).DialContext(ctx, network, address)
		}
		o := operator.New(party.Transport(nil), c.Genesis, nil, []string{learner})
		defer o.Close()
		for range 3 {
			if _, err := o.SurveyVoters(c.Context()); asked.Load() || err != nil {
				return fmt.Errorf("a look at three voters at work asked a learner, or failed: %w", err)
			}
		}
		return nil
	})
	c.MustRun("replace", "b", "--with", spare.Address)
}
