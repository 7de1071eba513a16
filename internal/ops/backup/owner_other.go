//go:build !unix

package backup

// HandOver has nothing to do where there is no root.
func (Restored) HandOver(_, _ string) error { return nil }
