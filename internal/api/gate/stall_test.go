package gate

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/budget"
	"tally/internal/credentials/pki"
	"tally/internal/net/frame/protoframe"
)

func awaitEmpty(t *testing.T, pool *budget.Pool) {
	for pool.Status().Used != 0 && t.Context().Err() == nil {
		time.Sleep(time.Millisecond)
	}
}

func TestAStalledCallerLosesItsCall(t *testing.T) {
	g := New(budget.ForNode(budget.Limits{Descriptors: 1024}), false)
	g.patience = 100 * time.Millisecond
	failures := make(chan error)
	server := httptest.NewServer(g.Guard(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, err := io.ReadAll(r.Body)
		for err == nil {
			_, err = w.Write(make([]byte, 1<<20))
		}
		failures <- err
	})))
	defer server.Close()
	for request, want := range map[string]string{"Content-Length: 9\r\n\r\nhalf": "stalled after 4 bytes", "\r\n": "timeout"} {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		fmt.Fprint(conn, "POST / HTTP/1.1\r\nHost: node\r\n"+request)
		if err := <-failures; !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
		awaitEmpty(t, g.budget.Bytes)
	}
}

func TestANamesLongReadsQueueOnlyBehindEachOther(t *testing.T) {
	g := New(budget.Node{}, true)
	begin := func(ctx context.Context, name string) error {
		c, ctx := g.newCall(pki.WithIdentity(ctx, pki.Identity{Name: name}))
		t.Cleanup(c.close)
		return Spend(ctx, 1<<20)
	}
	for range g.turns.perName {
		if err := begin(t.Context(), "greedy"); err != nil {
			t.Fatal(err)
		}
	}
	if err := begin(t.Context(), "modest"); err != nil {
		t.Fatal(err)
	}
	if err := begin(t.Context(), "greedy"); err == nil || !strings.Contains(err.Error(), "have queued") {
		t.Errorf("got %v", err)
	}
}

func FuzzCountingNeverFails(f *testing.F) {
	f.Add([]byte(`{"a": [1, "\",", {}]}`))
	f.Add([]byte{0x0a, 2, 0x0a, 0, 0x22, 0})
	f.Fuzz(func(t *testing.T, raw []byte) {
		if max(jsonElements(raw), protoframe.Elements(raw, new(tallyv1.SubmitStreamRequest), maxElements)) > len(raw) {
			t.Error("counted more elements than bytes")
		}
	})
}

func TestOnlyALackOfRoomClosesSilentConnections(t *testing.T) {
	for length, want := range map[int64]bool{MaxRequest: true, MaxRequest + 1: false} {
		g := New(budget.Node{Bytes: budget.NewPool("bytes", MaxRequest)}, false)
		dropped := false
		g.dropSilent = func(context.Context) bool { dropped = true; return false }
		r, w := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", http.NoBody), httptest.NewRecorder()
		r.ContentLength = length
		g.Guard(http.HandlerFunc(sayOK)).ServeHTTP(w, r)
		if w.Code == http.StatusOK || dropped != want {
			t.Errorf("a request of %d bytes got status %d, and silent connections were closed: %v", length, w.Code, dropped)
		}
	}
}
