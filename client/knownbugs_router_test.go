//go:build knownbugs

package client

import (
	"testing"

	"tally/internal/testing/knownbugs"
)

func TestLeavesASlowPathWithAShortBacklog(t *testing.T) {
	const commands = 500
	if _, saved := sendOverSlowPath(t, commands, false); saved < commands {
		knownbugs.Show(t, "%d of %d commands got past one slow path in five seconds", saved, commands)
	}
}
