package audit

import (
	"context"
	"errors"

	"tally/client"
)

// Node audits what a running node serves, from index 0 up to its present certificate.
// The reader must trust the same genesis, and ask that one node only.
func Node(ctx context.Context, reader *client.Reader, attachments bool, o Options) (Report, error) {
	r := newReplay(o)
	certificate, err := reader.Certificate(ctx, client.Freshness{})
	if err != nil {
		return r.finish(nodeFault(0, err))
	}
	return r.finish(r.run(ctx, func(yield func([]record, error) bool) {
		next := uint64(0)
		for batch, err := range ahead(ctx, reader.Tail(ctx, client.TailQuery{Until: &certificate.Size, Attachments: attachments})) {
			if !yield(recordsOf(batch.Entries, batch.Results), nodeFault(next, err)) {
				return
			}
			next += uint64(batch.Entries.Len())
		}
	}))
}

func nodeFault(index uint64, err error) error {
	if errors.Is(err, client.ErrUnverified) {
		return faultAt(index, "%v", err)
	}
	return err
}
