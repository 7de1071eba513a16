//go:build knownbugs

package alarms_test

import (
	"errors"
	"testing"

	"tally/client"
	"tally/internal/testing/knownbugs"
)

func TestVotersOnThreeHostsTakeCommandsAsSoonAsTheyWake(t *testing.T) {
	if err := submitAfterSleep(t, false); errors.Is(err, client.ErrUnknown) {
		knownbugs.Show(t, "the first command ends with: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}
