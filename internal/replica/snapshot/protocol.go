package snapshot

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"tally/internal/base/wire"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
)

// A connection carries one transfer, in frames that start with one of these bytes:
//
//	fetcher  msgAskSnapshot                     or   fetcher  msgAskIDs  an index
//	source   msgOffer  the Offer as JSON             source   msgIDs     any number, then an empty one
//	fetcher  msgWant   the parts that it lacks
//	source   msgPart   for each, in order
//
// Or the fetcher sends msgAskPrefix with two sizes, and the source msgPrefix with a root and its proof.
// msgAskBeforeLoss is msgAskPrefix with a third size, up to which the entries after the prefix must have been given up.
// Or it sends msgAskRoots with a height, a number and a count, and the source msgRoots with that many subtrees of packs.
// Or it sends msgAskFragments with a fragments.Question, and the source msgFragments with its answer.
// The last id is a stand-in, which gives the source's forgotten boundary (see boundaryIndex).
// The source may send msgRefusal, with a sentence, in place of any of its frames.
// The version of all this is in the name of the transport's protocol.
const (
	msgAskSnapshot = 1 + iota
	msgOffer
	msgWant
	msgPart
	msgAskIDs
	msgIDs
	msgRefusal
	msgAskPrefix
	msgPrefix
	msgAskRoots
	msgRoots
	msgAskBeforeLoss
	msgAskFragments
	msgFragments
)

// maxQuestion is the longest body of a first frame.
const maxQuestion = 24

// frameTimeout is how long a peer may be silent, or not read. One that is no voter may not trickle either.
const frameTimeout = 10 * time.Second

func encodeWant(parts []int) []byte {
	var w wire.Writer
	for _, part := range parts {
		w.U32(uint32(part))
	}
	return w
}

// parseWant takes only rising numbers, so that one request costs at most one snapshot.
func parseWant(body []byte, count int) (parts []int, err error) {
	r := wire.NewReader(body)
	for r.Len() > 0 {
		part := int(r.U32())
		if part < 0 || part >= count || len(parts) > 0 && part <= parts[len(parts)-1] {
			r.Fail("part %d is out of order or range", part)
		}
		parts = append(parts, part)
	}
	return parts, r.Done()
}

// link is one end of a transfer.
type link struct {
	r   transport.PatientReader
	w   *bufio.Writer
	buf []byte
}

func newLink(conn net.Conn) *link {
	return &link{r: transport.PatientReader{Conn: conn}, w: bufio.NewWriter(transport.PatientWriter{Conn: conn, Silence: frameTimeout})}
}

func (l *link) send(kind uint8, body []byte) error {
	if err := frame.Write(l.w, []byte{kind}, body); err != nil {
		return err
	}
	return l.w.Flush()
}

// next returns a frame, whose body is good until the next call.
func (l *link) next(limit int, timeout time.Duration) (kind uint8, body []byte, err error) {
	if err := l.r.Expect(timeout); err != nil {
		return 0, nil, err
	}
	l.buf, err = frame.Read(&l.r, l.buf, 1+limit)
	switch {
	case err != nil:
		return 0, nil, err
	case len(l.buf) == 0:
		return 0, nil, errOutOfTurn
	case l.buf[0] == msgRefusal:
		return 0, nil, fmt.Errorf("%w: %.200q", errRefused, l.buf[1:])
	}
	return l.buf[0], l.buf[1:], nil
}

var errRefused = errors.New("the source refuses")

var errOutOfTurn = fmt.Errorf("%w: a frame is out of turn", wire.ErrMalformed)

func (l *link) receive(want uint8, limit int, timeout time.Duration) ([]byte, error) {
	kind, body, err := l.next(limit, timeout)
	if err == nil && kind != want {
		return nil, errOutOfTurn
	}
	return body, err
}

// ask starts a transfer. The caller calls done when it is over, which closes conn, as the end of ctx does.
func ask(ctx context.Context, conn net.Conn, kind uint8, body []byte) (l *link, done func(), err error) {
	stop := context.AfterFunc(ctx, func() { _ = conn.Close() })
	l = newLink(conn)
	return l, func() { stop(); _ = conn.Close() }, l.send(kind, body)
}
