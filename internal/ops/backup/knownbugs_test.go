//go:build knownbugs

package backup

import (
	"path/filepath"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/knownbugs"
)

func TestAnotherHistoryIsFoundBehindDamage(t *testing.T) {
	n, other := forked(t)
	to := n.bringBackup(other)
	for _, name := range []string{"checkpoint.1", "checkpoint.2", "log/0000000000000000.seg"} {
		testkit.Must(t, n.fs.Remove(filepath.Join(data, name)))
	}
	if n.restore(to) == nil {
		knownbugs.Show(t, "the entries of the node's own history were deleted")
	}
}
