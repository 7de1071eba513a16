package node_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tally/client"
	"tally/internal/net/transport"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// readSOCKS takes a request for an IPv4 address, from a caller that offers one way to authenticate.
func readSOCKS(conn net.Conn) (address string) {
	var request [10]byte
	_, _ = io.ReadFull(conn, request[:3])
	_, _ = conn.Write([]byte{5, 0})
	if _, err := io.ReadFull(conn, request[:]); err != nil {
		return ""
	}
	_, _ = conn.Write([]byte{5, 0, 0, 1, 9: 0})
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte(request[4:])), binary.BigEndian.Uint16(request[8:])).String()
}

// relay passes each connection on to the address that next gives for it, until ctx ends.
func relay(ctx context.Context, next func(net.Conn) string) (address string) {
	listener := logtest.Must(new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0"))
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			far, err := new(net.Dialer).DialContext(ctx, "tcp", next(near))
			if err != nil {
				_ = near.Close()
				continue
			}
			context.AfterFunc(ctx, func() { _ = near.Close() })
			go pass(near, far)
			go pass(far, near)
		}
	}()
	return listener.Addr().String()
}

// cutOffLearner starts a cluster with two learners, and gives the address of one that is cut off from the voters.
func cutOffLearner(t *testing.T) (_ *testcluster.Cluster, door string, current *testcluster.Node) {
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	stale, current := c.Learners[0], c.Learners[1]
	c.MustRun("open", "1", "--issuing")
	// It listens where no other node looks for it, so the end of its proxy cuts it off.
	uplink, cut := context.WithCancel(t.Context())
	defer cut()
	host, _, _ := net.SplitHostPort(stale.Address)
	door = net.JoinHostPort(host, "17398") // The host is this cluster's alone.
	stale.Stop()
	stale.Start("--listen", door, "--proxy", "socks5://"+relay(uplink, readSOCKS))
	c.MustRun("health", door, "--wait")
	c.MustRun("statement", "1", "--node", door) // It then has a state hash to answer from.
	cut()
	return c, door, current
}

func TestReadersLeaveACutOffLearnerBehindOneAddress(t *testing.T) {
	t.Parallel()
	c, door, current := cutOffLearner(t)
	var next atomic.Value
	next.Store(door)

	settings := c.ClientConfig("admin")
	settings.Nodes, settings.Alone = []string{relay(t.Context(), func(net.Conn) string { return next.Load().(string) })}, true
	reader := logtest.Must(client.NewReader(settings))
	defer reader.Close()
	c.Await(func() error { return reader.Refresh(c.Context()) })
	follower := logtest.Must(client.NewReader(settings))
	defer follower.Close()
	testkit.Must(t, follower.Refresh(c.Context()))
	late := logtest.Must(c.Client("admin", c.Voters...).Book(c.Context(), ledger.Open{Account: 2, From: 1, Amount: 5}, ""))
	for _, err := range reader.Tail(c.Context(), client.TailQuery{Until: new(late.Index + 1), Unproved: true}) {
		testkit.Must(t, err)
		next.Store(current.Address) // Both of its connections lead to the stale one by now.
	}
	c.Await(func() error {
		_, err := reader.Barrier(c.Context())
		return err
	})
	for _, err := range follower.Movements(c.Context(), []uint64{1}, late.Index) {
		testkit.Must(t, err)
		break
	}
}

// carriesCalls peeks at a connection's handshake, and reports whether it is for single calls and not for streams.
func carriesCalls(conn net.Conn) bool {
	hello, size := make([]byte, 4096), 0
	_ = logtest.Must(conn.(*net.TCPConn).SyscallConn()).Read(func(fd uintptr) bool {
		var err error
		size, _, err = syscall.Recvfrom(int(fd), hello, syscall.MSG_PEEK)
		return !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR)
	})
	return bytes.Contains(hello[:max(size, 0)], []byte(transport.Read))
}

