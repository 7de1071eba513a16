//go:build knownbugs

package archive_test

import (
	"testing"

	"tally/internal/storage/archive"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/knownbugs"
)

func TestPacksAreServedThatWereSealedOnlyTogetherWithTwoThatAreLost(t *testing.T) {
	source, dir := sample(), t.TempDir()
	a := logtest.Must(archive.Open(dir, source.Genesis))
	save(t, a, source, 0, 5*pack)
	lose(t, a, dir, 3, 5)
	a = logtest.Must(archive.Open(dir, source.Genesis))
	reached, err := readBack(t, a, source, 0, 5*pack)
	if _, unsealed := a.Severed(t.Context(), source.History(), reached); reached < 3*pack && unsealed != nil {
		knownbugs.Show(t, "reads end at index %d: %v; %v", reached, err, unsealed)
	}
}
