//go:build !amd64 || purego

package multisha

func (*Batch) hashPairs() (jobs int) { return 0 }
