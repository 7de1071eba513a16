package alarms_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

// submitAfterSleep steps all three voters' clocks, as a pause of their virtual machines does, and sends a command of the new time.
func submitAfterSleep(t *testing.T, oneClock bool) error {
	c := testcluster.Start(t, testcluster.Options{})
	var hosts []*host
	for _, n := range c.Voters {
		n.Stop()
		h := newHost(t, c, n)
		h.oneClock, hosts = oneClock, append(hosts, h)
		h.start()
		h.awaitReady()
	}
	const slept = 8 * time.Hour
	for _, h := range hosts {
		h.ahead.Store(int64(slept))
	}
	for _, h := range hosts { // A user takes longer to wake than the voters.
		c.Await(func() error {
			if s := h.Status(); s.GetLogTimeMs() < time.Now().Add(slept/2).UnixMilli() && !slices.ContainsFunc(s.GetAlarms(), doubtsClock) {
				return errors.New("it has not noticed the step")
			}
			return nil
		})
	}
	id := verify.NewID(time.Now().Add(slept).UnixMilli(), [10]byte{1})
	_, err := c.Client("admin").Submit(c.Context(), client.Command{ID: id, Opaque: true})
	return err
}

func doubtsClock(a *tallyv1.Alarm) bool { return a.GetCode() == "clock_stepped" }

// That is how tally dev runs its voters.
func TestVotersThatShareAClockTakeCommandsAsSoonAsTheyWake(t *testing.T) {
	t.Parallel()
	if err := submitAfterSleep(t, true); err != nil {
		t.Fatal(err)
	}
}
