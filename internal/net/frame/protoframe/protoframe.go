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

// keptBuffer is the most memory that an idle Messages holds on to.
const keptBuffer = 64 << 10

// outgoing is shared by all connections, so that a message is written in memory that is still in the processor's cache.
var outgoing = sync.Pool{New: func() any { return new([]byte) }}

// Messages is one end of a connection. One goroutine may send while another receives.
type Messages[Out proto.Message, In any, InPointer interface {
	*In
	proto.Message
}] struct {
	Conn io.ReadWriter
	// Limit is the largest frame to receive.
	Limit int

	in []byte
}

// Send writes a message with one call to Write.
func (m *Messages[Out, In, InPointer]) Send(message Out) error {
	const header = 4
	out := outgoing.Get().(*[]byte)
	defer outgoing.Put(out)
	framed, err := marshal(append((*out)[:0], make([]byte, header)...), message)
	if err != nil {
		return err
	}
	*out = framed
	binary.BigEndian.PutUint32(framed, uint32(len(framed)-header))
	_, err = m.Conn.Write(framed)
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
	raw, err := frame.Read(m.Conn, m.in, m.Limit)
	if err == nil && cap(raw) <= keptBuffer {
		m.in = raw
	}
	return raw, err
}
