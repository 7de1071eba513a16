package backup

import (
	"context"
	"io"
	"time"

	"golang.org/x/time/rate"
)

// busyRate, in bytes a second, is what a backup slows to on a busy machine. At three times the reference load it still gains on retention.
const busyRate = 128 << 20

// pace lets a backup run freely while spans take their usual time. They take longer when they
// queue for the node's disk or its processors, which is when the node waits for the backup too.
type pace struct{ gauge gauge }

func newPace() *pace { return &pace{gauge{maxRest: spanBytes * time.Second / busyRate}} }

// rest returns the pause after a span, given how long it took and whether the backup's own disk lags.
func (p *pace) rest(took time.Duration, bytes int, behind bool) time.Duration {
	rest := max(time.Duration(bytes)*time.Second/busyRate-took, 0)
	if gauged := p.gauge.note(took); !behind {
		rest = min(rest, gauged)
	}
	return rest.Truncate(time.Millisecond) // A timer fires up to a millisecond late.
}

// limit is the operator's bound on bytes a second.
type limit struct{ *rate.Limiter }

func newLimit(bytesPerSecond int64) limit {
	if bytesPerSecond == 0 {
		return limit{rate.NewLimiter(rate.Inf, spanBytes)}
	}
	return limit{rate.NewLimiter(rate.Limit(bytesPerSecond), spanBytes)}
}

func (l limit) wait(ctx context.Context, n int) (err error) {
	for ; n > 0 && err == nil; n -= spanBytes {
		err = l.WaitN(ctx, min(n, spanBytes))
	}
	return err
}

type limitedWriter struct {
	io.Writer
	taking taking
}

func (w limitedWriter) Write(p []byte) (int, error) {
	if err := w.taking.limit.wait(w.taking.ctx, len(p)); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}
