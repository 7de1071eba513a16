package snapshot

import (
	"bufio"
	"fmt"
	"net"
	"time"

	"tally/internal/frame"
	"tally/internal/wire"
	"tally/machine"
	"tally/verify"
)

// A connection carries one transfer, in frames that start with one of these bytes:
//
//	source   msgOffer  the Offer as JSON
//	fetcher  msgWant   the numbers of the parts that it lacks, and whether it wants the recent ids
//	source   msgPart   for each of those parts, in order
//	source   msgIDs    if wanted: any number of them, and then an empty one
//
// The source may send msgRefusal, with a sentence, in place of any of its frames.
// The version of all this is in the name of the transport's protocol.
const (
	msgOffer = 1 + iota
	msgWant
	msgPart
	msgIDs
	msgRefusal
)

// frameTimeout drops a peer that stalls or trickles. It allows a link of 1 Mbit/s.
const frameTimeout = 10 * time.Second

// RecentID is a command before a snapshot whose id the voters still remember (R7).
type RecentID struct {
	ID    verify.ID
	Index uint64
	Leaf  verify.Hash
}

const (
	recentIDSize = 16 + 8 + 32
	idsPerFrame  = machine.PartSize / recentIDSize
)

func (r RecentID) append(w *wire.Writer) {
	w.Raw(r.ID[:])
	w.U64(r.Index)
	w.Raw(r.Leaf[:])
}

func parseIDs(dst []RecentID, body []byte) ([]RecentID, error) {
	r := wire.NewReader(body)
	for r.Len() > 0 {
		var id RecentID
		r.Fill(id.ID[:])
		id.Index = r.U64()
		r.Fill(id.Leaf[:])
		dst = append(dst, id)
	}
	return dst, r.Done()
}

type want struct {
	parts []int
	ids   bool
}

func (q want) encode() []byte {
	var w wire.Writer
	w.Bool(q.ids)
	w.U32(uint32(len(q.parts)))
	for _, part := range q.parts {
		w.U32(uint32(part))
	}
	return w
}

// parseWant takes only rising numbers, so that one request costs at most one snapshot.
func parseWant(body []byte, parts int) (want, error) {
	r := wire.NewReader(body)
	q := want{ids: r.Bool()}
	for i := range r.Count(4) {
		part := int(r.U32())
		if part < 0 || part >= parts || i > 0 && part <= q.parts[i-1] {
			r.Fail("part %d is out of order or range", part)
			break
		}
		q.parts = append(q.parts, part)
	}
	return q, r.Done()
}

// link is one end of a transfer.
type link struct {
	conn net.Conn
	w    *bufio.Writer
	buf  []byte
}

func newLink(conn net.Conn) *link { return &link{conn: conn, w: bufio.NewWriter(conn)} }

func (l *link) send(kind uint8, body []byte) error {
	if err := l.conn.SetWriteDeadline(time.Now().Add(frameTimeout)); err != nil {
		return err
	}
	if err := frame.Write(l.w, []byte{kind}, body); err != nil {
		return err
	}
	return l.w.Flush()
}

// receive returns a frame's body, which is good until the next call.
func (l *link) receive(kind uint8, limit int, timeout time.Duration) (body []byte, err error) {
	if err := l.conn.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return nil, err
	}
	switch l.buf, err = frame.Read(l.conn, l.buf, 1+limit); {
	case err != nil:
		return nil, err
	case len(l.buf) > 0 && l.buf[0] == msgRefusal:
		return nil, fmt.Errorf("the source refuses: %.200q", l.buf[1:])
	case len(l.buf) == 0 || l.buf[0] != kind:
		return nil, fmt.Errorf("%w: a frame is out of turn", wire.ErrMalformed)
	}
	return l.buf[1:], nil
}
