package snapshot

import (
	"context"
	"fmt"
	"hash/crc32"
	"math"
	"net"

	"tally/internal/base/wire"
	"tally/internal/storage/store"
	"tally/machine"
	"tally/verify"
)

const (
	idSize      = 16 + 8 + 32
	idFrameSize = machine.PartSize / idSize * idSize
	// maxIDFrames hold a full window three times over. With more queued, the listing waits for the peer.
	maxIDFrames = 4096
)

// boundaryIndex marks the last id of a list, a stand-in whose timestamp is the source's forgotten boundary.
const boundaryIndex = math.MaxUint64

// Window is every id before some index that is newer than the source's forgotten boundary (R7).
type Window struct {
	Forgotten int64
	spool     *Draft
	frames    []spooled
}

// spooled is one frame in the spool. Nothing else would show a changed id.
type spooled struct {
	at     int64
	length int
	sum    uint32
}

// Drain gives the ids in batches, whose memory it uses again.
func (w *Window) Drain(each func([]store.Known) error) error {
	body, ids := make([]byte, idFrameSize), make([]store.Known, idFrameSize/idSize)
	for _, f := range w.frames {
		if _, err := w.spool.ReadAt(body[:f.length], f.at); err != nil {
			return err
		} else if crc32.ChecksumIEEE(body[:f.length]) != f.sum {
			return fmt.Errorf("the borrowed ids are %w", store.ErrDamaged)
		}
		if err := each(parseIDs(ids, body[:f.length])); err != nil {
			return err
		}
	}
	return nil
}

// FetchIDs takes the ids before an index that a voter still remembers, and closes conn.
// A voter that starts from a snapshot needs them to refuse a resent command. Nothing proves
// the list complete, so the peer must be a voter. The ids wait in spool, which is from Scratch, since they may be gigabytes.
func FetchIDs(ctx context.Context, conn net.Conn, before uint64, spool *Draft) (Window, error) {
	var index wire.Writer
	index.U64(before)
	l, done, err := ask(ctx, conn, msgAskIDs, index)
	defer done()
	if err != nil {
		return Window{}, err
	}
	return l.receiveIDs(spool)
}

func (l *link) receiveIDs(spool *Draft) (Window, error) {
	w, at, bounded := Window{spool: spool}, int64(0), false
	for {
		body, err := l.receive(msgIDs, idFrameSize, frameTimeout)
		switch {
		case err != nil:
			return Window{}, err
		case len(body) == 0 && bounded:
			return w, nil
		case len(body) == 0 || bounded || len(body)%idSize != 0:
			return Window{}, fmt.Errorf("%w: the list of ids names no forgotten boundary at its end", wire.ErrMalformed)
		}
		end := len(body) - idSize
		if last := parseIDs(make([]store.Known, 1), body[end:])[0]; last.Index == boundaryIndex {
			w.Forgotten, body, bounded = last.ID.Time(), body[:end], true
		}
		if len(body) == 0 {
			continue
		}
		if err := spool.write(at, body); err != nil {
			return Window{}, fmt.Errorf("this voter's disk does not take the ids: %w", err)
		}
		w.frames = append(w.frames, spooled{at, len(body), crc32.ChecksumIEEE(body)})
		at += int64(len(body))
	}
}

// parseIDs decodes whole ids into room.
func parseIDs(room []store.Known, body []byte) []store.Known {
	r, ids := wire.NewReader(body), room[:len(body)/idSize]
	for i := range ids {
		r.Fill(ids[i].ID[:])
		ids[i].Index = r.U64()
		r.Fill(ids[i].Leaf[:])
	}
	return ids
}

// sendIDs sends the ids while they are being listed, since a full window may take longer to read than the peer waits for a frame.
// The frames queue in between, so that a slow peer holds up nothing in the store.
func (s *Server) sendIDs(l *link, before uint64) (err error) {
	frames := make(chan wire.Writer, maxIDFrames)
	var unlisted error
	go func() {
		defer close(frames)
		unlisted = s.listIDs(before, frames)
	}()
	for body := range frames {
		if err == nil {
			err = s.sendPaced(l, msgIDs, body)
		}
	}
	switch {
	case err != nil:
		return err
	case unlisted != nil:
		return l.refuse(unlisted)
	}
	return l.send(msgIDs, nil)
}

func (s *Server) listIDs(before uint64, frames chan<- wire.Writer) error {
	w := make(wire.Writer, 0, idFrameSize)
	add := func(k store.Known) {
		if len(w) == idFrameSize {
			frames <- w
			w = make(wire.Writer, 0, idFrameSize)
		}
		w.Raw(k.ID[:])
		w.U64(k.Index)
		w.Raw(k.Leaf[:])
	}
	forgotten, err := s.source.RecentIDs(before, add)
	if err != nil {
		return err
	}
	add(store.Known{ID: verify.NewID(forgotten, [10]byte{}), Index: boundaryIndex})
	frames <- w
	return nil
}
