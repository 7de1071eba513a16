package store

import (
	"os"
	"strings"
	"syscall"
)

// trial chooses ways of writing segments, to compare them with BenchmarkSharedDisk.
var trial = os.Getenv("TALLY_STORE_TRIAL")

func trying(name string) bool { return strings.Contains(trial, name) }

// prepare applies the trial to a voter's new segment.
func (s *segments) prepare(name string) (flag int) {
	if !s.voter.Load() {
		return 0
	}
	if f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|syscall.O_DIRECT, 0o600); err == nil {
		defer f.Close()
		if trying("allocate") {
			_ = syscall.Fallocate(int(f.Fd()), 0, 0, int64(s.length))
		}
		zeros := make([]byte, maxChunk)
		for at := int64(0); trying("zero") && at < int64(s.length); at += maxChunk {
			_, _ = f.WriteAt(zeros, at)
		}
	}
	if trying("direct") {
		return syscall.O_DIRECT
	}
	return 0
}
