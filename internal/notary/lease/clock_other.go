//go:build !linux

package lease

import "time"

// sinceBoot stands in on systems where no node runs.
func sinceBoot() time.Duration { return time.Duration(time.Now().UnixNano()) }
