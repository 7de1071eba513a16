package snapshot

import (
	"context"
	"fmt"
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
	// batches stay as they came. One list of all the ids would leave several times their size in garbage as it grew.
	batches [][]store.Known
}

// Drain gives the ids in batches, and lets go of each.
func (w *Window) Drain(each func([]store.Known) error) error {
	for i, ids := range w.batches {
		w.batches[i] = nil
		if err := each(ids); err != nil {
			return err
		}
	}
	return nil
}

// FetchIDs takes the ids before an index that a voter still remembers, and closes conn.
// A voter that starts from a snapshot needs them to refuse a resent command. Nothing proves
// the list complete, so the peer must be a voter.
func FetchIDs(ctx context.Context, conn net.Conn, before uint64) (Window, error) {
	var index wire.Writer
	index.U64(before)
	l, done, err := ask(ctx, conn, msgAskIDs, index)
	defer done()
	if err != nil {
		return Window{}, err
	}
	batches, err := l.receiveIDs()
	if err != nil {
		return Window{}, err
	}
	if last := len(batches) - 1; last >= 0 {
		end := len(batches[last]) - 1
		if boundary := batches[last][end]; boundary.Index == boundaryIndex {
			batches[last] = batches[last][:end]
			return Window{boundary.ID.Time(), batches}, nil
		}
	}
	return Window{}, fmt.Errorf("%w: the list of ids names no forgotten boundary", wire.ErrMalformed)
}

// receiveIDs returns no empty batch.
func (l *link) receiveIDs() (batches [][]store.Known, err error) {
	for {
		body, err := l.receive(msgIDs, idFrameSize, frameTimeout)
		if err != nil {
			return nil, err
		}
		ids, err := parseIDs(body)
		if err != nil || len(ids) == 0 {
			return batches, err
		}
		batches = append(batches, ids)
	}
}

func parseIDs(body []byte) ([]store.Known, error) {
	r, ids := wire.NewReader(body), make([]store.Known, len(body)/idSize)
	for i := range ids {
		r.Fill(ids[i].ID[:])
		ids[i].Index = r.U64()
		r.Fill(ids[i].Leaf[:])
	}
	return ids, r.Done()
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
