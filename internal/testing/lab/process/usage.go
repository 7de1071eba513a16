package process

import (
	"os"

	"github.com/prometheus/procfs"
)

// Usage is what a service has used over all its runs, as the kernel counts it.
type Usage struct {
	CPUSeconds   float64
	BytesWritten int64
	// LogBytesWritten is the part of that in log files, where the caller knows it.
	LogBytesWritten int64
	// Memory is resident now, and PeakMemory is the most that any run had.
	Memory, PeakMemory int64
}

// Usage reads the service's counters.
func (s *Service) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.usage()
}

func (s *Service) usage() Usage {
	c := s.current
	if c == nil {
		return s.past
	}
	select {
	case <-c.exited: // its id may be another process's by now
	default:
		if now, err := usageOf(c.Pid); err == nil {
			c.last = now
		}
	}
	return Usage{
		CPUSeconds: s.past.CPUSeconds + c.last.CPUSeconds, BytesWritten: s.past.BytesWritten + c.last.BytesWritten,
		Memory: c.last.Memory, PeakMemory: max(s.past.PeakMemory, c.last.PeakMemory),
	}
}

// OwnUsage is what the lab's own process has used.
func OwnUsage() Usage {
	usage, _ := usageOf(os.Getpid())
	return usage
}

func usageOf(pid int) (Usage, error) {
	proc, err := procfs.NewProc(pid)
	if err != nil {
		return Usage{}, err
	}
	stat, err := proc.Stat()
	if err != nil {
		return Usage{}, err
	}
	status, err := proc.NewStatus()
	if err != nil {
		return Usage{}, err
	}
	io, _ := proc.IO() // a kernel may be built without it
	return Usage{
		CPUSeconds: stat.CPUTime(), BytesWritten: int64(io.WriteBytes),
		Memory: int64(status.VmRSS), PeakMemory: int64(status.VmHWM),
	}, nil
}
