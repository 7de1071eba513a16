// Package protoframe carries protobuf messages over a connection, one in each frame of package frame.
// It bounds what it receives, and leaves deadlines and heartbeats to its callers.
package protoframe

import (
	"encoding/binary"
	"io"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"tally/internal/net/frame"
)

// buffers are shared by all connections, so that a message lies in memory that is still in the processor's cache.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// Messages is one end of a connection. One goroutine may send while another receives.
type Messages[Out proto.Message, In any, InPointer interface {
	*In
	proto.Message
}] struct {
	Conn io.ReadWriter
	// Limit is the largest frame to receive.
	Limit int

	header [frame.HeaderSize]byte
	in     *[]byte // the last message's
}

// Send writes a message with one call to Write.
func (m *Messages[Out, In, InPointer]) Send(message Out) error {
	out := buffers.Get().(*[]byte)
	defer buffers.Put(out)
	err := encode(out, message)
	if err == nil {
		_, err = m.Conn.Write(*out)
	}
	return err
}

// offerer is a connection that can be written without waiting, as a transport's can.
type offerer interface{ Offer(p []byte) bool }

// Offer is Send through the connection's Offer, which it must have. Unless all has gone, the next Write sends the rest.
func (m *Messages[Out, In, InPointer]) Offer(message Out) (gone bool, err error) {
	out := buffers.Get().(*[]byte)
	defer buffers.Put(out)
	err = encode(out, message)
	return err == nil && m.Conn.(offerer).Offer(*out), err
}

// encode replaces what out holds by a message's frame.
func encode(out *[]byte, message proto.Message) error {
	const header = 4
	framed, err := marshal(append((*out)[:0], make([]byte, header)...), message)
	if err == nil {
		binary.BigEndian.PutUint32(framed, uint32(len(framed)-header))
		*out = framed
	}
	return err
}

// generated is a message with vtprotobuf's code, which needs no reflection.
type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT(dst []byte) (int, error)
}

func marshal(dst []byte, message proto.Message) ([]byte, error) {
	quick, ok := message.(generated)
	if !ok {
		return proto.MarshalOptions{}.MarshalAppend(dst, message)
	}
	start, size := len(dst), quick.SizeVT()
	dst = slices.Grow(dst, size)[:start+size]
	_, err := quick.MarshalToSizedBufferVT(dst[start:])
	return dst, err
}

// Receive reads the next message. It gives io.EOF if the stream ends between two.
func (m *Messages[Out, In, InPointer]) Receive() (*In, error) {
	raw, err := m.ReceiveRaw()
	if err != nil {
		return nil, err
	}
	message := new(In)
	return message, proto.Unmarshal(raw, InPointer(message))
}

// ReceiveRaw is Receive without the decoding. Its bytes are good until the next call of either.
func (m *Messages[Out, In, InPointer]) ReceiveRaw() ([]byte, error) {
	if m.in != nil {
		buffers.Put(m.in)
		m.in = nil
	}
	n, err := frame.ReadLength(m.Conn, &m.header, m.Limit)
	if err != nil {
		return nil, err
	}
	m.in = buffers.Get().(*[]byte)
	*m.in, err = frame.ReadBody(m.Conn, *m.in, n)
	return *m.in, err
}
