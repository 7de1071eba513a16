package operator_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"
	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/node/config"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// busyCandidate has a log that stands still. It works until a time, and then fails in a way that ends a replacement.
type busyCandidate struct {
	tallyv1connect.UnimplementedAdminServiceHandler
	mu     sync.Mutex
	status *tallyv1.NodeStatus
	work   func(*tallyv1.StateStatus)
	until  time.Time
}

func (b *busyCandidate) GetStatus(context.Context, *tallyv1.GetStatusRequest) (*tallyv1.GetStatusResponse, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.work(b.status.GetState())
	status := proto.CloneOf(b.status)
	if time.Now().After(b.until) {
		status.Alarms = []*tallyv1.Alarm{{Code: "state_mismatch", Detail: "its work is over"}}
	}
	return &tallyv1.GetStatusResponse{Node: status}, nil
}

func TestReplaceWaitsWhileTheCandidateFetchesASnapshotOrIDs(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	d := candidate(c, "d")
	busy := &busyCandidate{status: d.Status()}
	busy.status.LogTimeMs = 0
	d.Stop()
	server, web := connect.NewServer(), http.NewServeMux()
	tallyv1connect.RegisterAdminServiceHandler(server, busy)
	connecthttp.Mount(web, server)
	party := logtest.Must(logtest.Must(config.ReadNode(d.Dir)).Load())
	listener := logtest.Must(new(net.ListenConfig).Listen(t.Context(), "tcp", d.Address))
	var serving sync.WaitGroup
	serving.Go(func() { _ = party.Transport(nil).Serve(t.Context(), listener, web) })
	t.Cleanup(serving.Wait)

	var looks uint64 // in this try, where a case counts them
	// On a starved host the command may give up at its first look, and so each case has more tries.
	ends := func(want string, lasts time.Duration, work func(*tallyv1.StateStatus)) {
		c.Await(func() error {
			busy.mu.Lock()
			busy.work, busy.until, looks = work, time.Now().Add(lasts), 0
			busy.mu.Unlock()
			if out := c.Run("replace", "a", "--with", d.Address, "--timeout", "2s"); !strings.Contains(out.Stderr, want) {
				return errors.New(out.Stderr)
			}
			return nil
		})
	}
	ends("its work is over", 4*time.Second, func(s *tallyv1.StateStatus) { s.SnapshotFetchedBytes++ })
	ends("its work is over", 4*time.Second, func(s *tallyv1.StateStatus) { s.IdsProgress++ })
	// A node shows the bytes of its last snapshot until it begins the next, which stays below them here.
	ends("its work is over", 4*time.Second, func(s *tallyv1.StateStatus) {
		switch looks++; looks {
		case 1:
			s.SnapshotFetchedBytes = 5 << 20
		case 2:
			busy.status.VerifiedIndex++
		case 3:
		default:
			s.SnapshotFetchedBytes = looks
		}
	})
	ends("is not catching up", time.Minute, func(s *tallyv1.StateStatus) { s.SnapshotFetchedBytes ^= 1 })
}
