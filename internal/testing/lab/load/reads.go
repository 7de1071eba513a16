package load

import (
	"context"
	"hash/crc32"
	"iter"
	"math/rand/v2"
	"strings"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/record"
	"tally/internal/testing/lab/scenario"
)

// maxReadsInFlight bounds what a stalled learner can pile up. A read past it counts as timed out.
const maxReadsInFlight = 8192

// readTimes yields the times of a Poisson stream of reads, each when it is due.
func (w *Workload) readTimes(ctx context.Context, random *rand.Rand, perSecond float64) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		for seconds := random.ExpFloat64() / perSecond; seconds < w.sc.Duration.D().Seconds(); seconds += random.ExpFloat64() / perSecond {
			at := time.Duration(seconds * float64(time.Second))
			if !w.clock.waitUntil(ctx, at) || !yield(at) {
				return
			}
		}
	}
}

func drawQuestion(random *rand.Rand, mix scenario.ReadMix) record.Question {
	weights := [...]float64{record.AskBalance: mix.Balance, record.AskEntry: mix.Entry, record.AskHistory: mix.History, record.AskProof: mix.Proof}
	return record.Question(pick(random, len(weights), func(i int) float64 { return weights[i] }))
}

// offerReads makes this machine's share of the reads that follow no write: skewed accounts,
// and entries from anywhere in what the learner is known to hold.
func (w *Workload) offerReads(ctx context.Context) {
	if len(w.beside) == 0 {
		return
	}
	reads := w.sc.Reads
	perSecond := reads.PerSecond * (1 - reads.AfterOwnWriteFraction) * float64(len(w.beside)) / float64(len(w.config.Learners))
	random := stream(w.sc.Seed, forReads, int(crc32.ChecksumIEEE([]byte(strings.Join(w.config.Beside, " ")))))
	accounts := newZipf(w.sc.Load.Accounts, w.sc.Load.Zipf)
	for at := range w.readTimes(ctx, random, perSecond) {
		n := w.beside[random.IntN(len(w.beside))]
		read := record.Read{Scheduled: at, Question: drawQuestion(random, reads.Mix), Subject: accounts.draw(random)}
		if read.Question == record.AskEntry || read.Question == record.AskProof {
			read.Subject = uint64(random.Float64() * float64(n.size.Load()))
		}
		w.startRead(ctx, n, read)
	}
}

func (w *Workload) startRead(ctx context.Context, n *node, read record.Read) {
	if n.inFlight.Add(1) > maxReadsInFlight {
		read.Node, read.TimedOut = n.number, true
		n.keep(read)
		n.inFlight.Add(-1)
		return
	}
	w.readers.Go(func() {
		defer n.inFlight.Add(-1)
		w.ask(context.WithoutCancel(ctx), n, read) // The end of the load must not count against the last reads.
	})
}

// paceOwnWriteReads marks reads as due, and the next receipts take them up. Such reads are made
// where the receipts are, on the machine that sends the commands.
func (w *Workload) paceOwnWriteReads(ctx context.Context) {
	if len(w.learners) == 0 {
		return
	}
	perSecond := w.sc.Reads.PerSecond * w.sc.Reads.AfterOwnWriteFraction / float64(max(w.config.Share.Of, 1))
	for range w.readTimes(ctx, stream(w.sc.Seed, forOwnWrites, w.config.Share.Index), perSecond) {
		// While nothing is saved there is no write to read, and no backlog of reads should grow.
		if float64(w.ownWriteDue.Load()) <= perSecond/10 {
			w.ownWriteDue.Add(1)
		}
	}
	w.ownWriteDue.Store(0)
}

// readOwnWrite reads the entry that was just receipted, or the account it debited, if a read is due.
func (w *Workload) readOwnWrite(ctx context.Context, account, index uint64) {
	if due := w.ownWriteDue.Load(); due == 0 || !w.ownWriteDue.CompareAndSwap(due, due-1) {
		return
	}
	random := stream(w.sc.Seed^int64(index), forOwnWrites, 1)
	read := record.Read{Scheduled: w.clock.now(), Reason: record.OwnWrite, Question: drawQuestion(random, w.sc.Reads.Mix), Subject: account, MinSize: index + 1}
	if read.Question == record.AskEntry || read.Question == record.AskProof {
		read.Subject = index
	}
	w.startRead(ctx, w.learners[random.IntN(len(w.learners))], read)
}

// stride spaces the entries whose staleness is measured. Each costs a read on every learner,
// so there are from 10 to 100 a second, and fewer the more learners there are.
func stride(sc *scenario.Scenario) uint64 {
	perSecond := min(max(2000/max(sc.AllLearners(), 1), 10), 100)
	probes := min(float64(perSecond)*sc.Duration.D().Seconds(), record.MaxProbes)
	return uint64(float64(schedule{sc, 0, 1}.count())/probes) + 1
}

// watch notes when each probed entry becomes readable on a learner, by waiting for it with a read.
func (w *Workload) watch(ctx context.Context, n *node) {
	stride := w.rec.Stride
	next := (n.size.Load() + stride - 1) / stride * stride
	n.progress = record.Progress{Learner: n.name, Stride: stride, First: next}
	w.clock.waitUntil(ctx, 0)
	var previous int64
	for ctx.Err() == nil {
		read := w.ask(ctx, n, record.Read{Reason: record.Watch, Question: record.AskBalance, Subject: w.issuing(), MinSize: next + 1})
		size := read.Size
		if ctx.Err() != nil {
			size = n.size.Load() // the last wait was cut short, but other reads saw the learner catch up
		} else if !read.Answered {
			wait.Sleep(ctx, retryPause)
		}
		// The bound only stops a learner that states an absurd size from exhausting memory.
		for now := int64(read.Ended / record.ProgressUnit); next < size && len(n.progress.Steps) < 100*record.MaxProbes; next += stride {
			n.progress.Steps, previous = append(n.progress.Steps, now-previous), now
		}
	}
}
