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
	"tally/internal/credentials/enrol"
	"tally/internal/net/frame/protoframe"
	"tally/internal/net/transport"
	"tally/verify"
)

const (
	// A learner shows a log that stands within speakAfter and one look. That is half of the voters' wait for witnesses.
	speakAfter  = 875 * time.Millisecond
	lookEvery   = 125 * time.Millisecond
	reportEvery = time.Second
	reportTime  = 5 * time.Second
	// A log that takes none of the voters' blocks for slowTime may be of another history.
	slowTime = 10 * time.Second
)

// AsStranger shows a report with no credential, and returns the newest epoch that the node knows.
type AsStranger func(ctx context.Context, address string, t enrol.Report) (knownEpoch uint64, err error)

// KeepReporting shows the learner's certificate to the voters and the seeds for as long as its log stands still, until ctx ends.
// sealedTime is that of the newest block that it has heard of. While that rises the voters go on, and the learner is only slow.
func (m *Memory) KeepReporting(ctx context.Context, web *http.Client, asStranger AsStranger, seeds []string, sealedTime func() int64) error {
	for ctx.Err() == nil {
		view := m.replica.View()
		moved := func() bool { return m.replica.View().Certificate != view.Certificate }
		// Counting looks leaves out the learner's own pauses, after which a herd would call the voters before it read their blocks.
		for since, sealed, still := time.Now(), sealedTime(), time.Duration(0); !moved() && still < speakAfter; {
			if !wait.Sleep(ctx, lookEvery) {
				return nil
			}
			still += lookEvery
			if newest := sealedTime(); newest > sealed && time.Since(since) < slowTime {
				sealed, still = newest, 0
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
			calls.Go(func() { m.reportTo(standing, web, asStranger, address) })
		}
		for !moved() && wait.Sleep(ctx, lookEvery) {
		}
		stop()
		calls.Wait()
		web.CloseIdleConnections()
	}
	return nil
}

// reportTo repeats itself, since the voter may restart. It ignores failures: the voter may be down, or of an earlier build.
// A voter that was restored from before a new CA refuses this learner, or is refused by it. But a certificate proves itself.
func (m *Memory) reportTo(ctx context.Context, web *http.Client, asStranger AsStranger, address string) {
	voter := tallyv1connect.NewAdminServiceClient(connect.NewClient(connecthttp.NewTransport(web, "https://"+address, protoframe.CheckingAnswers())))
	for known := uint64(m.replica.View().Trust.History().Membership().Epoch); ctx.Err() == nil; {
		began := time.Now()
		calling, cancel := context.WithTimeout(ctx, reportTime)
		response, err := voter.Depose(transport.Eagerly(calling, reportEvery), &tallyv1.DeposeRequest{Testimony: m.Report(known)})
		theirs := response.GetKnownEpoch()
		if code := connect.CodeOf(err); err != nil && code != connect.CodeUnimplemented && code != connect.CodeResourceExhausted {
			theirs, err = asStranger(calling, address, m.briefReport(known))
		}
		cancel()
		if err == nil && theirs < known {
			known = theirs
			continue
		}
		wait.Sleep(ctx, reportEvery-time.Since(began))
	}
}

// briefReport ends with the certificate of the first handover that a stranger's request has no room for.
func (m *Memory) briefReport(knownEpoch uint64) enrol.Report {
	view := m.replica.View()
	t, room := enrol.Report{Certificate: view.Certificate.Append(nil)}, enrol.MaxHandovers
	for _, h := range view.Trust.History().Handovers() {
		if uint64(h.Membership.Epoch) <= knownEpoch {
			continue
		}
		raw := h.Append(nil)
		if room -= len(raw); room < 0 {
			t.Certificate = h.Certificate.Append(nil)
			break
		}
		t.Handovers = append(t.Handovers, raw)
	}
	return t
}
