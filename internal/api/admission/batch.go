package admission

import (
	"time"

	"tally/internal/voter"
	"tally/verify"
)

// A batch is full at this size, which keeps the voter's stages working side by side.
const (
	batchEntries = 1024
	batchCost    = 512 << 10
)

// Batch is commands of one stream or many, on their way to the queue in one call. The zero value is empty.
type Batch struct {
	entries []verify.Entry
	sums    []uint64
	cost    int
	origins []origin
	waits   []time.Duration // of each entry, if they come from the queue
}

// origin is a stretch of a batch's entries that were consecutive in one stream.
type origin struct {
	stream      *Stream
	first       uint64 // the sequence number
	count, cost int
	series      *voter.Series
}

// Add appends a stream's command, whose bytes must stay as they are until the batch has been passed.
func (b *Batch) Add(from *Stream, sequence uint64, entry verify.Entry, sum uint64) {
	cost := voter.Cost(entry)
	b.entries, b.sums, b.cost = append(b.entries, entry), append(b.sums, sum), b.cost+cost
	if n := len(b.origins); n > 0 {
		if last := &b.origins[n-1]; last.stream == from && last.series == from.series.atVoter && last.first+uint64(last.count) == sequence {
			last.count, last.cost = last.count+1, last.cost+cost
			return
		}
	}
	b.origins = append(b.origins, origin{from, sequence, 1, cost, from.series.atVoter})
}

// Take moves another batch's commands to the end of this one.
func (b *Batch) Take(other *Batch) {
	b.entries, b.sums = append(b.entries, other.entries...), append(b.sums, other.sums...)
	b.origins, b.cost = append(b.origins, other.origins...), b.cost+other.cost
	other.reset()
}

// divide parts the streams that have no chosen entries from those that have. A stream stays whole, so that one refusal covers all its commands.
func (b *Batch) divide(chosen func([]verify.Entry) bool) (parts [2]Batch) {
	partOf, from := map[*Stream]int{}, 0
	for _, o := range b.origins {
		if chosen(b.entries[from : from+o.count]) {
			partOf[o.stream] = 1
		}
		from += o.count
	}
	from = 0
	for _, o := range b.origins {
		part, to := &parts[partOf[o.stream]], from+o.count
		part.entries, part.sums = append(part.entries, b.entries[from:to]...), append(part.sums, b.sums[from:to]...)
		part.origins, part.cost = append(part.origins, o), part.cost+o.cost
		if len(b.waits) > 0 {
			part.waits = append(part.waits, b.waits[from:to]...)
		}
		from = to
	}
	return parts
}

// Full reports that the batch should be passed before more is added.
func (b *Batch) Full() bool { return len(b.entries) >= batchEntries || b.cost >= batchCost }

// detach gives each entry bytes of its own, and a checksum to guard them while it waits.
func (b *Batch) detach() {
	for i := range b.entries {
		e := &b.entries[i]
		if b.sums[i] == 0 {
			b.sums[i] = voter.Checksum(e.Leaf())
		}
		own := append(append(make([]byte, 0, len(e.Command)+len(e.Attachment)), e.Command...), e.Attachment...)
		e.Command, e.Attachment = own[:len(e.Command)], own[len(e.Command):]
	}
}

func (b *Batch) reset() {
	clear(b.entries)
	clear(b.origins)
	b.entries, b.sums, b.origins, b.waits, b.cost = b.entries[:0], b.sums[:0], b.origins[:0], b.waits[:0], 0
}
