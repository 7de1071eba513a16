package replica_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/credentials/pki"
	"tally/internal/state"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

// serving is a ledger whose learner has an API, and hears only the attestations that the test carries.
type serving struct {
	attesting
	api *api.Server

	index   uint64 // the largest that an answer has stated
	balance int64  // the same of account 1, which is only ever paid
}

func newServing(t *testing.T) *serving {
	w := attesting{world: newWorld(t)}
	changes := (*state.Facts)(nil).UpgradeTo(verify.FourthRules, 4, logtest.Start, verify.Hash{'s'})
	w.log.Append(verify.Entry{Kind: verify.KindFacts, Submitter: "a", Command: verify.Amendment{Changes: changes}.Append(nil)})
	noCheckpoints := func(n *node) { n.cfg.CheckpointEvery = time.Hour }
	voters := w.voters(noCheckpoints)
	w.a, w.b, w.c, w.learner = voters[0], voters[1], voters[2], w.add("learner", noCheckpoints)
	w.openAccounts(1)
	w.settle()
	w.signWithSeats()
	s := &serving{attesting: w, api: api.New(api.Config{Replica: w.learner.Replica})}
	s.pay()
	s.attest()
	return s
}

func (s *serving) pay() {
	s.transfer()
	s.step()
}

func (s *serving) attest() {
	s.tell(s.b, s.a)
	s.publish(s.a)
}

type answer interface{ GetVerified() *tallyv1.Verified }

type read func(context.Context, *api.Server) (answer, error)

func call[Q any, A answer](method func(*api.Server, context.Context, Q) (A, error), request Q) read {
	return func(ctx context.Context, s *api.Server) (answer, error) { return method(s, ctx, request) }
}

var (
	paidAccount = new(uint64(1))
	unproved    = &tallyv1.Freshness{Unproved: true}
	// staleReads can all be answered from an earlier state than the newest.
	staleReads = map[string]read{
		"balance":          call((*api.Server).GetBalance, &tallyv1.GetBalanceRequest{Account: paidAccount}),
		"proved balance":   call((*api.Server).GetBalance, &tallyv1.GetBalanceRequest{Account: paidAccount, Prove: true}),
		"attested balance": call((*api.Server).GetBalance, &tallyv1.GetBalanceRequest{Account: paidAccount, Prove: true, Attest: true}),
		"unproved balance": call((*api.Server).GetBalance, &tallyv1.GetBalanceRequest{Account: paidAccount, Freshness: unproved}),
		"history":          call((*api.Server).GetHistory, &tallyv1.GetHistoryRequest{Account: paidAccount}),
		"proved history":   call((*api.Server).GetHistory, &tallyv1.GetHistoryRequest{Account: paidAccount, ProveResults: true}),
		"hold":             call((*api.Server).GetHold, &tallyv1.GetHoldRequest{HoldReference: "none"}),
		"unproved mandate": call((*api.Server).GetMandate, &tallyv1.GetMandateRequest{Account: paidAccount, Freshness: unproved}),
		"reference":        call((*api.Server).FindReference, &tallyv1.FindReferenceRequest{Reference: &tallyv1.Reference{Text: "none"}, Freshness: unproved}),
		"time":             call((*api.Server).FindTime, &tallyv1.FindTimeRequest{TimeMs: 1}),
		"certificate":      call((*api.Server).GetCertificate, &tallyv1.GetCertificateRequest{}),
		"handovers":        call((*api.Server).GetHandovers, &tallyv1.GetHandoversRequest{}),
		"entry":            call((*api.Server).GetEntry, &tallyv1.GetEntryRequest{Index: 1}),
		"lookup":           call((*api.Server).Lookup, &tallyv1.LookupRequest{Id: logtest.Entry(1).ID.String(), Freshness: unproved}),
		"inclusion":        call((*api.Server).ProveInclusion, &tallyv1.ProveInclusionRequest{Index: 1}),
		"consistency":      call((*api.Server).ProveConsistency, &tallyv1.ProveConsistencyRequest{OldSize: 1}),
		"result":           call((*api.Server).ProveResult, &tallyv1.ProveResultRequest{Index: 1}),
	}
)

