// Package multisha takes the SHA-256 of many short messages, two at a time.
//
// Each round of one hash waits for the round before, which leaves a processor's SHA unit idle half of the time.
// A second message fills the gaps. Where there is no such unit, the standard library does the work.
package multisha

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"
)

// Batch collects messages until Flush. The zero value is ready, and it keeps its memory for the next ones.
type Batch struct {
	room []byte // the padded messages, end to end
	jobs []job
}

var batches = sync.Pool{New: func() any { return new(Batch) }}

// Borrow returns an empty batch that may have its memory already. Finish gives it back.
func Borrow() *Batch { return batches.Get().(*Batch) }

// Finish is the last Flush of a borrowed batch.
func (b *Batch) Finish() {
	b.Flush()
	batches.Put(b)
}

type job struct {
	into     *[sha256.Size]byte
	at, size int
}

// padded is a message's length with its padding.
func padded(size int) int { return (size + 8 + sha256.BlockSize) &^ (sha256.BlockSize - 1) }

// Add copies a message, whose hash Flush will store.
func (b *Batch) Add(into *[sha256.Size]byte, message []byte) {
	copy(b.Next(into, len(message)), message)
}

// Next is Add for a message that the caller writes, all of it, before the next call.
func (b *Batch) Next(into *[sha256.Size]byte, size int) []byte {
	at, length := len(b.room), padded(size)
	b.room = slices.Grow(b.room, length)[:at+length]
	b.jobs = append(b.jobs, job{into, at, size})
	message := b.room[at:]
	clear(message[size:])
	message[size] = 0x80
	binary.BigEndian.PutUint64(message[length-8:], 8*uint64(size))
	return message[:size:size]
}

// Spill flushes once more messages would no longer stay in the processor's nearest cache.
func (b *Batch) Spill() {
	if len(b.room) >= 16<<10 && len(b.jobs)%2 == 0 {
		b.Flush()
	}
}

// Flush stores the hashes of the messages so far.
func (b *Batch) Flush() {
	for _, j := range b.jobs[b.hashPairs():] {
		*j.into = sha256.Sum256(b.room[j.at:][:j.size])
	}
	clear(b.jobs)
	b.room, b.jobs = b.room[:0], b.jobs[:0]
}
