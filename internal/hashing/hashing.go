// Package hashing does the bulk of a node's hashing, many messages at once. The formats are package verify's.
package hashing

import (
	"tally/internal/base/manysha"
	"tally/verify"
)

// ParseRun is verify.ParseRun.
func ParseRun(raw []byte) (verify.Run, error) {
	h := manysha.Get()
	defer h.Done()
	return verify.ParseRunWith(h, raw)
}

// At is verify.Run.At.
func At(run verify.Run, index uint64) verify.Run {
	h := manysha.Get()
	defer h.Done()
	return run.AtWith(h, index)
}
