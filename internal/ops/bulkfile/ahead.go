package bulkfile

import (
	"context"
	"errors"
	"io"

	"tally/internal/base/pipeline"
)

const (
	chunkBytes  = 32 << 10
	chunksAhead = 8
)

// decodeAhead is [decodeAll] for the records that next gives before io.EOF.
func decodeAhead[T any](next func() (_ T, size int, _ error), decode func([]T), take func(*T) error) error {
	return decodeAll(func(yield func(T, int) bool) error {
		for {
			if record, size, err := next(); err != nil || !yield(record, size) {
				return err
			}
		}
	}, decode, take)
}

// decodeAll decodes chunks of records side by side, and takes them in order.
// Its error is the first in the text. On one core, reading a file took as long as the cluster took to pay it.
func decodeAll[T any](read func(yield func(_ T, size int) bool) error, decode func([]T), take func(*T) error) error {
	type chunk struct {
		records []T
		end     error
	}
	chunks := func(yield func(pipeline.Job[chunk]) bool) {
		var records []T
		filled, wanted := 0, true
		send := func(end error) {
			c := chunk{records, end}
			records, filled = make([]T, 0, len(records)+len(records)/8), 0
			wanted = yield(pipeline.Task(func() (chunk, error) {
				decode(c.records)
				return c, nil
			}))
		}
		end := read(func(record T, size int) bool {
			if records, filled = append(records, record), filled+size; filled >= chunkBytes {
				send(nil)
			}
			return wanted
		})
		if wanted {
			send(end)
		}
	}
	for c, err := range pipeline.InOrder(context.Background(), chunksAhead, chunks) {
		if err != nil {
			return err
		}
		for i := range c.records {
			if err := take(&c.records[i]); err != nil {
				return err
			}
		}
		if c.end != nil && !errors.Is(c.end, io.EOF) {
			return c.end
		}
	}
	return nil
}
