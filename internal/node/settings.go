package node

import (
	"fmt"
	"os"

	"tally/internal/base/atomicfile"
	"tally/internal/node/config"
)

// settleSettings makes durable what the next start needs from outside the data folder. An operator may have copied it a moment ago.
func settleSettings(settings config.Node) error {
	paths := config.Paths(settings)
	if program, err := os.Executable(); err == nil {
		paths = append(paths, program)
	}
	if err := atomicfile.Settle(paths...); err != nil {
		return fmt.Errorf("this node's files might not outlast a power cut; check the disk, and copy them again: %w", err)
	}
	return nil
}
