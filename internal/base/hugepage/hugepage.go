// Package hugepage makes large tables that are read at random cheaper to reach.
// It only advises the system, so a table behaves the same whether or not it gets huge pages.
package hugepage

import "unsafe"

// Make is make([]T, n) in huge pages, where the system has them. The collector frees it as any other slice.
func Make[T any](n int) []T {
	table := make([]T, n)
	if size := uintptr(n) * unsafe.Sizeof(*new(T)); size >= pageSize {
		start := unsafe.Pointer(&table[0])
		skipped := -uintptr(start) % pageSize // Only whole huge pages are the table's alone.
		if whole := (size - skipped) / pageSize * pageSize; whole > 0 {
			advise(unsafe.Slice((*byte)(unsafe.Add(start, skipped)), whole))
		}
	}
	return table
}

const pageSize = 2 << 20
