package operator_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"tally/internal/base/wire"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestALearnerThatIsAccusedOrDeadIsNamedUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 2})
	c.Await(func() error {
		if status := c.Run("status").Stdout; !strings.Contains(status, "stripe 2") {
			return fmt.Errorf("the learners have no stripes yet:\n%s", status)
		}
		return nil
	})
	accused := c.Learners[0]
	party := logtest.Must(logtest.Must(config.ReadNode(c.Learners[1].Dir)).Load())
	conn, err := party.Transport(nil).Dial(t.Context(), c.Voters[0].Address, transport.Mesh)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	// These are an empty hello and a complaint of a lie, as the other learner would send them.
	hello, complaint := make(wire.Writer, 1+4+1+8), wire.Writer{12, 0, 0, 0, 0}
	complaint.Text(accused.Name)
	complaint.Bool(true)
	if err := errors.Join(frame.Write(conn, hello), frame.Write(conn, complaint)); err != nil {
		t.Fatal(err)
	}
	c.AwaitAlarm(accused.Name, "learner_lies")

	accused.Kill()
	c.AwaitAlarm(accused.Name, "learner_unreachable")
	c.MustFail(exitFailed, []string{"forget", "nobody"}, "no learner named")
	c.MustRun("forget", accused.Name)
	c.AwaitCleared("learner_lies")
}
