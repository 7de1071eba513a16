// Package enrolment is a node's part in keeping credentials through the log.
//
// Every node checks its callers against the log's list of keys, puts the logged trust in force, proves it to whoever asks, and renews its own certificate.
// A seated voter also logs an admin's changes, and issues certificates with its issuing CA.
package enrolment

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/base/budget"
	"tally/internal/base/wait"
	"tally/internal/credentials/enrol"
	"tally/internal/credentials/pki"
	"tally/internal/replica"
	"tally/internal/state"
	"tally/verify"
)

// Config is the parts of a node that enrolment uses.
type Config struct {
	Keeper  *enrol.Keeper
	Replica *replica.Replica
	// Amend logs changes of facts. It is nil on a learner.
	Amend func(ctx context.Context, asker string, changes ...verify.Change) (uint64, error)
	// Unlisted, if set, hears of each holder that is refused because the log does not list its key.
	Unlisted func(pki.Identity)
	// Hear takes a report, and returns the newest epoch that the node knows. It is nil on a learner.
	Hear func(enrol.Report) uint64
	// SealedTime, if set, is the log time of the newest entries that the node may have relayed.
	SealedTime func() int64
	// Dir holds a voter's issuing keys.
	Dir    string
	Bytes  *budget.Pool
	Logger *slog.Logger
}

// Service is one node's enrolment.
type Service struct {
	Config
	credentials *pki.Credentials
	issuerFiles sync.Mutex
	unlogged    sync.Map // of fingerprint to *x509.Certificate
	rekeys      sync.Map // of name to *rate.Limiter
	callers     callers
	learned     atomic.Uint64 // the index at which the trust that is in force last changed
}

// New puts in force what the node's log says so far.
func New(config Config) *Service {
	s := &Service{Config: config, credentials: config.Keeper.Credentials, callers: newCallers()}
	s.credentials.SetListing(s.letsIn)
	s.learn(s.Replica.Facts())
	s.followVoters()
	return s
}

func trustIn(facts *state.Facts) (pki.Trust, error) {
	return enrol.ParseTrust(slices.Collect(facts.Of(verify.FactTrust)))
}

// learn puts the trust in the facts in force. It is cheap if that has been done.
func (s *Service) learn(facts *state.Facts) {
	changed := facts.Changed(verify.FactTrust)
	if s.learned.Load() == changed {
		return
	}
	logged, err := trustIn(facts)
	if err != nil {
		s.Logger.Error("the logged trust cannot be read, so only ca.pem counts; is this node's release too old?", "error", err)
	} else if !logged.IsEmpty() {
		s.credentials.Learn(logged)
	}
	s.learned.Store(changed)
}

// Run follows the logged trust and keeps the node's certificate current, until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var renewing sync.WaitGroup
	defer renewing.Wait()
	renewing.Go(func() { keepRenewed(ctx, s.due, s.renewOwn) })
	renewing.Go(func() { s.keepAheadOfTheLog(ctx) })
	renewing.Go(func() { s.keepLoggingRenewals(ctx) })
	renewing.Go(func() { s.keepNotingVoters(ctx) })
	renewing.Go(func() { s.keepListing(ctx) })
	if s.Amend != nil {
		renewing.Go(func() { s.keepLoggingBars(ctx) })
		renewing.Go(func() { s.keepClearingDoubts(ctx) })
	} else {
		renewing.Go(func() { s.keepProvingRevocations(ctx) })
	}
	renewing.Go(func() {
		keepReminding(ctx, func() int64 { return s.Replica.View().Time }, s.Keeper.HasReminder, s.Keeper.Remind)
	})
	for facts := range s.Replica.WatchFacts(ctx, verify.FactTrust) {
		s.learn(facts)
	}
	return nil
}

const (
	// A node whose log is further behind than lagging asks for the logged trust, once in laggingPause.
	lagging, laggingPause = 3 * time.Second, 5 * time.Second
	// Hundreds of learners may lag together, and would stay behind for their handshakes. So one that passes on nothing far
	// beyond what it knows asks about once in pauseEach for each learner, or as often as a client.
	pauseEach = 75 * time.Millisecond
)

// herdPause is the mean time between one learner's calls, or zero if the learners are too few to matter.
func (s *Service) herdPause() (pause time.Duration) {
	for range s.Replica.Facts().Of(verify.FactRoster) {
		pause = min(enrol.RefreshEvery, pause+pauseEach)
	}
	if pause <= laggingPause {
		return 0
	}
	return pause
}

// keepAheadOfTheLog gives a node that is behind the revocations at the end of the log. It may be relaying that end already.
func (s *Service) keepAheadOfTheLog(ctx context.Context) {
	var knownTo int64 // when the last call began that a voter answered
	for wait.Sleep(ctx, lagging/2+rand.N(lagging/2)) {
		logTime, began := s.Replica.View().Time, time.Now()
		if began.Sub(time.UnixMilli(logTime)) <= lagging {
			continue
		}
		pause, ahead := s.herdPause(), s.SealedTime != nil && s.SealedTime()-max(logTime, knownTo) > lagging.Milliseconds()
		if pause != 0 && !ahead && rand.N(pause) > lagging*3/4 || !s.credentials.ClaimRefresh(laggingPause) {
			continue
		}
		headStart := min(pause, laggingPause) // the voters', in a herd
		asking, cancel := context.WithTimeout(ctx, headStart+laggingPause)
		var others sync.WaitGroup
		others.Go(func() {
			if wait.Sleep(asking, headStart) {
				s.Keeper.AskNeighbours(asking)
			}
		})
		if s.Keeper.Refresh(ctx) == nil { // Other alarms say why no voter answers.
			if knownTo = began.UnixMilli(); pause != 0 {
				cancel()
			}
		}
		others.Wait()
		cancel()
	}
}

// After a failure the next renewal waits twice as long, up to maxRenewalPause.
const renewalPause, maxRenewalPause = time.Second, time.Minute

// keepRenewed calls renew whenever a renewal is due, and tells it whether several tries have failed.
func keepRenewed(ctx context.Context, due func() bool, renew func(ctx context.Context, overdue bool)) {
	// The random part spreads the renewals of hundreds of learners.
	for pause := renewalPause; wait.Sleep(ctx, pause/2+rand.N(pause)); {
		if due() {
			renew(ctx, pause >= 8*renewalPause)
		}
		// A new certificate is no success if it is due as well, as one is that the log could not extend.
		if pause = min(2*pause, maxRenewalPause); !due() {
			pause = renewalPause
		}
	}
}

func (s *Service) followVoters() { s.Keeper.Follow(s.Replica.Trust().History().Membership()) }

// keepNotingVoters does so once more when the node stops.
func (s *Service) keepNotingVoters(ctx context.Context) {
	for running := true; running; {
		running = wait.Tick(ctx, pki.ReloadInterval)
		s.followVoters()
		s.Keeper.NoteVoters()
	}
}

func (s *Service) due() bool {
	s.followVoters()
	return s.Keeper.Due()
}

func (s *Service) renewOwn(ctx context.Context, overdue bool) {
	before := s.credentials.Certificate()
	// Refresh and not just a renewal, since this node may be behind the log.
	err := s.Keeper.Refresh(ctx)
	if after := s.credentials.Certificate(); !after.Equal(before) {
		s.Logger.Info("renewed this node's certificate", "issuing_ca", pki.Generation(after), "expires", after.NotAfter)
	} else if overdue && ctx.Err() == nil {
		s.Logger.Warn("this node's certificate is due for renewal, and no voter has renewed it", "error", err)
	}
}