// A balancer takes two learners in turn, and other dials fall between a stream's tries. So each try begins at the stale one.
// The reader's single calls are at the current one, and would not find it again.
func TestStreamsLeaveACutOffLearnerThoughEachTryBeginsThere(t *testing.T) {
	t.Parallel()
	c, door, current := cutOffLearner(t)
	late := logtest.Must(c.Client("admin", c.Voters...).Book(c.Context(), ledger.Open{Account: 2, From: 1, Amount: 5}, ""))
	inStep := func() *client.Reader {
		var lastStream time.Time
		calls := current.Address
		settings := c.ClientConfig("admin")
		settings.Alone, settings.Nodes = true, []string{relay(t.Context(), func(conn net.Conn) (to string) {
			if carriesCalls(conn) {
				to, calls = calls, door
				return to
			}
			if to = door; time.Since(lastStream) < time.Second {
				to = current.Address
			}
			lastStream = time.Now()
			return to
		})}
		reader := logtest.Must(client.NewReader(settings))
		t.Cleanup(reader.Close)
		testkit.Must(t, reader.Refresh(c.Context()))
		return reader
	}
	for _, err := range inStep().Tail(c.Context(), client.TailQuery{Until: new(late.Index + 1), Unproved: true}) {
		if err != nil {
			t.Errorf("the tail: %v", err)
		}
	}
	for _, err := range inStep().Movements(c.Context(), []uint64{1}, late.Index) {
		testkit.Must(t, err)
		break
	}
}

// behindBalancer gives a reader whose only address leads wherever next says for each dial, counted from 1.
func behindBalancer(t *testing.T, c *testcluster.Cluster, next func(dial int32) *testcluster.Node) *client.Reader {
	var dials atomic.Int32
	settings := c.ClientConfig("admin")
	settings.Nodes, settings.Alone = []string{relay(t.Context(), func(net.Conn) string { return next(dials.Add(1)).Address })}, true
	reader := logtest.Must(client.NewReader(settings))
	t.Cleanup(reader.Close)
	return reader
}

func TestReadersLeaveAHungLearnerBehindOneAddress(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	c.MustRun("open", "1", "--issuing")
	c.Learners[1].Pause()
	defer c.Learners[1].Resume()
	inTurn := func(dial int32) *testcluster.Node { return c.Learners[dial%2] }
	ctx, cancel := context.WithTimeout(c.Context(), 10*time.Second) // as long as one handshake may take
	defer cancel()
	if _, err := behindBalancer(t, c, inTurn).Certificate(ctx, client.Freshness{}); err != nil {
		t.Error(err)
	}
	for _, err := range behindBalancer(t, c, inTurn).Tail(c.Context(), client.TailQuery{Until: new(uint64(1))}) {
		testkit.Must(t, err)
	}
}

// The tail's stream gets through at once, but the handovers that it needs are asked for on another connection.
func TestATailsCallsLeaveALearnerThatRefusesBehindOneAddress(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	refusing, healthy := c.Learners[0], c.Learners[1]
	last := logtest.Must(c.Client("admin", c.Voters...).Book(c.Context(), ledger.Open{Account: 1, Issuing: true}, ""))
	logtest.Must(c.Client("admin", healthy).Certificate(c.Context(), last.Fresh()))
	for _, n := range c.Voters {
		n.Kill()
	}
	refusing.Kill()
	refusing.Start() // It serves nothing until it has reached a voter.
	c.MustRun("health", refusing.Address, "--live", "--wait")
	var next atomic.Pointer[testcluster.Node]
	next.Store(refusing)
	reader := behindBalancer(t, c, func(int32) *testcluster.Node { return next.Load() })
	ctx, cancel := context.WithTimeout(c.Context(), time.Second)
	defer cancel()
	if _, err := reader.Certificate(ctx, client.Freshness{}); err == nil {
		t.Fatal("the restarted learner answers")
	}
	next.Store(healthy)
	for _, err := range reader.Tail(c.Context(), client.TailQuery{Until: new(last.Index + 1), Unproved: true}) {
		testkit.Must(t, err)
	}
}

