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

// decodeAhead reads records until next gives io.EOF, decodes chunks of them side by side, and takes them in order.
// Its error is the first in the text. On one core, reading a file took as long as the cluster took to pay it.
func decodeAhead[T any](next func() (_ T, size int, _ error), decode func([]T), take func(*T) error) error {
	type chunk struct {
		records []T
		end     error
	}
	chunks := func(yield func(pipeline.Job[chunk]) bool) {
		for more, last := true, 0; more; {
			c := chunk{records: make([]T, 0, last+last/8)}
			for filled := 0; filled < chunkBytes && c.end == nil; {
				record, size, err := next()
				if c.end, filled = err, filled+size; err == nil {
					c.records = append(c.records, record)
				}
			}
			last = len(c.records)
			more = yield(pipeline.Task(func() (chunk, error) {
				decode(c.records)
				return c, nil
			})) && c.end == nil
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
