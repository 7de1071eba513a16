package snapshot

import (
	"context"
	"net"

	"tally/internal/store"
	"tally/internal/wire"
	"tally/machine"
)

const (
	idSize      = 16 + 8 + 32
	idFrameSize = machine.PartSize / idSize * idSize
)

// FetchIDs takes the ids before an index that the voters still remember (R7), and closes conn.
// A voter that starts from a snapshot needs them to refuse a resent command. Nothing proves
// the list complete, so the peer must be a voter.
func FetchIDs(ctx context.Context, conn net.Conn, before uint64, add func(ids []store.Known, last bool) error) error {
	var index wire.Writer
	index.U64(before)
	l, done, err := ask(ctx, conn, msgAskIDs, index)
	defer done()
	for last := false; err == nil && !last; {
		var body []byte
		var ids []store.Known
		if body, err = l.receive(msgIDs, idFrameSize, frameTimeout); err != nil {
			break
		}
		if ids, err = parseIDs(body); err == nil {
			last = len(ids) == 0
			err = add(ids, last)
		}
	}
	return err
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

// sendIDs lists the ids before it sends any, so that a slow peer holds up nothing in the store.
func (s *Server) sendIDs(l *link, before uint64) error {
	var frames []wire.Writer
	err := s.source.RecentIDs(before, func(k store.Known) {
		if len(frames) == 0 || len(frames[len(frames)-1]) == idFrameSize {
			frames = append(frames, make(wire.Writer, 0, idFrameSize))
		}
		w := &frames[len(frames)-1]
		w.Raw(k.ID[:])
		w.U64(k.Index)
		w.Raw(k.Leaf[:])
	})
	if err != nil {
		return l.refuse(err)
	}
	for _, body := range append(frames, nil) {
		if err := s.sendPaced(l, msgIDs, body); err != nil {
			return err
		}
	}
	return nil
}
