package tracedisk

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

const rateFile = "mib-per-second"

// platter is a disk of limited rate behind a cache. Writes return at once and drain in order,
// and a sync waits for all that came before it.
type platter struct {
	bytesPerSecond float64 // zero is no limit

	mu   sync.Mutex
	free time.Time
}

func openPlatter(control string) (*platter, error) {
	text, err := os.ReadFile(filepath.Join(control, rateFile))
	if err != nil {
		return nil, err
	}
	mib, err := strconv.ParseFloat(string(text), 64)
	return &platter{bytesPerSecond: mib * (1 << 20)}, err
}

func (p *platter) take(bytes int64) {
	if p.bytesPerSecond == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if now := time.Now(); p.free.Before(now) {
		p.free = now
	}
	p.free = p.free.Add(time.Duration(float64(bytes) / p.bytesPerSecond * float64(time.Second)))
}

func (p *platter) busyFor() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(time.Until(p.free), 0)
}
