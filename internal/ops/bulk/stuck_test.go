package bulk_test

import (
	"errors"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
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
