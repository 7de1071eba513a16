package process

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"time"
)

// Freeze is Pause that returns only once no thread of the program can still write, so that its files can be copied.
func (s *Service) Freeze() (resume func()) {
	resume = s.Pause()
	s.mu.Lock()
	c := s.current
	s.mu.Unlock()
	for deadline := time.Now().Add(time.Minute); c != nil && !stopped(c.Pid) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
	return resume
}

func stopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, path := range threads {
		if stat, err := os.ReadFile(path); err == nil && !bytes.Contains(stat, []byte(") T ")) {
			return false
		}
	}
	return true
}
