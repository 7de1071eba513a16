package successor_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/testcluster"
)

// outliveACursor founds a successor on a voter that was behind, and gives the index at which a follower of the lost ones would resume.
func outliveACursor(t *testing.T) (d *drill, cursor uint64) {
	t.Parallel()
	d = newDrill(t, testcluster.Options{})
	d.Voters[0].Stop()
	d.Fill(1000, 0)
	cursor = d.submit(pay(1)).Index + 1
	d.Voters[1].Kill()
	d.Voters[2].Kill()
	d.fence(d.Voters[0])
	voters := d.planVoters("d", "e")
	d.mustFound(d.found(voters...))
	d.begin(d.Voters[:1], voters...)
	d.submit(pay(2))
	return d, cursor
}

func TestAFollowerIsRefusedAnIndexThatTheSuccessorHasNotReached(t *testing.T) {
	d, cursor := outliveACursor(t)
	admin := d.Client("admin")
	d.Await(func() (err error) { // The refusal needs a barrier, which a busy machine may not pass in time.
		if err = firstPosting(d, admin, cursor); errors.Is(err, client.ErrInvalid) {
			return nil
		}
		return errors.Join(errors.New("it was not refused"), err)
	})
	next := d.submit(pay(3)).Index
	for posting, err := range admin.Movements(d.Context(), []uint64{1}, next) {
		if err != nil || posting.Index != next {
			t.Errorf("from an index of its own: entry %d, %v", posting.Index, err)
		}
		break
	}
}

func firstPosting(d *drill, c *client.Client, from uint64) error {
	ctx, cancel := context.WithTimeout(d.Context(), 5*time.Second)
	defer cancel()
	for _, err := range c.Movements(ctx, []uint64{1}, from) {
		return err
	}
	return nil
}
