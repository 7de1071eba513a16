//go:build knownbugs

package archivist

import (
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/testing/knownbugs"
)

func TestADeadVotersFindingOfALossLapses(t *testing.T) {
	r := record{place: "here", findings: map[string]finding{
		"a": {place: "here", size: archive.PackSize, incomplete: true},
		"b": {place: "here", size: 9 * archive.PackSize},
		"c": {place: "here", size: 8 * archive.PackSize},
	}}
	if size, doubted := r.checked(); doubted {
		knownbugs.Show(t, "learners do not prune, though two voters have since found the archive whole up to %d", size)
	}
}
