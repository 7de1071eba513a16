package mark

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"
)

// shareDisk reports that two devices are one, or are partitions, logical volumes or arrays with a disk in common.
func shareDisk(a, b uint64) bool { return shareDiskIn("/sys/dev/block", a, b) }

func shareDiskIn(devices string, a, b uint64) bool {
	of := func(device uint64) []string {
		return disksUnder(filepath.Join(devices, fmt.Sprintf("%d:%d", unix.Major(device), unix.Minor(device))))
	}
	others := of(b)
	return a == b || slices.ContainsFunc(of(a), func(disk string) bool { return slices.Contains(others, disk) })
}

// disksUnder follows a block device's folder in sysfs down to whole disks. A network or pooled file system has no such folder.
func disksUnder(device string) (disks []string) {
	device, err := filepath.EvalSymlinks(device)
	if err != nil {
		return nil
	} else if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device = filepath.Dir(device)
	}
	parts, _ := os.ReadDir(filepath.Join(device, "slaves")) // A disk has none.
	if len(parts) == 0 {
		return []string{device}
	}
	for _, part := range parts {
		disks = append(disks, disksUnder(filepath.Join(device, "slaves", part.Name()))...)
	}
	return disks
}
