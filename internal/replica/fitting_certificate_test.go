package replica_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tally/internal/api"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/replica"
	"tally/internal/storage/disk"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

// blockPatience is how long a block must have gone unconfirmed before its certificate stands in for an earlier index's.
const blockPatience = 500 * time.Millisecond

func (s *serving) asAuditor() context.Context {
	return pki.WithIdentity(s.t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader})
}

// head waits for the learner's verified index, and the certificate that comes with it.
func (s *serving) head(ctx context.Context) (uint64, verify.Certificate) {
	a := logtest.Must(s.api.GetCertificate(ctx, &tallyv1.GetCertificateRequest{}))
	return a.GetVerified().GetIndex(), logtest.Must(verify.ParseNote([]byte(a.GetCertificate())))
}

func (s *serving) wantHead(index, certified uint64) {
	s.t.Helper()
	if at, c := s.head(s.asAuditor()); at != index || c.Size != certified {
		s.t.Fatalf("it answers at %d under a certificate of %d, want %d and %d", at, c.Size, index, certified)
	}
}

// leapAhead dates the next blocks in the future, so that they are fresh when they come.
func (s *serving) leapAhead(by time.Duration) {
	s.log.Tail.Time = max(time.Now().UnixMilli(), s.log.Tail.Time) + by.Milliseconds()
}

// outrunRecentViews gives the learner more unconfirmed blocks than it keeps views of.
func (s *serving) outrunRecentViews() {
	for last := s.size(); s.learner.ViewBetween(0, 0).Size <= last+1; {
		logtest.Must(s.learner.Accept(s.log.Fill(1), nil))
	}
}

// stopInsideABlock has the learner show a confirmed state that ends inside its last block.
func (s *serving) stopInsideABlock() (confirmed uint64) {
	confirmed = s.attestInsideABlock()
	testkit.Must(s.t, s.ask("balance", staleReads["balance"]))
	return confirmed
}

func TestALearnerKeepsTheCertificateThatItShowedHoweverManyBlocksFollow(t *testing.T) {
	s := newServing(t)
	confirmed := s.size()
	s.wantHead(confirmed, confirmed)
	s.outrunRecentViews()
	s.wantHead(confirmed, confirmed)
}

func TestALearnerKeepsTheCertificateThatItShowedForAnEarlierIndex(t *testing.T) {
	s := newServing(t)
	inside, end := s.stopInsideABlock(), s.size()
	s.wantHead(inside, end)
	s.outrunRecentViews()
	s.attest() // The voters have not had those blocks.
	logtest.Must(s.learner.ConfirmedRows(t.Context(), end)).Release()
	s.wantHead(end, end)
}

// A node that stops ends its tails' contexts, and can still write to them.
func TestAReadThatEndsEarlyGivesNoFreshBlocksCertificateForAnEarlierIndex(t *testing.T) {
	s := newServing(t)
	s.leapAhead(time.Hour)
	for inTime := false; !inTime; {
		began := time.Now()
		s.stopInsideABlock()
		err := s.ask("certificate", staleReads["certificate"])
		if inTime = time.Since(began) < blockPatience; inTime && err == nil {
			t.Error("it answered with no wait for the block's confirmation")
		}
	}
}

func TestALearnerThatHasHaltedGivesNoFreshBlocksCertificateForAnEarlierIndex(t *testing.T) {
	s := newServing(t)
	s.leapAhead(time.Hour)
	began := time.Now()
	inside, end := s.stopInsideABlock(), s.size()
	s.learner.fs.SetHook(func(disk.Op, string) error { return syscall.EIO })
	s.learner.Store().Stage([]byte("x"))
	_ = s.learner.Store().Sync() // It fails.
	if _, err := s.learner.Accept(s.log.Fill(1), nil); !errors.Is(err, replica.ErrHalted) {
		t.Fatalf("it has not halted: %v", err)
	}
	if s.wantHead(inside, end); time.Since(began) < blockPatience {
		t.Error("it answered before the block's confirmation was overdue")
	}
}

func TestAReadThatAHeartbeatOvertakesGivesNoFreshCertificateForAnEarlierIndex(t *testing.T) {
	t.Parallel()
	const steps = 16
	for nth := range int32(steps) {
		t.Run(fmt.Sprint(nth), func(t *testing.T) {
			s, beat := newServing(t), time.Time{}
			s.leapAhead(time.Hour)
			s.wantHead(s.stopInsideABlock(), s.size())
			ctx := interrupted{s.asAuditor(), new(atomic.Int32), func() {
				beat = time.Now()
				logtest.Must(s.learner.Accept(s.log.Append(), nil))
			}}
			ctx.nth.Store(nth)
			if _, c := s.head(ctx); c.Time == s.log.Tail.Time && time.Since(beat) < blockPatience {
				t.Error("it had not waited for that certificate's confirmation")
			}
			if nth == steps-1 && !beat.IsZero() {
				t.Error("the read has more steps than were tried")
			}
		})
	}
}

func TestAConfirmedStateIsNotAsFreshAsTheOldestViewThatALearnerStillHas(t *testing.T) {
	s := newServing(t)
	confirmed := s.size()
	s.a.cut(true) // No state hash is agreed.
	s.b.cut(true)
	s.c.cut(true)
	s.leapAhead(2 * time.Hour)
	s.outrunRecentViews()
	var vouched atomic.Bool
	go func() {
		for err := replica.ErrTooStale; err != nil && t.Context().Err() == nil; {
			_, err = s.learner.Fresh(t.Context(), replica.Freshness{MaxStaleness: time.Hour})
		}
		vouched.Store(true)
	}()
	s.until("a barrier vouches for the log's time", vouched.Load)
	if at, _ := s.head(s.asAuditor()); at != confirmed {
		t.Fatalf("it answers at %d, want %d", at, confirmed)
	}
	withinAnHour := &tallyv1.GetCertificateRequest{Freshness: &tallyv1.Freshness{MaxStalenessMs: 3_600_000}}
	if s.ask("certificate", call((*api.Server).GetCertificate, withinAnHour)) == nil {
		t.Errorf("it answered at %d, which is two hours behind its log", s.index)
	}
}
