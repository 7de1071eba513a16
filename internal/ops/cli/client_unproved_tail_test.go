package cli_test

import (
	"strings"
	"testing"

	"tally/internal/testing/kit/testcluster"
)

func TestOnlyAnUnprovedTailIsMarked(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	for flag, marked := range map[string]bool{"--unproved": true, "--unproved=false": false} {
		if out := c.Run("tail", "--from", "0", "--until", "1", flag); out.Code != 0 || strings.Contains(out.Stderr, "Not proved") != marked {
			t.Errorf("with %s: %+v", flag, out)
		}
	}
}
