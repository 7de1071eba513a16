//go:build knownbugs

package retention

import (
	"testing"

	"tally/internal/storage/disk"
	"tally/internal/testing/knownbugs"
)

func TestPartOfALostPackIsServedFromALogThatWasSetAside(t *testing.T) {
	h := forgetfulHistory(100)
	objects, _ := h.archived(t)
	s := open(t, h.retaining(disk.NewMem(), objects))
	h.jump(t, s, 8, 2*pack+7) // Less than a pack.
	objects.lose(t, "*00000.*")
	follow(s, 5*pack, false)
	_ = retainAll(s) // It reports the loss.
	if _, err := s.Record(0); err != nil {
		knownbugs.Show(t, "%v is set aside, and entry 0 is not served: %v", setAsideIn(s.options.FS), err)
	}
}
