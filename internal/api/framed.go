package api

import (
	"context"
	"net"
	"time"

	"tally/internal/frame/protoframe"
	"tally/internal/framedrpc"
	"tally/internal/gen/tallyv1"
	"tally/internal/pki"
	"tally/internal/transport"
)

// framedIdle is how long a framed stream may go without a ping. Clients send one every second.
const framedIdle = time.Minute

type frames = protoframe.Messages[*tallyv1.SubmitStreamResponse, tallyv1.SubmitStreamRequest, *tallyv1.SubmitStreamRequest]

// framed is SubmitStream without HTTP/2.
type framed struct {
	frames
	conn *transport.Conn
}

// Receive moves the deadline only for pings, which keeps timers off the path of commands.
func (f *framed) Receive() (*tallyv1.SubmitStreamRequest, error) {
	request, err := f.frames.Receive()
	if err != nil {
		// There is no half-closed framed stream, so nobody is left to answer.
		_ = f.conn.Close()
		return nil, net.ErrClosed
	}
	if request.GetPing() {
		err = f.conn.SetDeadline(time.Now().Add(framedIdle))
	}
	return request, err
}

// ServeSubmit serves the protocol tally-submit/1 until the connection fails. The transport has
// checked that the caller has the client role.
func (s *Server) ServeSubmit(conn *transport.Conn) {
	if conn.SetDeadline(time.Now().Add(framedIdle)) == nil {
		// The client learns of any error from the closed connection, and sends its commands again.
		_ = s.serveStream(context.Background(), conn.Peer.Name, &framed{frames{Conn: conn, Limit: maxRequest}, conn})
	}
}

// ServeReads serves the protocol tally-read/1 until the connection fails: the API's unary calls,
// with the same handlers and so the same role checks as over HTTP.
func (s *Server) ServeReads(conn *transport.Conn) {
	framedrpc.Serve(pki.WithIdentity(context.Background(), conn.Peer), conn, s.unary)
}
