package bulk_test

import (
	"errors"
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
