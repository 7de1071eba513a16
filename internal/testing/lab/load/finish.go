package load

import (
	"context"
	"slices"
	"sync"
	"time"

	"tally/internal/base/wait"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
	"tally/verify"
)

const (
	// auditedAccounts is how many balances are read after the load, the most used first.
	// The machines with clients share them, and a machine with one learner reads a fiftieth of that.
	auditedAccounts = 50_000
	// auditedEntries is how many receipted entries each voter must show, attachments and all.
	auditedEntries = 1000
	auditReaders   = 256
)

// Finish waits for the nodes to catch up, makes the reads that only the checks need, and gives
// the record. The faults must have been healed.
func (w *Workload) Finish(ctx context.Context) *record.Record {
	w.closeClients()
	for _, seat := range scenario.Regions {
		if n, err := w.addNode("voter:" + string(seat)); err == nil {
			w.voters = append(w.voters, n)
		}
	}
	current := w.awaitCurrent(ctx)
	w.audit(ctx, current)
	w.auditBranches(ctx)
	w.stopWatching()
	w.watching.Wait()
	for _, n := range w.nodes {
		for n.inFlight.Load() > 0 {
			time.Sleep(time.Millisecond)
		}
	}
	w.collect(ctx)
	return &w.rec
}

// awaitCurrent gives those of this machine's nodes that come to hold every receipted entry.
func (w *Workload) awaitCurrent(ctx context.Context) []*node {
	limited, cancel := halfOfTheTime(ctx)
	defer cancel()
	nodes := w.beside
	if w.rec.Driver {
		nodes = slices.Concat(w.voters, w.beside)
	}
	var waiting sync.WaitGroup
	for _, n := range nodes {
		waiting.Go(func() {
			n.current = w.catchUp(limited, n)
			if n.cutShort = !n.current && limited.Err() != nil; n.cutShort {
				w.askSize(ctx, n)
			}
		})
	}
	waiting.Wait()
	behind := slices.DeleteFunc(slices.Clone(w.voters), func(n *node) bool { return n.current })
	if holders := len(w.voters) - len(behind); w.rec.Driver && holders < 2 {
		waited := !slices.ContainsFunc(behind, func(n *node) bool { return n.cutShort })
		w.doubt(waited, record.Saved, "after the faults, only %d of the voters show the %d entries that have receipts", holders, w.Highest())
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !n.current })
}

// catchUp waits for as long as the node makes good progress.
func (w *Workload) catchUp(ctx context.Context, n *node) bool {
	for {
		before := n.size.Load()
		try, cancel := context.WithTimeout(ctx, w.sc.Patience.D()/2)
		err := w.reachEnd(try, n)
		cancel()
		if err == nil {
			return true
		}
		w.askSize(ctx, n)
		// A cluster that lost its log still creeps forward with entries of its own.
		if gap := max(w.Highest(), before) - before; n.size.Load() <= before+gap/10 || ctx.Err() != nil {
			return false
		}
	}
}

func (w *Workload) askSize(ctx context.Context, n *node) {
	ctx, cancel := context.WithTimeout(ctx, w.lastTry())
	defer cancel()
	w.ask(ctx, n, record.Read{Reason: record.Watch})
}

// halfOfTheTime ends halfway to the deadline, if there is one. No step may use up the time to read the log, without which nothing is judged.
func halfOfTheTime(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, limited := ctx.Deadline(); limited {
		return context.WithTimeout(ctx, time.Until(deadline)/2)
	}
	return context.WithCancel(ctx)
}

// lastTry bounds a read from a node that has had its time to recover.
func (w *Workload) lastTry() time.Duration { return min(readTimeout, w.sc.Patience.D()/4) }

// reachEnd waits until the node holds every receipted entry. A machine that has no receipts
// uses barriers, until two in a row find that little but other machines' barriers came between.
func (w *Workload) reachEnd(ctx context.Context, n *node) error {
	if w.rec.Driver {
		return n.reach(ctx, client.Freshness{MinIndex: w.Highest()})
	}
	for {
		before := n.size.Load()
		wait.Sleep(ctx, 2*time.Second)
		if err := n.reach(ctx, client.Freshness{Barrier: true}); err != nil || n.size.Load()-before <= uint64(2*len(w.config.Learners)+8) {
			return err
		}
	}
}

// audit reads balances to see that money is conserved, and entries to see that the voters kept them.
func (w *Workload) audit(ctx context.Context, current []*node) {
	if len(current) == 0 {
		return
	}
	limited, stop := halfOfTheTime(ctx)
	defer stop()
	ctx, cancel := context.WithTimeout(limited, patience)
	defer cancel()
	var readers errgroup.Group
	readers.SetLimit(auditReaders)
	ask := func(n *node, question record.Question, subject uint64) {
		readers.Go(func() error {
			w.ask(ctx, n, record.Read{Reason: record.Audit, Question: question, Subject: subject, MinSize: w.Highest()})
			return nil
		})
	}
	accounts, audited := newZipf(w.sc.Load.Accounts, w.sc.Load.Zipf), uint64(auditedAccounts)
	if !w.rec.Driver {
		audited /= 50
	}
	ask(current[0], record.AskBalance, w.issuing())
	machines := uint64(max(w.config.Share.Of, 1))
	for rank := uint64(w.config.Share.Index); rank < min(accounts.n, audited); rank += machines {
		ask(current[rank/machines%uint64(len(current))], record.AskBalance, accounts.account(rank+1))
	}
	random := stream(w.sc.Seed, forChecks, 0)
	for _, n := range current {
		if !slices.Contains(w.voters, n) {
			continue
		}
		for range min(auditedEntries, w.Highest()) {
			ask(n, record.AskEntry, random.Uint64N(w.Highest()))
		}
	}
	_ = readers.Wait() // failures are in the record
	if limited.Err() != nil {
		w.doubt(false, record.Conservation, "there was no time to audit all balances and entries from %s", current[0].name)
	}
}

// collect moves what the nodes answered into the record.
func (w *Workload) collect(ctx context.Context) {
	w.rec.Handovers = map[string][]verify.Handover{}
	for _, n := range w.beside {
		n.progress.Learner, n.progress.Size, n.progress.CutShort = n.name, n.size.Load(), n.cutShort
		w.rec.Learners = append(w.rec.Learners, n.progress)
		if n.current || n.cutShort {
			w.collectHandovers(ctx, n)
		}
	}
	for _, n := range w.nodes {
		w.rec.Nodes = append(w.rec.Nodes, n.name)
		for _, chunk := range n.reads {
			w.rec.Reads = append(w.rec.Reads, chunk...)
		}
		n.reads = nil
	}
	w.rec.Certificates = w.certificates.take()
}

func (w *Workload) collectHandovers(ctx context.Context, n *node) {
	try, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := n.reader.Refresh(try); err != nil {
		w.doubt(n.current && ctx.Err() == nil, record.Membership, "%s does not prove its membership changes: %v", n.name, err)
		return
	}
	w.rec.Handovers[n.name] = n.reader.Trust().History().Handovers()
}
