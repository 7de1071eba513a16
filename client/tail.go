package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/verify"
)

const (
	// A tail gives up when every node has failed for this long.
	tailPatience = 10 * time.Second
	// A node sends something every second, even on an idle log.
	tailSilence = 10 * time.Second
)

// TailQuery asks for a stretch of the log.
type TailQuery struct {
	From uint64
	// Until is the index to stop before. Nil follows the log until the context ends.
	Until       *uint64
	Attachments bool
}

// Batch is consecutive entries, proved to be in the log.
type Batch struct {
	// First is the index of Entries.Entry(0).
	First   uint64
	Entries verify.Run
	// Results has one for each entry. They are the node's word.
	Results     [][]byte
	Certificate *verify.Certificate
	// Outcomes has each entry's result with its time and lines, for verify.ParseOutcome.
	Outcomes [][]byte
}

// Tail yields the log in order, with no gap and no repeat. It needs the reader role. When a node
// fails it resumes at the next, and it ends with an error if none has worked for ten seconds, or its only node lies.
func (r *Reader) Tail(ctx context.Context, query TailQuery) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		t := &tail{Reader: r, query: query, yield: yield, worked: time.Now()}
		var voters []string
		for place := int(r.favourite.Load()); !t.finished(); place++ {
			addresses := slices.Concat(r.candidates(), voters)
			n := r.node(addresses[place%len(addresses)])
			err := t.follow(ctx, n)
			if t.finished() {
				return
			}
			err = explain(ctx, n.address, err)
			if voters == nil {
				voters = r.otherVoters(err)
			}
			lied := errors.Is(err, ErrUnverified) && len(addresses) == 1 // and there is nobody else to ask
			if settled(err) || lied || time.Since(t.worked) > tailPatience || !wait.Sleep(ctx, 5*minRedial) {
				yield(Batch{}, err)
				return
			}
		}
	}
}

type tail struct {
	*Reader
	query   TailQuery // From moves on as batches are yielded
	yield   func(Batch, error) bool
	worked  time.Time
	stopped bool
}

func (t *tail) finished() bool {
	return t.stopped || t.query.Until != nil && t.query.From >= *t.query.Until
}

// follow yields batches from one node until the tail is finished or the node fails.
func (t *tail) follow(ctx context.Context, n *node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(tailSilence, cancel)
	defer watchdog.Stop()
	q := t.query
	stream, err := n.streams.Tail(ctx, &tallyv1.TailRequest{From: q.From, Until: q.Until, Attachments: q.Attachments, Packed: true, Outcomes: true})
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	for !t.finished() {
		response, err := stream.Receive()
		if err != nil {
			return fmt.Errorf("%w: %w", ErrUnavailable, err)
		}
		watchdog.Stop()
		if len(response.GetPackedEntries()) > 0 {
			certificate, _, err := t.certify(ctx, n, response, Freshness{})
			if err != nil {
				return err
			}
			batch, err := checkBatch(response, t.query, certificate)
			if err != nil {
				return unverified(err)
			}
			t.query.From += uint64(batch.Entries.Len())
			t.stopped = !t.yield(batch, nil)
		}
		t.worked = time.Now()
		watchdog.Reset(tailSilence)
	}
	return nil
}

// checkBatch proves that a response holds the entries from query.From on.
func checkBatch(response *tallyv1.TailResponse, query TailQuery, c *verify.Certificate) (Batch, error) {
	run, runErr := verify.ParseRun(response.GetPackedEntries())
	peaks, peaksErr := toHashes(response.GetFrontier())
	proof, proofErr := toHashes(response.GetProof())
	frontier, frontierErr := verify.NewFrontier(query.From, peaks)
	if err := errors.Join(runErr, peaksErr, proofErr, frontierErr); err != nil {
		return Batch{}, err
	}
	batch := Batch{query.From, run, make([][]byte, run.Len()), c, make([][]byte, run.Len())}
	results := wire.NewReader(response.GetPackedResults())
	for i := range run.Len() {
		frontier.Push(run.Leaf(i))
		batch.Outcomes[i] = results.Bytes()
		batch.Results[i] = verify.ResultOf(batch.Outcomes[i])
	}
	if query.Attachments && run.Thin() || query.Until != nil && frontier.Size() > *query.Until {
		return Batch{}, errors.New("a batch lacks attachments or runs past its end")
	}
	return batch, errors.Join(results.Done(), verify.CheckConsistency(frontier.Size(), frontier.Root(), proof, c.Size, c.Root))
}
