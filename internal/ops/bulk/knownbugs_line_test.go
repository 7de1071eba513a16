//go:build knownbugs

package bulk_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/ops/bulk"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestAFileGoesOnWhileOneResponseIsArriving(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	runSlowly(t, c, 100*time.Microsecond, strings.Repeat(`{"opaque": "note"}`+"\n", 500), func(job *bulk.Job) error {
		job.Patience = 1500 * time.Millisecond
		s, err := job.Run(c.Context())
		if s.Started && errors.Is(err, client.ErrUnknown) {
			knownbugs.Show(t, "it gave up while receipts were arriving")
			return nil
		}
		return err
	})
}
