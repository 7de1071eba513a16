//go:build !unix

package tuning

import "time"

// processorTime is not needed where no voter runs.
func processorTime() time.Duration { return 0 }
