package health

import (
	"context"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

// watcher is the caller's end of a watch.
type watcher struct {
	service string
	status  atomic.Int32
}

func (w *watcher) SendHeaders() error { return nil }

func (w *watcher) Receive(message any) error {
	request := message.(*dynamicpb.Message)
	request.Set(request.Descriptor().Fields().Get(0), protoreflect.ValueOfString(w.service))
	return nil
}

func (w *watcher) Send(message any) error {
	response := message.(*dynamicpb.Message)
	w.status.Store(int32(response.Get(response.Descriptor().Fields().Get(0)).Enum()))
	return nil
}

func watch(ctx context.Context, rpc *connect.Server, service string) *watcher {
	w := &watcher{service: service}
	go func() { _ = rpc.Call(ctx, "/grpc.health.v1.Health/Watch", nil, w) }()
	return w
}

func TestIdleWatchesCostNoMoreThanOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var looks atomic.Int64
		var reason atomic.Value
		reason.Store("")
		rpc := connect.NewServer()
		Service{Stuck: func() string { return "" }, NotReady: func() string { looks.Add(1); return reason.Load().(string) }}.Register(rpc)
		first, leave := context.WithCancel(t.Context())
		watch(first, rpc, "")
		synctest.Wait()
		long, alive := watch(t.Context(), rpc, strings.Repeat("x", 4<<20)), watch(t.Context(), rpc, Liveness)
		want := map[*watcher]protoreflect.EnumNumber{long: serviceUnknown, alive: serving}
		for range 100 {
			want[watch(t.Context(), rpc, "grpc.health.v1.Health")] = notServing
		}
		synctest.Wait()
		leave() // Another must look in its place.

		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		looks.Store(0)
		time.Sleep(10 * watchEvery)
		runtime.ReadMemStats(&after)
		if copied := after.TotalAlloc - before.TotalAlloc; looks.Load() > 12 || copied > 4<<20 {
			t.Errorf("in ten periods they looked at the node %d times, and allocated %d KiB", looks.Load(), copied>>10)
		}

		reason.Store("catching up")
		time.Sleep(2 * watchEvery)
		for w, status := range want {
			if got := w.status.Load(); got != int32(status) {
				t.Fatalf("the watch of %.30q has the status %d, want %d", w.service, got, status)
			}
		}
	})
}
