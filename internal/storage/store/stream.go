package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"tally/internal/storage/disk"
)

// Position is the offset of a byte in a stream. No record's data is at position 0.
type Position uint64

const (
	maxChunk = 256 << 10
	// keptChunks stay in memory once written, since the feed reads the newest bytes most.
	keptChunks = 4
)

// stream is an append-only run of bytes. Appends go to memory; flush and sync move them on to the segments.
type stream struct {
	*segments
	failure *failure
	unit    Position // the length of a chunk, which divides that of a segment
	pool    sync.Pool

	syncing sync.Mutex // taken before writing
	writing sync.Mutex // taken before mu; a flush can overlap a sync
	filling sync.Mutex // taken between those two

	mu      sync.Mutex // never held during I/O
	drained *sync.Cond
	streamProgress
	chunks   []*[]byte  // the last one holds end
	chunked  Position   // where chunks[0] starts
	borrowed []borrowed // in order; chunks have nothing yet at their places, which lie past written
	closing  bool
	hurried  bool // the node is stopping, so nobody waits for room
}

// streamProgress has start <= synced <= written <= end.
type streamProgress struct {
	start, synced, written, end Position
	opened                      Position // end, when appending began
	oldest                      Position // no segment lies before this; only spared ones lie between it and start
	dropped                     Position // all before this is deleted on purpose in this run
	claimed                     Position // all before this has been, or is being, written out
	syncs                       uint64
	full                        bool // the last flush found no room
}

func newStream(files *segments, f *failure) *stream {
	s := &stream{segments: files, failure: f, unit: min(files.length, maxChunk)}
	s.drained = sync.NewCond(&s.mu)
	f.streams = append(f.streams, s)
	s.pool.New = func() any {
		chunk := make([]byte, s.unit)
		return &chunk
	}
	return s
}

// resume makes appends continue from end. The segments hold all before it, durably up to synced.
func (s *stream) resume(start, synced, end Position) {
	s.streamProgress = streamProgress{start: min(start, synced), synced: synced, written: end, end: end, opened: end}
	s.oldest = s.start - s.start%s.length
	s.chunks, s.chunked = nil, end-end%s.unit
}

func (s *stream) progress() streamProgress {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.streamProgress
}

// append copies data to the end of the stream, and returns where it starts.
func (s *stream) append(data []byte) Position {
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.end
	s.put(data)
	return at
}

// put is append for a caller that holds mu.
func (s *stream) put(data []byte) {
	s.extend(len(data))
	s.putAt(s.end-Position(len(data)), data)
}

// extend adds room to the end. The caller holds mu.
func (s *stream) extend(n int) {
	for s.end += Position(n); s.chunked+Position(len(s.chunks))*s.unit < s.end; {
		s.chunks = append(s.chunks, s.pool.Get().(*[]byte))
	}
}

// putAt copies data into the chunks. The caller holds mu.
func (s *stream) putAt(at Position, data []byte) {
	for done := 0; done < len(data); {
		done += copy(s.chunkAt(at+Position(done)), data[done:])
	}
}

// chunkAt returns the buffer from at to the end of its chunk. The caller holds mu.
func (s *stream) chunkAt(at Position) []byte {
	return (*s.chunks[(at-s.chunked)/s.unit])[at%s.unit:]
}

// flush writes what was appended before the call.
func (s *stream) flush() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	for goal := s.progress().end; ; {
		if err := s.failure.get(); err != nil {
			return err
		}
		at, data := s.unwritten(goal)
		if len(data) == 0 {
			return nil
		}
		if err := s.fill(at + Position(len(data))); err != nil { // Chunk by chunk, so that the kernel copies from the processor's cache.
			return err
		}
		if err := s.wrote(len(data), s.write(at, data)); err != nil {
			return err
		}
	}
}

func (s *stream) unwritten(goal Position) (Position, []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.written >= goal {
		return 0, nil
	}
	data := s.chunkAt(s.written)
	return s.written, data[:min(Position(len(data)), goal-s.written)]
}

// wrote records the outcome of a write. One that found no room is tried again later, from memory.
func (s *stream) wrote(n int, err error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer s.drained.Broadcast()
	s.full = disk.IsFull(err)
	if s.full {
		return fmt.Errorf("%w: %w", ErrFull, err)
	} else if err != nil {
		return s.failure.set(err)
	}
	s.written += Position(n)
	for s.written-s.chunked >= (keptChunks+1)*s.unit {
		s.pool.Put(s.chunks[0])
		s.chunks[0] = nil
		s.chunks, s.chunked = s.chunks[1:], s.chunked+s.unit
	}
	return nil
}