// ask holds an answer to all those before it. A read that would wait is refused.
func (s *serving) ask(name string, r read) error {
	s.t.Helper()
	ctx, cancel := context.WithCancel(pki.WithIdentity(s.t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader}))
	cancel()
	a, err := r(ctx, s.api)
	if err != nil {
		if connect.CodeOf(err) != connect.CodeUnavailable {
			s.t.Fatalf("the %s: %v", name, err)
		}
		return err
	}
	index, balance := a.GetVerified().GetIndex(), s.balance
	if of, shows := a.(interface{ GetAccount() *tallyv1.Account }); shows {
		balance = of.GetAccount().GetBalance()
	}
	if index < s.index || balance < s.balance {
		s.t.Fatalf("after %d at index %d, the %s has %d at index %d", s.balance, s.index, name, balance, index)
	}
	s.index, s.balance = index, balance
	return nil
}

// answersAllAt goes round twice, so that each kind of read follows every other.
func (s *serving) answersAllAt(index uint64) {
	s.t.Helper()
	for range 2 {
		for name, r := range staleReads {
			if err := s.ask(name, r); err != nil {
				s.t.Fatalf("the %s: %v", name, err)
			}
		}
	}
	if s.index != index {
		s.t.Fatalf("it answers at index %d, want %d", s.index, index)
	}
}

func TestALearnerHasOneIndexWhileItsLogIsPastItsLastAttestation(t *testing.T) {
	s := newServing(t)
	confirmed := s.size()
	s.pay()
	s.answersAllAt(confirmed)

	// To answer any of these would cost a learner that is cut off its balances.
	for name, r := range map[string]read{
		"last entry":       call((*api.Server).ProveInclusion, &tallyv1.ProveInclusionRequest{Index: confirmed}),
		"last id":          call((*api.Server).Lookup, &tallyv1.LookupRequest{Id: s.log.Entries[confirmed].ID.String(), Freshness: unproved}),
		"last certificate": call((*api.Server).GetCertificate, &tallyv1.GetCertificateRequest{Freshness: &tallyv1.Freshness{MinIndex: s.size()}}),
		"query":            call((*api.Server).Query, &tallyv1.QueryRequest{Query: ledger.AccountQuery(1), Freshness: unproved}),
	} {
		if s.ask(name, r) == nil {
			t.Errorf("the %s did not wait for the attestation", name)
		}
	}
	s.answersAllAt(confirmed)
	s.attest()
	s.answersAllAt(s.size())
}

func TestALearnerDoesNotGoBackBetweenARestartsBarrierAndItsFirstAttestation(t *testing.T) {
	s := newServing(t)
	s.answersAllAt(s.size())
	s.learner.restart()
	s.learner.awaitReady()
	s.api = api.New(api.Config{Replica: s.learner.Replica})
	if s.ask("balance", staleReads["balance"]) == nil {
		t.Error("it has only a state hash from before the payment, and gave a balance")
	}
	for name, r := range staleReads {
		_ = s.ask(name, r) // It may refuse.
	}
	s.attest()
	s.answersAllAt(s.size())
}

func TestAnAbsenceIsOfTheIndexThatItStates(t *testing.T) {
	s := newServing(t)
	opening := s.size()
	s.submit(ledger.Open{Account: 7})
	s.step()
	ctx := pki.WithIdentity(t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader})
	for range 2 {
		for _, request := range []*tallyv1.GetBalanceRequest{{}, {Prove: true}, {Prove: true, Attest: true}, {Freshness: unproved}} {
			request.Account = new(uint64(7))
			if a := logtest.Must(s.api.GetBalance(ctx, request)); (a.GetAccount() != nil) != (a.GetVerified().GetIndex() > opening) {
				t.Errorf("entry %d opens the account, and %v got %v at %v", opening, request, a.GetAccount(), a.GetVerified())
			}
		}
		s.attest()
	}
}

