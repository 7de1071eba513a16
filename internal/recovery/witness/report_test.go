package witness

import (
	"context"
	"errors"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/consensus/policy"
	"tally/internal/credentials/enrol"
	"tally/internal/replica"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

type sharedLog struct {
	stillLog
	view atomic.Pointer[replica.View]
}

func (l *sharedLog) View() *replica.View { return l.view.Load() }

// Voters that go back just after a block wait only so long, and may not know of this learner.
// Half of that wait is left for the call, and for a busy host.
func TestALearnerSpeaksUpWithinHalfOfTheVotersWait(t *testing.T) {
	trust := verify.NewTrust(logtest.New("witness").History())
	for phase := time.Millisecond; phase < 3*time.Second; phase += 70 * time.Millisecond {
		synctest.Test(t, func(t *testing.T) {
			var l sharedLog
			takeBlock := func() {
				view := &replica.View{Trust: trust}
				view.Certificate.Time = time.Now().UnixMilli()
				l.view.Store(view)
			}
			takeBlock()
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			shown := make(chan int64)
			asStranger := func(ctx context.Context, _ string, report enrol.Report) (uint64, error) {
				select {
				case shown <- logtest.Must(verify.ParseCertificate(report.Certificate)).Time:
				case <-ctx.Done():
				}
				return 0, errors.New("the voter is down")
			}
			go func() {
				_ = (&Memory{replica: &l}).KeepReporting(ctx, &http.Client{Transport: noNetwork{}}, asStranger, nil, func() int64 { return 0 })
			}()
			time.Sleep(phase)
			takeBlock()
			stood := time.Now()
			for <-shown != stood.UnixMilli() {
			}
			if took, most := time.Since(stood), policy.DefaultTiming().WitnessWait()/2; took > most {
				t.Errorf("it shows a block that came at %v only %v later, and not within %v", phase, took, most)
			}
		})
	}
}

type noNetwork struct{}

func (noNetwork) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("no network")
}