// sync makes the stream durable up to goal, and returns how far it is. The goal must have been the stream's end at some time:
// a synced position inside a record would make Open take the loss of that record's unsynced rest for damage.
func (s *stream) sync(goal Position) (Position, error) {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if synced := s.progress().synced; synced >= goal {
		return synced, s.failure.get()
	}
	if err := s.flush(); err != nil {
		return 0, err
	}
	s.hurry(s.segmentEnd(goal))
	// A failed sync may have dropped pages that a second one would not write, so it is never retried.
	if err := s.syncRange(s.progress().synced, goal); err != nil {
		return 0, s.failure.set(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.synced = goal
	s.syncs++
	return s.synced, nil
}

// awaitRoom waits until at most limit bytes are unwritten. An impatient caller gets ErrFull in place of a long wait.
func (s *stream) awaitRoom(limit Position, impatient bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for {
		switch err := s.failure.get(); {
		case err != nil:
			return err
		case s.closing:
			return ErrClosed
		case s.full && impatient:
			return ErrFull
		case s.end-s.written <= limit:
			return nil
		case s.hurried:
			return ErrStopping
		}
		s.drained.Wait()
	}
}

func (s *stream) refuseWaiters() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closing = true
	s.drained.Broadcast()
}

func (s *stream) hurryWaiters() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hurried = true
	s.drained.Broadcast()
}

// patchChunks repairs bytes in memory: the newest are read, and perhaps still to be written, from there.
func (s *stream) patchChunks(at Position, data []byte) {
	if s.fill(at+Position(len(data))) != nil {
		return
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for next, end := max(s.chunked, s.opened, at), min(s.end, at+Position(len(data))); next < end; {
		next += Position(copy(s.chunkAt(next), data[next-at:end-at]))
	}
}

// reachBack notes that a repair may have made the segment of at again, so that dropBefore finds it.
func (s *stream) reachBack(at Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.oldest = min(s.oldest, at-at%s.length)
}

// giveUpBefore keeps repairs out of the segments that end at or before at.
func (s *stream) giveUpBefore(at Position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.dropped = max(s.dropped, at-at%s.length)
}

// dropBefore deletes the segments that end at or before at, but for those that hold part of a spared extent.
func (s *stream) dropBefore(at Position, spared []extent) error {
	at -= at % s.length
	oldest := at
	for start := s.progress().oldest; start < at; start += s.length {
		if slices.ContainsFunc(spared, func(e extent) bool { return e.at < start+s.length && e.end() > start }) {
			oldest = min(oldest, start)
		} else if err := s.remove(start); err != nil {
			return err
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.start, s.dropped, s.oldest = max(s.start, at), max(s.dropped, at), oldest
	return nil
}

func (s *stream) close() error {
	_ = s.failure.set(ErrClosed)
	s.syncing.Lock()
	defer s.syncing.Unlock()
	s.writing.Lock()
	defer s.writing.Unlock()
	return s.closeBefore(endless)
}

// reader reads a stream from memory or from its segments. It is for one goroutine.
type reader struct {
	stream *stream
	segmentReader
}

func (s *stream) reader() *reader { return &reader{s, segmentReader{segments: s.segments}} }

// read fills p from position at. Bytes that the stream should have and lacks are ErrDamaged.
func (r *reader) read(p []byte, at Position) error {
	s := r.stream
	s.mu.Lock()
	if at > s.end || Position(len(p)) > s.end-at {
		s.mu.Unlock()
		return fmt.Errorf("%s at byte %d is %w: it ends early", s.dir, at, ErrDamaged)
	}
	if end := at + Position(len(p)); s.owes(end) {
		s.mu.Unlock()
		if err := s.fill(end); err != nil {
			return err
		}
		s.mu.Lock()
	}
	onDisk := min(max(s.chunked, s.opened, at)-at, Position(len(p)))
	for done := onDisk; done < Position(len(p)); {
		done += Position(copy(p[done:], s.chunkAt(at+done)))
	}
	s.mu.Unlock()
	return r.segmentReader.read(p[:onDisk], at)
}

// failure is the first error after which nothing more may be written.
type failure struct {
	once     sync.Once
	err      error
	happened chan struct{}
	stopped  chan struct{} // closed by Close too
	streams  []*stream     // that share it
}

func newFailure() *failure {
	return &failure{happened: make(chan struct{}), stopped: make(chan struct{})}
}

func (f *failure) set(err error) error {
	f.once.Do(func() {
		defer func() {
			close(f.stopped)
			for _, s := range f.streams {
				go s.refuseWaiters() // The caller may hold the lock of one.
			}
		}()
		f.err = err
		if !errors.Is(err, ErrClosed) && !errors.Is(err, errReadOnly) {
			f.err = fmt.Errorf("the disk failed, so this node writes no more; check the disk and restart the node: %w", err)
			if errors.Is(err, disk.ErrReplaced) {
				f.err = fmt.Errorf("the data folder has changed, so this node writes no more; restart the node: %w", err)
			} else if errors.Is(err, ErrSpoiled) {
				f.err = err
			}
			defer close(f.happened)
		}
	})
	return f.err
}

func (f *failure) get() error {
	select {
	case <-f.stopped:
		return f.err
	case <-f.happened:
		return f.err
	default:
		return nil
	}
}
