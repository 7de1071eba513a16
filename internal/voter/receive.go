package voter

import (
	"bufio"
	"context"
	"errors"
	"time"

	"tally/internal/consensus"
	"tally/internal/frame"
	"tally/internal/transport"
	"tally/internal/wait"
	"tally/internal/wire"
)

// maxGathered is the most messages that the core takes in one step.
const maxGathered = 64

// ServePeer reads another voter's messages until its connection fails.
func (v *Voter) ServePeer(conn *transport.Conn) {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go acknowledge(ctx, conn)
	from := conn.Peer.Name
	err := v.receive(conn, from)
	if errors.Is(err, wire.ErrMalformed) {
		v.cfg.Logger.Warn("a voter sent a message that this build cannot read", "peer", from, "cause", err)
	}
	if s := v.session.Load(); s != nil {
		s.step(func(consensus.Clock) { s.core.LinkDown(from) })
	}
}

func acknowledge(ctx context.Context, conn *transport.Conn) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, ackEvery) {
		if _, err := conn.Write([]byte{0}); err != nil {
			return
		}
	}
}

func (v *Voter) receive(conn *transport.Conn, from string) error {
	r := bufio.NewReaderSize(conn, linkBuffer)
	var renewed time.Time
	read := func(limit int) ([]byte, error) {
		if now := time.Now(); now.Sub(renewed) > ackEvery {
			renewed = now
			if err := conn.SetReadDeadline(now.Add(2 * linkSilence)); err != nil {
				return nil, err
			}
		}
		return frame.Read(r, nil, limit)
	}
	hello, err := read(1024)
	if err != nil {
		return err
	}
	v.links.hint(from, hello)
	for messages := []consensus.Message(nil); ; messages = messages[:0] {
		// Batches are hashed here, outside the core's lock.
		for len(messages) == 0 || len(messages) < maxGathered && frame.Buffered(r) {
			raw, err := read(maxPeerFrame)
			if err != nil {
				return err
			}
			m, err := consensus.Decode(raw)
			if err != nil {
				return err
			}
			messages = append(messages, m)
		}
		if s := v.session.Load(); s != nil {
			s.step(func(now consensus.Clock) {
				for _, m := range messages {
					s.core.Receive(now, from, m)
				}
			})
		}
		clear(messages)
	}
}
