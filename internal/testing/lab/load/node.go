package load

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"tally/client"
	"tally/internal/base/wait"
	"tally/internal/testing/lab/record"
)

const (
	// patience is how long a healthy cluster gets to connect or to answer the last reads.
	patience = time.Minute
	// readTimeout is a little longer than a node waits for a read's minimum index.
	readTimeout = 6 * time.Second
	// retryPause spaces the tries at a node that is down.
	retryPause = 20 * time.Millisecond
)

// node is one learner or voter and everything that it answered.
type node struct {
	name   string
	number uint16
	reader *client.Reader
	// size is the largest verified size that it has stated.
	size     atomic.Uint64
	inFlight atomic.Int64
	// progress belongs to the node's watcher until that has stopped.
	progress record.Progress
	// current says that it held every receipted entry after the load, and cutShort that there was no time to wait for that.
	current, cutShort bool
	// failed is set once it has not given entries that it was asked for.
	failed atomic.Bool

	mu    sync.Mutex
	reads chunks[record.Read]
}

func (w *Workload) addNode(name string) (*node, error) { return w.addReader(name, w.config.Node(name)) }

// addReader gives a node's reader a trust of its own, so that it learns each membership from that node.
func (w *Workload) addReader(name string, config client.Config) (*node, error) {
	var err error
	if config.Trust, err = client.NewTrust(w.config.Genesis); err != nil {
		return nil, err
	}
	reader, err := client.NewReader(config)
	if err != nil {
		return nil, fmt.Errorf("make a reader of %s: %w", name, err)
	}
	n := &node{name: name, number: uint16(len(w.nodes)), reader: reader}
	w.nodes = append(w.nodes, n)
	return n, nil
}

// reach waits until the node answers with the given freshness, or ctx ends.
func (n *node) reach(ctx context.Context, fresh client.Freshness) error {
	for {
		try, cancel := context.WithTimeout(ctx, readTimeout)
		balance, err := n.reader.Balance(try, 0, fresh)
		cancel()
		if err == nil || errors.Is(err, client.ErrNotFound) {
			raise(&n.size, balance.Verified.Index)
			return nil
		}
		if wait.Sleep(ctx, retryPause); ctx.Err() != nil {
			return fmt.Errorf("%s does not answer from size %d or more: %w", n.name, fresh.MinIndex, err)
		}
	}
}

func (n *node) keep(read record.Read) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.reads.add(read)
}

// ask makes one read and records it.
func (w *Workload) ask(ctx context.Context, n *node, read record.Read) record.Read {
	read, _ = w.askVerified(ctx, n, read)
	return read
}

func (w *Workload) askVerified(ctx context.Context, n *node, read record.Read) (record.Read, client.Verified) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	read.Node, read.Sent = n.number, w.clock.now()
	value, verified, err := w.fetch(ctx, n.reader, read)
	read.Ended = w.clock.now()
	if err == nil || errors.Is(err, client.ErrNotFound) {
		read.Answered, read.Found = true, err == nil
		read.Value, read.Size, read.Root = value, verified.Index, record.Short(verified.Root)
		raise(&n.size, read.Size)
	} else {
		read.TimedOut = ctx.Err() != nil
		err = fmt.Errorf("%s %d on %s: %w", read.Question, read.Subject, n.name, err)
		if w.noteError(record.NeverWrong, err); read.Offered() {
			w.noteUnanswered(read.Sent, err)
		}
	}
	n.keep(read)
	return read, verified
}

func (w *Workload) noteUnanswered(sent time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.rec.FirstUnanswered == "" {
		w.rec.FirstUnanswered = fmt.Sprintf("at %v, %v", sent.Round(time.Millisecond), err)
	}
}

func (w *Workload) fetch(ctx context.Context, reader *client.Reader, read record.Read) (record.Digest, client.Verified, error) {
	fresh := client.Freshness{MinIndex: read.MinSize}
	switch read.Question {
	case record.AskEntry:
		found, err := reader.Entry(ctx, read.Subject, fresh)
		return record.Short(found.Entry.Leaf()), found.Verified, err
	case record.AskProof:
		proof, err := reader.ProveInclusion(ctx, read.Subject, fresh)
		if err == nil {
			w.certificates.note(proof.Certificate, w.clock)
		}
		return record.Short(proof.Leaf), proof.Verified, err
	case record.AskHistory:
		history, err := reader.History(ctx, client.HistoryQuery{Account: read.Subject, Limit: record.HistoryDepth}, fresh)
		steps := make([]record.Step, len(history.Movements))
		for i, movement := range history.Movements {
			steps[i] = record.Step{Index: movement.Index, Leaf: record.Short(movement.Leaf)}
		}
		return record.HistoryDigest(steps), history.Verified, err
	default:
		balance, err := reader.Balance(ctx, read.Subject, fresh)
		return record.Digest(balance.Balance), balance.Verified, err
	}
}