// post makes a call as a JSON client does, and gives its answer once the headers have come.
func post(ctx context.Context, via *http.Client, n *testcluster.Node, path, kind string, body io.Reader) (io.ReadCloser, error) {
	request := logtest.Must(http.NewRequestWithContext(ctx, http.MethodPost, "https://"+n.Address+path, body))
	request.Header.Set("Content-Type", kind)
	response, err := via.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func TestAnOrderlyStopAnswersItsCallsAndEndsItsStreams(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	n := c.Voters[0]
	c.MustRun("open", "1", "--issuing")
	_, party := c.Party("admin")
	via := party.Transport(nil).HTTPClient()
	const empty = "\x00\x00\x00\x00\x02{}"
	stream := func(path string, body io.Reader) io.ReadCloser {
		answer := logtest.Must(post(c.Context(), via, n, path, "application/connect+json", body))
		t.Cleanup(func() { _ = answer.Close() })
		return answer
	}
	tail := stream("/tally.v1.LogService/Tail", strings.NewReader(empty))

	// The call's headers are on the connection before those of the streams that follow.
	request, rest := io.Pipe()
	answered := make(chan string, 1)
	go func() {
		var text []byte
		answer, err := post(c.Context(), via, n, "/tally.v1.AdminService/GetStatus", "application/json", request)
		if err == nil {
			text, err = io.ReadAll(answer)
			err = errors.Join(err, answer.Close())
		}
		answered <- fmt.Sprint(string(text), err)
	}()
	logtest.Must(io.WriteString(rest, "{"))
	commands, more := io.Pipe()
	defer more.Close()
	watch, submit := stream("/grpc.health.v1.Health/Watch", strings.NewReader(empty)), stream("/tally.v1.LogService/SubmitStream", commands)

	testkit.Must(t, syscall.Kill(n.PID(), syscall.SIGTERM))
	if text, _ := io.ReadAll(watch); !bytes.Contains(text, []byte("NOT_SERVING")) {
		t.Errorf("a watch of health got %q", text)
	}
	_, _ = io.WriteString(rest, "}") // The answer shows a failure.
	testkit.Must(t, rest.Close())
	if text := <-answered; !strings.Contains(text, "it is stopping") {
		t.Errorf("the call in hand got %.300q", text)
	}
	for _, answer := range []io.Reader{tail, submit} {
		if text, err := io.ReadAll(answer); err != nil || !bytes.Contains(text, []byte(`"unavailable"`)) {
			t.Errorf("a stream ended with %q: %v", text[max(0, len(text)-200):], err)
		}
	}
	testkit.Must(t, n.Wait())
}

// A balancer that has missed a quick restart sends calls as soon as the port is open.
func TestAVoterThatHasJustStartedKeepsACallUntilItCanOrderIt(t *testing.T) {
	t.Parallel()
	const promised = 3 * time.Second
	c := testcluster.Start(t, testcluster.Options{})
	for _, n := range c.Voters {
		n.Stop()
	}
	_, party := c.Party("admin")
	via, first, began := party.Transport(nil).HTTPClient(), c.Voters[0], time.Now()
	first.Start()
	c.MustRun("health", first.Address, "--live", "--wait")
	var submitting sync.WaitGroup
	defer submitting.Wait()
	submitting.Go(func() {
		var text []byte
		command := fmt.Sprintf(`{"command": {"id": "%v", "opaque": true}}`, client.NewID())
		answer, err := post(c.Context(), via, first, "/tally.v1.LogService/Submit", "application/json", strings.NewReader(command))
		if err == nil {
			text, err = io.ReadAll(answer)
			err = errors.Join(err, answer.Close())
		}
		if waited := time.Since(began); !bytes.Contains(text, []byte(`"certificate"`)) && waited < promised {
			t.Errorf("%v after the start, the call got %q: %v", waited, text, err)
		}
	})
	c.Voters[1].Start()
}
