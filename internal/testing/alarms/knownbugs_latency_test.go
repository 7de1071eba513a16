//go:build knownbugs

package alarms_test

import (
	"testing"

	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestSlowCommandsNameADiskThatHoldsUpTheirDrafts(t *testing.T) {
	mustNameASlowDisk(t, testcluster.Options{}, knownbugs.Show)
}
