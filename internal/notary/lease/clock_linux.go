package lease

import (
	"time"

	"golang.org/x/sys/unix"
)

// sinceBoot is shared by the processes of one boot, and runs on while the host is suspended.
func sinceBoot() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &now); err != nil {
		panic("lease: this kernel lacks CLOCK_BOOTTIME, which every one that runs Go has: " + err.Error())
	}
	return time.Duration(now.Nano())
}
