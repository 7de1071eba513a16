//go:build !linux

package voter

import "time"

// suspended is not known here, so a suspension looks like a step of the clock.
func suspended() time.Duration { return 0 }
