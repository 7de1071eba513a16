package successor_test

import (
	"fmt"
	"testing"
)

func TestANodeGoesOnWithoutADamagedAttachmentThatWasGivenUp(t *testing.T) {
	t.Parallel()
	d, full, index := spoilALostAttachmentsEntry(t, 0)
	d.Await(func() error {
		if got := d.Run("entry", fmt.Sprint(index), "--node", full.Address); got.Code != 0 {
			return fmt.Errorf("%s cannot serve entry %d: %+v", full.Name, index, got)
		}
		return nil
	})
	full.AwaitReady()
	full.AwaitCleared("disk_damaged")
}
