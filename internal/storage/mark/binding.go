package mark

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
)

// Digest stands for a host, a boot or a file.
type Digest = [sha256.Size]byte

// Boot names this boot of the kernel. Containers share their host's.
func Boot() (Digest, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return Digest{}, fmt.Errorf("a continuity mark needs the kernel's boot id: %w", err)
	}
	return sha256.Sum256(id), nil
}

// Host names this machine across its boots. Clones of one image often share a machine id, so the
// host name and the addresses of the network cards count too. A change of any makes another host.
func Host() Digest {
	sources := []string{"/etc/machine-id", "/proc/sys/kernel/hostname"}
	cards, _ := filepath.Glob("/sys/class/net/*/device") // The pattern is well formed.
	for _, card := range cards {
		sources = append(sources, filepath.Join(filepath.Dir(card), "address"))
	}
	var all []byte
	for _, source := range sources {
		text, _ := os.ReadFile(source) // A container has no machine id, and the rest still names it.
		all = append(all, text...)
	}
	return sha256.Sum256(all)
}

// inode is what the kernel says of a file.
type inode struct {
	place   []byte // its device and number
	changed any    // its change time
	owner   int
}

// placeOf names a file, whatever is written to it.
func placeOf(file inode) Digest { return sha256.Sum256(file.place) }

// bindingOf is what a copy of a mark cannot keep. A store through a mapping leaves a file's change time alone, while
// every system call that writes the file moves it, and none can set it. So cp -a voids even the very same inode.
func bindingOf(boot Digest, file inode) Digest {
	return sha256.Sum256(fmt.Appendf(nil, "%v %s %v", boot, file.place, file.changed))
}
