package audit

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/client"
	"tally/internal/base/pipeline"
)

// Live is a running node to audit.
type Live struct {
	// Reader must trust the auditor's genesis, and ask that one node only.
	Reader *client.Reader
	// Thin leaves the attachments on the node.
	Thin bool
	// Patience is the longest wait for more entries. Without it, a node could hide a bad one by never sending it.
	Patience time.Duration
}

// Node audits what a running node serves, from index 0 up to its present certificate.
func Node(ctx context.Context, node Live, o Options) (Report, error) {
	asking, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	watchdog := time.AfterFunc(node.Patience, func() { giveUp(fmt.Errorf("it sent no entries for %v", node.Patience)) })
	defer watchdog.Stop()

	r := newReplay(o)
	certificate, err := node.Reader.Certificate(asking, client.Freshness{})
	if err != nil {
		return r.finish(nodeFault(0, err))
	}
	r.certifiedBy(certificate.Tail)
	end := certificate.Size
	if shown, err := node.Reader.ProveConsistency(asking, 0, client.Freshness{}); err == nil {
		end = min(end, shown.Verified.Index) // A learner that is cut off may show only a part of its last block.
	}
	return r.finish(r.run(ctx, func(yield func([]record, error) bool) {
		next := uint64(0)
		for batch, err := range pipeline.Ahead(ctx, node.Reader.Tail(asking, client.TailQuery{Until: &end, Attachments: !node.Thin, Unproved: true})) {
			watchdog.Stop() // The replay's own time is not the node's.
			if !yield(recordsOf(batch.Entries, batch.Outcomes), nodeFault(next, err)) {
				giveUp(nil)
				return
			}
			next += uint64(batch.Entries.Len())
			watchdog.Reset(node.Patience)
		}
	}))
}

func nodeFault(index uint64, err error) error {
	if errors.Is(err, client.ErrUnverified) {
		return faultAt(index, "%v", err)
	}
	return err
}
