//go:build knownbugs

package successor_test

import (
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestAFollowerIsRefusedAnAncestorsIndexThatTheSuccessorHasPassed(t *testing.T) {
	d, cursor := outliveACursor(t)
	d.Fill(int(cursor), 0)
	d.submit(pay(3))
	if firstPosting(d, d.Client("admin"), cursor) == nil {
		knownbugs.Show(t, "the stream goes on from entry %d, and never shows the successor's first payment", cursor)
	}
}
