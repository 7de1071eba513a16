package operator_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestALearnerThatIsKilledInDoubtIsAWitnessWithinFiveSecondsOfItsBound(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1})
	learner := c.Learners[0]
	c.Await(func() error {
		mustSave(t, c, "open", learner)
		own := learner.Status().GetLogTimeMs()
		learner.AwaitWitness() // So its bound will be no earlier than own.
		learner.Kill()
		missed := mustSave(t, c, "pay Alice", c.Voters...)
		each(c.Voters, func(n *testcluster.Node) { n.Kill(); reboot(t, n) })
		each(c.Voters, start)
		learner.Start() // The log stands, so its doubt cannot end.
		c.Await(func() error {
			if learner.Status().GetVerifiedIndex() <= missed.Index {
				return errors.New("the learner has not copied what it missed")
			}
			return nil
		})
		learner.Kill()
		learner.Start()
		for _, n := range c.Voters {
			if ran := n.Status().GetLogTimeMs() - own; ran > 5000 {
				c.Resume()
				return fmt.Errorf("the machine is too slow to set this up: the log ran for %d ms without the learner", ran)
			}
		}
		return nil
	})
	if out := c.MustRun(resume()...); !strings.Contains(out, "1 of 1 learners") {
		t.Errorf("it says %q", out)
	}
}
