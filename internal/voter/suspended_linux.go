package voter

import (
	"time"

	"golang.org/x/sys/unix"
)

// suspended is how long the host has been suspended since it booted, which the monotonic clock leaves out.
func suspended() time.Duration {
	var running, booted unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &running) != nil || unix.ClockGettime(unix.CLOCK_BOOTTIME, &booted) != nil {
		return 0
	}
	return time.Duration(booted.Nano() - running.Nano())
}
