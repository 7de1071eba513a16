package hugepage

import "golang.org/x/sys/unix"

// advise may be refused, and the memory then has small pages.
// The memory must be all zeros. If the heap has used it before, it has small pages already, so those are given back.
func advise(memory []byte) {
	if unix.Madvise(memory, unix.MADV_HUGEPAGE) == nil {
		_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	}
}