func TestAStateThatEndsInsideABlockHasTheLogTimeOfTheBlockBefore(t *testing.T) {
	s := newServing(t)
	before := s.learner.View()
	s.log.Append(logtest.Entry(int(s.size())), verify.Entry{Kind: verify.KindCheckpoint, Submitter: "a"})
	s.until("a state hash is agreed", func() bool { return s.learner.Status().StateHash > before.Size })
	ctx := pki.WithIdentity(t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader})
	if at := logtest.Must(staleReads["balance"](ctx, s.api)).GetVerified(); at.GetLogTimeMs() < before.Time {
		t.Errorf("after the log time %d it states %v", before.Time, at)
	}
}

func TestALearnerWhoseLastAttestationEndsInsideABlockStillGivesItsLog(t *testing.T) {
	s := newServing(t)
	confirmed := s.attestInsideABlock()
	if err := s.ask("balance", staleReads["balance"]); err != nil {
		t.Fatal(err)
	}
	s.wantHead(confirmed, s.size()) // It first waits for that block's confirmation.
	s.answersAllAt(confirmed)
	if s.ask("last entry", call((*api.Server).GetEntry, &tallyv1.GetEntryRequest{Index: confirmed, Freshness: unproved})) == nil {
		t.Error("it gave an entry past its verified index")
	}
}

// interrupted does something in the midst of a read: when that consults its context for the nth time.
type interrupted struct {
	context.Context
	nth *atomic.Int32
	do  func()
}

func (c interrupted) Value(key any) any {
	if _, timers := key.(*int); !timers && c.nth.Add(-1) == 0 { // Package context asks too, from other goroutines.
		c.do()
	}
	return c.Context.Value(key)
}

// attestInsideABlock has the learner's confirmed state end inside its last block, and returns the size of that state.
func (s *serving) attestInsideABlock() (confirmed uint64) {
	s.learner.cut(true)
	had := len(s.log.Blocks)
	s.pay()
	confirmed = s.size()
	s.attest()
	s.pay()
	joined := verify.Block{First: s.log.Blocks[had].First}
	for _, b := range s.log.Blocks[had:] { // The feed leaves out the certificates between them. A voter's own entry may have made a third.
		joined.Runs, joined.Certificate, joined.Order = slices.Concat(joined.Runs, b.Runs), b.Certificate, b.Order
	}
	logtest.Must(s.learner.Accept(joined, nil))
	logtest.Must(s.learner.ConfirmedRows(s.t.Context(), confirmed)).Release()
	return confirmed
}

func TestAReadThatTheFeedOvertakesEndsInsideNoFreshBlock(t *testing.T) {
	t.Parallel()
	const steps = 16
	for nth := range int32(steps) {
		t.Run(fmt.Sprint(nth), func(t *testing.T) {
			s, fresh := newServing(t), uint64(0)
			s.attestInsideABlock()
			if err := s.ask("balance", staleReads["balance"]); err != nil {
				t.Fatal(err)
			}
			ctx := interrupted{pki.WithIdentity(t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader}), new(atomic.Int32), func() { fresh = s.attestInsideABlock() }}
			ctx.nth.Store(nth)
			if logtest.Must(s.api.GetEntry(ctx, &tallyv1.GetEntryRequest{Freshness: unproved})).GetVerified().GetIndex() == fresh {
				t.Errorf("it answered at %d, for which it has no certificate", fresh)
			}
			if nth == steps-1 && fresh != 0 {
				t.Error("the read has more steps than were tried")
			}
		})
	}
}

// idleVoter makes an API a voter's, for reads alone.
type idleVoter struct{ api.Voter }

func (idleVoter) Succeeding() bool { return false }
func (idleVoter) OnFitness(func()) {}

func (idleVoter) Fit() bool { return false }

