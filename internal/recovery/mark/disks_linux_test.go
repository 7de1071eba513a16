package mark

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	testkit "tally/internal/testing/kit"
)

func TestPartitionsAndLogicalVolumesOfOneDiskShareIt(t *testing.T) {
	sys := t.TempDir()
	for _, dir := range []string{"block", "sda/sda1/partition", "sda/sda2/partition", "sdb/sdb1/partition", "dm-0/slaves", "dm-1/slaves"} {
		testkit.Must(t, os.MkdirAll(filepath.Join(sys, dir), 0o700))
	}
	for link, target := range map[string]string{
		"block/8:1": "sda/sda1", "block/8:2": "sda/sda2", "block/8:17": "sdb/sdb1", "block/254:1": "dm-1", "dm-1/slaves/dm-0": "dm-0", "dm-0/slaves/sda2": "sda/sda2",
	} {
		testkit.Must(t, os.Symlink(filepath.Join(sys, target), filepath.Join(sys, link)))
	}
	sda1, network := unix.Mkdev(8, 1), unix.Mkdev(0, 50)
	for pair, want := range map[[2]uint64]bool{
		{sda1, unix.Mkdev(8, 2)}: true, {sda1, unix.Mkdev(254, 1)}: true, {network, network}: true,
		{sda1, unix.Mkdev(8, 17)}: false, {sda1, network}: false, {network, unix.Mkdev(0, 51)}: false,
	} {
		if shareDiskIn(filepath.Join(sys, "block"), pair[0], pair[1]) != want {
			t.Errorf("the devices %x share a disk: %v", pair, !want)
		}
	}
}
