package gate_test

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/base/wire"
	"tally/internal/credentials/pki"
	"tally/internal/net/frame"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/testing/kit/testcluster"
)

// An abuse is what one careless caller does, count times at once. It has a name of its own.
type abuse struct {
	name  string
	role  pki.Roles
	count int // at the size that once stopped a cluster
	// refusal is in the message that some of the calls must get. Empty means that none has to.
	refusal string
	start   func(a *abuser, count int)
}

var abuses = []abuse{
	{"empty-commands", pki.Client, 32, "at most|over its share", (*abuser).sendEmptyCommands},
	{"unread-pages", pki.Reader, 1000, "over its share|have queued", (*abuser).leavePagesUnread},
	{"unread-frames", pki.Reader, 1000, "", (*abuser).leaveFramesUnread},
	{"unfinished-bodies", pki.Monitor, 500, "over its share", (*abuser).leaveBodiesUnfinished},
	{"bare-connections", pki.Monitor, 4500, "closed", (*abuser).openBareConnections},
	{"history-readers", pki.Reader, 64, "", (*abuser).readHistory},
	{"unread-tails", pki.Reader, 256, "over its share", (*abuser).leaveTailsUnread},
}

// abuser is one abuse under way against one node, until ctx ends.
type abuser struct {
	ctx     context.Context
	party   config.Party
	address string
	calls   *sync.WaitGroup

	mu       sync.Mutex
	refusals map[string]bool
	refused  atomic.Int64
}

func (a *abuser) note(refusal string) {
	a.refused.Add(1)
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.refusals) < 100 {
		a.refusals[refusal] = true
	}
}

func (a *abuser) times(count int, call func()) {
	for range count {
		a.calls.Go(call)
	}
}

// web returns a client with small windows, so that what it leaves unread stays with the node.
func (a *abuser) web() *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	via := &http.Transport{
		Protocols: protocols, TLSClientConfig: a.party.Credentials.ClientConfig("h2"), MaxConnsPerHost: 1,
		HTTP2: &http.HTTP2Config{MaxReceiveBufferPerStream: 4 << 10},
	}
	context.AfterFunc(a.ctx, via.CloseIdleConnections)
	return &http.Client{Transport: via}
}

// callGRPC sends one message, notes a refusal, and reads no answer.
func (a *abuser) callGRPC(web *http.Client, procedure string, framed []byte, drain bool) {
	request, _ := http.NewRequestWithContext(a.ctx, http.MethodPost, "https://"+a.address+procedure, bytes.NewReader(framed))
	request.Header.Set("Content-Type", "application/grpc")
	request.ContentLength = -1 // as gRPC libraries send it
	response, err := web.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	// A refusal has no body, so one byte is enough to tell.
	_, err = response.Body.Read(make([]byte, 1))
	if drain {
		_, err = io.Copy(io.Discard, response.Body)
	}
	if message := response.Header.Get("Grpc-Message") + response.Trailer.Get("Grpc-Message"); message != "" {
		a.note(message)
	} else if err == nil {
		<-a.ctx.Done()
	}
}

func envelope(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func encoded(message proto.Message) []byte {
	raw, _ := proto.Marshal(message)
	return raw
}

// spread makes count calls over as many connections as HTTP/2's limit on streams asks for.
func (a *abuser) spread(count int, call func(*http.Client)) {
	for ; count > 0; count -= 1000 {
		web := a.web()
		a.times(min(count, 1000), func() { call(web) })
	}
}

func (a *abuser) sendEmptyCommands(count int) {
	request := envelope(bytes.Repeat([]byte{0x0a, 0}, 2<<20))
	a.spread(count, func(web *http.Client) { a.callGRPC(web, tallyv1connect.LogServiceSubmitStreamProcedure, request, true) })
}

var pageRequest = encoded(&tallyv1.GetHistoryRequest{Account: new(uint64(2)), Limit: 1000, Attachments: true})

func (a *abuser) leavePagesUnread(count int) {
	a.spread(count, func(web *http.Client) {
		a.callGRPC(web, tallyv1connect.LedgerServiceGetHistoryProcedure, envelope(pageRequest), false)
	})
}

func (a *abuser) leaveTailsUnread(count int) {
	request := envelope(encoded(&tallyv1.TailRequest{Attachments: true}))
	a.spread(count, func(web *http.Client) { a.callGRPC(web, tallyv1connect.LogServiceTailProcedure, request, false) })
}

func (a *abuser) leaveFramesUnread(count int) {
	a.times((count+999)/1000, func() {
		conn, err := a.party.Transport(nil).Dial(a.ctx, a.address, transport.Read)
		if err != nil {
			a.note(err.Error())
			return
		}
		context.AfterFunc(a.ctx, func() { _ = conn.Close() })
		out := bufio.NewWriter(conn)
		for tag := range min(count, 1000) {
			var call wire.Writer
			call.U64(uint64(tag))
			call.Text(tallyv1connect.LedgerServiceGetHistoryProcedure)
			_ = frame.Write(out, call, pageRequest)
		}
		_ = out.Flush()
	})
}

// dial opens a socket from an address of its own, with small buffers, and closes it when the abuse ends.
func (a *abuser) dial(from string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
	conn, err := dialer.DialContext(a.ctx, "tcp", a.address)
	if err == nil {
		_ = conn.(*net.TCPConn).SetWriteBuffer(32 << 10)
		context.AfterFunc(a.ctx, func() { _ = conn.Close() })
	}
	return conn, err
}

func (a *abuser) leaveBodiesUnfinished(count int) {
	body, from := make([]byte, 3_900_000), testcluster.Loopback()
	handshakes := make(chan struct{}, 8)
	a.times(count, func() {
		handshakes <- struct{}{}
		raw, err := a.dial(from)
		conn := tls.Client(raw, a.party.Credentials.ClientConfig("http/1.1"))
		if err == nil {
			err = conn.HandshakeContext(a.ctx)
		}
		<-handshakes
		if err != nil {
			return
		}
		defer raw.Close()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: node\r\nContent-Type: application/json\r\nContent-Length: 4000000\r\n\r\n", tallyv1connect.AdminServiceGetStatusProcedure)
		a.calls.Go(func() { _, _ = conn.Write(body) })
		if response, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
			reason, _ := io.ReadAll(response.Body)
			_ = response.Body.Close()
			a.note(string(reason))
		}
	})
}

func (a *abuser) openBareConnections(count int) {
	const perAddress = 4500
	a.calls.Go(func() {
		var from string
		for i := range count {
			if i%perAddress == 0 {
				from = testcluster.Loopback()
			}
			conn, err := a.dial(from)
			if err != nil {
				continue
			}
			a.calls.Go(func() {
				defer conn.Close()
				_, err := conn.Read(make([]byte, 1))
				if errors.Is(err, io.EOF) {
					a.note("closed")
				}
			})
		}
	})
}

func (a *abuser) readHistory(count int) {
	trust, _ := client.NewTrust(a.party.Genesis)
	reader, _ := client.NewReader(client.Config{Trust: trust, Credentials: a.party.Credentials, Nodes: []string{a.address}})
	context.AfterFunc(a.ctx, reader.Close)
	a.times(count, func() {
		for a.ctx.Err() == nil {
			_, err := reader.History(a.ctx, client.HistoryQuery{Account: 2, Limit: 1000, Memos: true}, client.Freshness{})
			if err != nil && strings.Contains(err.Error(), "queued") {
				a.note(err.Error())
			} else if err != nil {
				time.Sleep(10 * time.Millisecond)
			}
		}
	})
}
