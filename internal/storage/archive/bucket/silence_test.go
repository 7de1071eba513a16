package bucket

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

// hanging is a folder whose reads block, whatever their context says.
type hanging struct {
	Bucket
	calls  atomic.Int64
	resume chan struct{}
}

func (h *hanging) Get(context.Context, string, int64, int64) ([]byte, error) {
	h.calls.Add(1)
	<-h.resume
	return nil, nil
}

func TestAHungFolderKeepsNoCallerAndFewThreads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		inner := &hanging{resume: make(chan struct{})}
		d := newDetached(inner)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var callers sync.WaitGroup
		for range 3 * maxCalls {
			callers.Go(func() {
				if _, err := d.Get(ctx, "a", 0, 1); !errors.Is(err, context.DeadlineExceeded) {
					t.Errorf("a caller that gave up got %v", err)
				}
			})
		}
		callers.Wait()
		for range 1000 {
			if _, err := d.Get(t.Context(), "a", 0, 1); !errors.Is(err, errHung) {
				t.Errorf("a patient caller got %v", err)
			}
		}
		if calls := inner.calls.Load(); calls > maxCalls {
			t.Errorf("%d calls hang", calls)
		}
		close(inner.resume)
		synctest.Wait()
		if _, err := d.Get(t.Context(), "a", 0, 1); err != nil {
			t.Errorf("once it is back: %v", err)
		}
	})
}

type clientFunc func(*http.Request) (*http.Response, error)

func (f clientFunc) Do(r *http.Request) (*http.Response, error) { return f(r) }

func TestARequestIsGivenUpForSilenceAndNotForItsLength(t *testing.T) {
	for perByte, stalls := range map[time.Duration]bool{attemptTimeout / 2: false, 2 * attemptTimeout: true} {
		synctest.Test(t, func(t *testing.T) {
			link := clientFunc(func(r *http.Request) (*http.Response, error) {
				for body := iotest.OneByteReader(r.Body); r.Context().Err() == nil; time.Sleep(perByte) {
					if _, err := body.Read(make([]byte, 1)); errors.Is(err, io.EOF) {
						return &http.Response{Body: http.NoBody}, nil
					}
				}
				return nil, context.Cause(r.Context())
			})
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPut, "/", bytes.NewReader(make([]byte, 100)))
			response, err := watched{link, attemptTimeout, nil}.Do(request)
			if err == nil {
				err = response.Body.Close()
			}
			if stalls != os.IsTimeout(err) || !stalls && err != nil {
				t.Fatalf("with a byte every %v: %v", perByte, err)
			}
		})
	}
}
