package hugepage

import "golang.org/x/sys/unix"

// advise may be refused, and the memory then has small pages.
func advise(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
