package rig

import (
	"os"
	"strings"
	"testing"
)

// The checker imports nothing of Tally's, so only this keeps a reworded line from switching the check off.
func TestAVoterStillLogsTheWordsThatAreLookedFor(t *testing.T) {
	source, err := os.ReadFile("../../../voter/voter.go")
	if err != nil || !strings.Contains(string(source), differentTail) {
		t.Errorf("the voter does not log %q: %v", differentTail, err)
	}
}
