package bulk_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// A slow clock does this, and a run on a true one finishes the file.
func TestALineWhoseNewIDHasExpiredIsNotStuck(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	job := bulk.Job{Client: c.Client("admin"), Patience: time.Minute}
	if err := job.StopAt(c.Context(), client.ErrExpired); errors.Is(err, bulk.ErrStuck) || !errors.Is(err, client.ErrExpired) {
		t.Error(err)
	}
}

func TestEveryExpiredIDIsNamedHoweverLongTheLookupsTake(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Horizon: 5 * time.Second})
	const count = 400
	var text strings.Builder
	for range count {
		fmt.Fprintf(&text, `{"opaque": "note", "id": "%v"}`+"\n", client.NewID())
	}
	later, admin := client.NewID(), c.Client("admin")
	c.Await(func() error {
		c.Run("submit", "The boundary moves only past ids in the log.")
		if now, err := admin.Certificate(c.Context(), client.Freshness{}); err != nil || now.Forgotten <= later.Time() {
			return errors.New("the ids are still taken")
		}
		return nil
	})
	runSlowly(t, c, 16*time.Microsecond, text.String(), func(job *bulk.Job) error {
		s, err := job.StopUnsent(c.Context())
		if errors.Is(err, bulk.ErrStuck) && slices.Equal(s.Expired, bulk.Lines{{1, count}}) {
			return nil
		}
		return err
	})
}

// A process that is suspended for longer than the horizon wakes up like this.
func TestALineWithAnOldIDThatWasOnlyUnansweredIsNotStuck(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	job := jobOf(t, c.Client("admin"), `{"opaque": "note"}`)
	logtest.Must(job.Client.Submit(c.Context(), client.Command{ID: client.NewID(), Opaque: true}))
	for _, voter := range c.Voters {
		voter.Pause()
	}
	job.Patience = 200 * time.Millisecond
	id := client.NewID()
	id[1]++ // No voter takes it, as with an old one, which only an old cluster has forgotten.
	err := job.SendAndStop(c.Context(), id, func() {
		for _, voter := range c.Voters {
			voter.Resume()
		}
		job.Patience = testcluster.Patience
	})
	if err == nil || errors.Is(err, bulk.ErrStuck) {
		t.Error(err)
	}
}
