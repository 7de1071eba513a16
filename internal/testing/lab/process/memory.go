package process

import (
	"os"
	"runtime"
	"sync"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// FreeMemory is what the machine can still hand out, or zero if the kernel does not say.
func FreeMemory() uint64 {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	memory, err := proc.Meminfo()
	if err != nil || memory.MemAvailableBytes == nil {
		return 0
	}
	return *memory.MemAvailableBytes
}

// InMemory reports whether a folder's files never reach a disk.
func InMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

// Touch has the kernel provide memory now. On a VM, the first use of a page can take a millisecond.
func Touch(memory []byte) {
	var threads sync.WaitGroup
	page, shares := os.Getpagesize(), runtime.GOMAXPROCS(0)
	for share := range shares {
		threads.Go(func() {
			for i := len(memory) * share / shares; i < len(memory)*(share+1)/shares; i += page {
				memory[i] = 1
			}
		})
	}
	threads.Wait()
}

// WarmMemory touches and frees as much memory as nodes will take to store some bytes of commands, or half of what is free.
// A VM gets each page from its host at first use, which makes that write five to ten times slower.
func WarmMemory(bytes uint64) error {
	const heaps = 6 << 30 // of three nodes at their highest rate
	size := int(min(bytes+bytes/3+min(bytes, heaps), FreeMemory()/2))
	if size == 0 {
		return nil
	}
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // it only makes this quicker
	Touch(memory)
	return unix.Munmap(memory)
}
