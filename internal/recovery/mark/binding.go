package mark

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"

	"tally/internal/storage/disk"
)

// Digest stands for a host, a boot or a file.
type Digest = [sha256.Size]byte

// Boot names this boot of the kernel. Containers share their host's.
func Boot() (Digest, error) {
	id, err := fs.ReadFile(machine{}, "proc/sys/kernel/random/boot_id")
	if err != nil {
		return Digest{}, fmt.Errorf("a rollback marker needs the kernel's boot id: %w", err)
	}
	return sha256.Sum256(id), nil
}

// Host names this machine across its boots. Clones of one image often share a machine id, so the
// host name and the addresses of the network cards count too. A change of any makes another host.
func Host() Digest { return hostIn(machine{}) }

// machine is this host's files. It waits for a descriptor, since a file that could not be read would make another host.
type machine struct{}

func (machine) Open(name string) (fs.File, error) {
	return disk.WithDescriptor(func() (fs.File, error) { return os.DirFS("/").Open(name) })
}

// hostFile is for a container that sees no network card of its host: a file that the host mounts there, and that names it.
const hostFile = "etc/tally-host-id"

func hostIn(root fs.FS) Digest {
	read := func(name string) []byte {
		text, _ := fs.ReadFile(root, name) // A container has no machine id.
		return text
	}
	own := read(hostFile)
	cards, _ := fs.Glob(root, "sys/class/net/*/device") // The pattern is well formed.
	for _, card := range cards {
		own = append(own, read(path.Join(path.Dir(card), "address"))...)
	}
	// An image can carry a machine id and a name to any host. With no sign of the machine itself, another boot is another host.
	if len(bytes.TrimSpace(own)) == 0 {
		own = read("proc/sys/kernel/random/boot_id")
	}
	return sha256.Sum256(slices.Concat(read("etc/machine-id"), read("proc/sys/kernel/hostname"), own))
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
