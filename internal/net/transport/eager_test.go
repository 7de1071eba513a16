package transport

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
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

// Hundreds of learners that are cut off each ask every voter so, and all their attempts would complete together.
func TestAnEagerRequestToASilentHostHasTwoAttemptsAtATimeAndLeavesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waiting atomic.Int32
		web := New(Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			waiting.Add(1)
			defer waiting.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		}}).HTTPClient()
		ctx, cancel := context.WithCancel(t.Context())
		request, _ := http.NewRequestWithContext(Eagerly(ctx, time.Second), http.MethodGet, "https://voter:7400/", nil)
		go func() {
			if response, err := web.Do(request); err == nil {
				_ = response.Body.Close()
			}
		}()
		time.Sleep(4500 * time.Millisecond)
		during := waiting.Load()
		cancel()
		if synctest.Wait(); during != 2 || waiting.Load() != 0 {
			t.Errorf("%d attempts waited, and %d still do", during, waiting.Load())
		}
		time.Sleep(handshakeTimeout)
	})
}
