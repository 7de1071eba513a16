package load

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/base/wait"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
	"tally/ledger"
)

// branchReads is how many reads all branches together get in a second.
const branchReads = 500

// BranchReads is what the branches answered after the warm-up.
type BranchReads struct {
	Offered int `json:"offered"`
	// Staleness is the age of each answer's log time.
	Staleness record.Histogram `json:"staleness"`
}

// sender gives one of the clients that may debit an account. With branches, client n acts for owner n modulo their number.
func (s *sender) sender(account uint64) int {
	client, owners := s.random.IntN(len(s.regions)), s.sc.Branches.Count
	if owners == 0 {
		return client
	}
	return client - client%owners + s.sc.OwnerOf(account)
}

// opens lists the commands that open and fund the accounts.
func (w *Workload) opens() (opens []ledger.Open) {
	if len(w.config.Branches) == 0 {
		return Opens(0, w.issuing(), w.issuing(), "")
	}
	for i, owner := range w.config.Branches {
		opens = append(opens, Opens(w.sc.FirstAccount(i), w.sc.FirstAccount(i+1), w.issuing(), owner)...)
	}
	return opens
}

// Opens lists the commands that open a range of accounts for an owner, and fund them for the load.
func Opens(first, end, issuing uint64, owner string) (opens []ledger.Open) {
	for ; first < end; first += ledger.MaxOpen {
		opens = append(opens, ledger.Open{Account: first, Count: uint32(min(ledger.MaxOpen, end-first)), Owner: owner, Amount: funds, From: issuing})
	}
	return opens
}

// ConnectBranches waits until each branch has its accounts, and the entry that opened them.
func (w *Workload) ConnectBranches(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	var group errgroup.Group
	for owner, name := range w.config.Branches {
		n, err := w.addReader(name, w.config.Branch(owner))
		if err != nil {
			return err
		}
		w.branches = append(w.branches, n)
		group.Go(func() error {
			for {
				_, err := n.reader.History(ctx, client.HistoryQuery{Account: w.sc.FirstAccount(owner)}, client.Freshness{})
				if err == nil || !wait.Sleep(ctx, 10*retryPause) {
					return err
				}
			}
		})
	}
	return group.Wait()
}

func (w *Workload) branchRead(random *rand.Rand, owner int, reason record.Reason) record.Read {
	first, question := w.sc.FirstAccount(owner), drawQuestion(random, scenario.ReadMix{Balance: 1, History: 1})
	return record.Read{Reason: reason, Question: question, Subject: first + random.Uint64N(w.sc.FirstAccount(owner+1)-first)}
}

// readBranches asks at random times, so that the answers show how stale a branch is at any moment.
func (w *Workload) readBranches(ctx context.Context) {
	if len(w.branches) == 0 {
		return
	}
	random := stream(w.sc.Seed, forReads, len(w.branches))
	var reading sync.WaitGroup
	defer reading.Wait()
	for at := range w.readTimes(ctx, random, branchReads) {
		owner := random.IntN(len(w.branches))
		read := w.branchRead(random, owner, record.Watch)
		reading.Go(func() {
			answered, verified := w.askVerified(context.WithoutCancel(ctx), w.branches[owner], read)
			if at < w.rec.Warmup {
				return
			}
			w.mu.Lock()
			defer w.mu.Unlock()
			if w.branchReads.Offered++; answered.Answered {
				w.branchReads.Staleness.Add(time.Since(verified.LogTime))
			}
		})
	}
}

// BranchReads is for after Run.
func (w *Workload) BranchReads() BranchReads { return w.branchReads }

// auditBranches demands that each branch comes to hold every receipted entry, and has no gap in some histories.
func (w *Workload) auditBranches(ctx context.Context) {
	const readsEach = 8
	ctx, cancel := context.WithTimeout(ctx, w.sc.Patience.D())
	defer cancel()
	var auditing sync.WaitGroup
	for owner, n := range w.branches {
		auditing.Go(func() {
			random := stream(w.sc.Seed, forChecks, 1+owner)
			for range readsEach {
				read := w.branchRead(random, owner, record.Audit)
				for read.MinSize = w.Highest(); !w.ask(ctx, n, read).Answered; {
					if !wait.Sleep(ctx, 10*retryPause) {
						w.fail(record.Prefix, "after the faults, %s does not show the %s of account %d at size %d", n.name, read.Question, read.Subject, read.MinSize)
						return
					}
				}
			}
		})
	}
	auditing.Wait()
}
