package store

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"tally/internal/storage/disk"
)

// A sync that makes a file longer must write the file system's own records too, which takes as long again. So a busy voter
// fills its next segment with zeros, and its syncs only overwrite. That writes each byte twice, so it is done only while
// the disk has ample room for it. Otherwise the segment is only allocated. journal/a-votes-way-to-the-disk.md has the figures.
//
// On a busy host every wait is long, however much room the disk has, and there the zeros gain most. So a piece may also
// take as long as a sync did before the zeros began, as long as they leave the syncs about that quick.
const (
	// minPrepared is the shortest segment that is worth it.
	minPrepared = 16 << 20
	// busySyncs, in a second, is more than an idle cluster makes.
	busySyncs = 50
	// ampleRate is how many times faster than the log grows the disk must take the zeros.
	ampleRate = 4
	// Pieces that are quicker than that earn patience for the slow ones. Once it is spent, the zeros stop for ever longer.
	firstPatience, maxPatience = 5 * time.Millisecond, 100 * time.Millisecond
	firstRest, maxRest         = time.Second, 5 * time.Minute
	// A plain sync that takes longer than this may be waiting for a disk that is already full of work.
	slowestPlain = 5 * time.Millisecond
	// syncMemory is about how many syncs make their mean time.
	syncMemory = 128
)

var zeros [disk.Piece]byte

// preparer gets one segment after another ready.
type preparer struct {
	store       *Store
	start, done Position // of the segment in hand, and how much of it is ready
	spared      bool     // the disk is too full for it
	zeroing     bool

	patience, rest time.Duration
	plain          time.Duration // the mean time of a sync before these zeros began
	restUntil      time.Time
}

func (s *Store) keepPreparing() {
	p := preparer{store: s, rest: firstRest}
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-s.grown:
		}
		for s.ctx.Err() == nil && p.step() {
			continue
		}
	}
}

// step prepares one piece, if that is due. The pieces are spread over the time that the segment before takes to fill.
func (p *preparer) step() bool {
	s := p.store
	end, length := s.log.progress().end, s.log.length
	offset := end % length
	if offset < length/8 || s.Err() != nil {
		return false
	}
	if next := end - offset + length; next != p.start {
		space, err := s.options.FS.Space(s.options.Dir)
		p.start, p.done, p.spared = next, 0, err != nil || space.CopyOnWrite || space.Free < 16*uint64(length)
		p.setZeroing(!space.InMemory && offset < length/4 && s.syncRate.Load() >= busySyncs && time.Now().After(p.restUntil))
	}
	if p.spared || p.done >= min(length, (offset-length/8)*5/4) {
		return false
	}
	f, err := s.log.writable(p.start)
	if err != nil { // The log's own write meets that too.
		return false
	}
	if f.prepared.Store(true); !p.zeroing {
		f.Allocate(int64(p.done), int64(min(maxPiece, length-p.done)))
		p.done += maxPiece
		return true
	}
	if p.spared = f.zero(int64(p.done), int64(length)) != nil; p.spared {
		return false
	}
	began := time.Now()
	s.log.drain(p.start+p.done, p.start+p.done+disk.Piece)
	p.done += disk.Piece
	p.judge(time.Since(began))
	return true
}

func (p *preparer) setZeroing(on bool) {
	if on && !p.zeroing {
		p.plain = min(time.Duration(p.store.syncTime.Load()), slowestPlain)
		p.patience = firstPatience + 4*p.plain
	}
	p.zeroing = on
}

func (p *preparer) judge(took time.Duration) {
	allowed := disk.Piece * time.Second / time.Duration(ampleRate*max(p.store.Growth(), 1))
	if time.Duration(p.store.syncTime.Load()) <= p.plain*3/2 {
		allowed += p.plain
	}
	if p.patience = min(p.patience+allowed-took, maxPatience); p.patience < 0 {
		p.zeroing, p.restUntil, p.rest = false, time.Now().Add(p.rest), min(2*p.rest, maxRest)
	} else if p.done == p.store.log.length {
		p.rest = firstRest
	}
}

var errEntered = errors.New("the log has reached the segment")

// zero writes one piece, unless the log has reached the file. It leaves out the segment's last byte, so that a file
// has its full length only once the log has filled it. An older copy of the file is then short, and is found by its length.
func (f *segment) zero(offset, segmentLength int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.length > 0 {
		return errEntered
	}
	f.zeroed = true
	_, err := f.WriteAt(zeros[:min(disk.Piece, segmentLength-1-offset)], offset)
	return err
}

// dropZeros ends each file where the log does. What a failure leaves, the next Open cuts off.
func (s *segments) dropZeros() {
	s.filesMu.Lock()
	defer s.filesMu.Unlock()
	for _, f := range s.files {
		f.mu.Lock()
		if f.prepared.Load() && f.checkEnd() == nil {
			_ = f.Truncate(f.length)
		}
		f.mu.Unlock()
	}
}

// onlyZerosFrom reports whether some files hold nothing else from a position on.
func (s *segments) onlyZerosFrom(files []extent, from Position) bool {
	in, data := segmentReader{segments: s}, make([]byte, len(zeros))
	defer in.close()
	return !slices.ContainsFunc(files, func(file extent) bool {
		for at := max(from, file.at); at < file.end(); at += Position(len(data)) {
			piece := data[:min(Position(len(data)), file.end()-at)]
			if in.read(piece, at) != nil || !bytes.Equal(piece, zeros[:len(piece)]) {
				return true
			}
		}
		return false
	})
}

func (s *Store) prepares() bool { return s.options.Voter && s.log.length >= minPrepared }
