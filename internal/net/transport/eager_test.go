package transport

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

func TestAnEagerDialFindsAHostThatLeftEarlierAttemptsUnanswered(t *testing.T) {
	var attempts atomic.Int32
	want, _ := net.Pipe()
	dialer := New(Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		if attempts.Add(1) == 4 {
			return want, nil
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if got, err := dialer.dialRaw(Eagerly(ctx, time.Millisecond), "voter:7400"); got != want {
		t.Errorf("after %d attempts: %v", attempts.Load(), err)
	}
}