func TestALoneVoterKeepsItsBalancesUntilItIsAskedForItsLogsEnd(t *testing.T) {
	for name, toEnd := range map[string]func(end uint64) read{
		"certificate": func(uint64) read { return staleReads["certificate"] },
		"consistency": func(uint64) read { return staleReads["consistency"] },
		"last entry": func(end uint64) read {
			return call((*api.Server).GetEntry, &tallyv1.GetEntryRequest{Index: end - 1, Freshness: unproved})
		},
		"last balance": func(end uint64) read {
			return call((*api.Server).GetBalance, &tallyv1.GetBalanceRequest{Account: paidAccount, Freshness: &tallyv1.Freshness{Unproved: true, MinIndex: end}})
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newServing(t)
			s.api = api.New(api.Config{Replica: s.a.Replica, Voter: idleVoter{}})
			confirmed := s.size()
			s.pay()
			for name, r := range staleReads {
				if name == "certificate" || name == "consistency" {
					continue
				}
				if err := s.ask(name, r); err != nil || s.index != confirmed {
					t.Fatalf("the %s is of index %d, want %d: %v", name, s.index, confirmed, err)
				}
			}
			if err := s.ask(name, toEnd(s.size())); err != nil || s.index != s.size() {
				t.Fatalf("the %s is of index %d, want %d: %v", name, s.index, s.size(), err)
			}
			if err := s.ask("unproved balance", staleReads["unproved balance"]); err != nil {
				t.Errorf("after the %s it has no balance at all: %v", name, err)
			}
		})
	}
}

func TestAResultsProofIsUnderTheMembershipOfItsCertificate(t *testing.T) {
	s := newServing(t)
	s.log.Readmit(2)
	s.step()
	s.signWithSeats()
	s.pay()
	ctx, cancel := context.WithCancel(pki.WithIdentity(t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader}))
	cancel()
	for attested := range 2 {
		a, err := s.api.ProveResult(ctx, &tallyv1.ProveResultRequest{Index: 1})
		if err != nil && attested == 1 {
			t.Fatal(err)
		}
		epoch := func(note string) verify.Epoch { return logtest.Must(verify.ParseNote([]byte(note))).Epoch }
		if err == nil && epoch(a.GetCertificate()) != epoch(a.GetState().GetCertificate()) {
			t.Errorf("the entry is proved in epoch %d, and its result in another", epoch(a.GetCertificate()))
		}
		s.attest()
	}
}

// firstLine keeps what a handler first writes, and then ends its call.
type firstLine struct {
	*httptest.ResponseRecorder
	end func()
}

func (f firstLine) Write(b []byte) (int, error) {
	defer f.end()
	return f.ResponseRecorder.Write(b)
}

func TestATailsHeartbeatIsNotBehindWhatWasShownWhileItWaited(t *testing.T) {
	const heartbeat = time.Second
	s := newServing(t)
	mux, rpc := http.NewServeMux(), connect.NewServer()
	s.api.Register(rpc)
	api.Mount(mux, rpc)
	for inTime := false; !inTime; {
		paid := s.size() // The log may end with the third voter's state hash, which a tail gives at once.
		s.pay()
		s.attest()
		ctx, end := context.WithCancel(pki.WithIdentity(t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader}))
		request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/tally.v1.LogService/Tail", strings.NewReader(fmt.Sprintf(`{"from": %d}`, paid)))
		request.Header.Set("Content-Type", "application/json")
		out, began := firstLine{httptest.NewRecorder(), end}, time.Now()
		var tail sync.WaitGroup
		tail.Go(func() { mux.ServeHTTP(out, request) })
		time.Sleep(heartbeat / 10) // It now waits for a state hash.
		s.pay()
		s.attest()
		s.answersAllAt(s.size())
		inTime = time.Since(began) < heartbeat
		tail.Wait()
		if want := fmt.Sprintf(`"index":"%d"`, s.size()); inTime && !strings.Contains(out.Body.String(), want) {
			t.Errorf("want %s: %.200s", want, out.Body)
		}
	}
}

func TestANodeWithASlowClockWaitsForATimeJustPastTheLogs(t *testing.T) {
	s := newServing(t)
	s.log.Tail.Time = max(time.Now().UnixMilli(), s.log.Tail.Time) + time.Hour.Milliseconds()
	s.pay()
	if s.ask("time", call((*api.Server).FindTime, &tallyv1.FindTimeRequest{TimeMs: s.learner.View().Time + 1000})) == nil {
		t.Error("it did not wait")
	}
}
