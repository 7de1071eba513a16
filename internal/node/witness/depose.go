package witness

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wait"
	"tally/verify"
)

const (
	lookEvery   = 250 * time.Millisecond
	deposeEvery = time.Second
	deposeTime  = 5 * time.Second
)

// Depose shows the learner's certificate to the voters and the seeds for as long as its log stands still, until ctx ends.
func (m *Memory) Depose(ctx context.Context, web *http.Client, seeds []string) error {
	for ctx.Err() == nil {
		view := m.replica.View()
		moved := func() bool { return m.replica.View().Certificate != view.Certificate }
		for since := time.Now(); !moved() && time.Since(since) < stillAfter; {
			if !wait.Sleep(ctx, lookEvery) {
				return nil
			}
		}
		if view.Certificate == (verify.Certificate{}) || moved() {
			continue
		}
		addresses := slices.Clone(seeds)
		for _, seat := range view.Trust.History().Membership().Seats {
			addresses = append(addresses, seat.Address)
		}
		slices.Sort(addresses)
		standing, stop := context.WithCancel(ctx)
		var calls sync.WaitGroup
		for _, address := range slices.Compact(addresses) {
			calls.Go(func() { m.deposeAt(standing, web, address) })
		}
		for !moved() && wait.Sleep(ctx, lookEvery) {
		}
		stop()
		calls.Wait()
		web.CloseIdleConnections()
	}
	return nil
}

// deposeAt repeats itself, since the voter may restart. It ignores failures: the voter may be down, or of an earlier build.
func (m *Memory) deposeAt(ctx context.Context, web *http.Client, address string) {
	voter := tallyv1connect.NewAdminServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+address)))
	for known := uint64(m.replica.Trust().History().Membership().Epoch); ctx.Err() == nil; {
		calling, cancel := context.WithTimeout(ctx, deposeTime)
		response, err := voter.Depose(calling, &tallyv1.DeposeRequest{Testimony: m.Testify(known)})
		cancel()
		if err == nil && response.GetKnownEpoch() < known {
			known = response.GetKnownEpoch()
			continue
		}
		wait.Sleep(ctx, deposeEvery)
	}
}
