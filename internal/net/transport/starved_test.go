package transport_test

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/credentials/pki/pkitest"
	"tally/internal/net/transport"
)

// starvedBrake is that of a starved node. A handshake that asks it waits until idle is closed.
type starvedBrake struct {
	idle  chan struct{}
	calls atomic.Int32
}

func (*starvedBrake) BeforeRead(string, int) bool { return false }
func (*starvedBrake) BeforeWrite(string, int)     {}
func (*starvedBrake) NoteHandshake()              {}
func (*starvedBrake) Starved() bool               { return true }
func (b *starvedBrake) BeforeCalls()              { b.calls.Add(1) }

func (b *starvedBrake) BeforeHandshake(ctx context.Context) {
	select {
	case <-b.idle:
	case <-ctx.Done():
	}
}

func TestOnAStarvedNodeClientsHandshakesWaitAndNoWitnessOrVoterDoes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for _, protocol := range []string{transport.Submit, transport.Read} {
		synctest.Test(t, func(t *testing.T) {
			brake := &starvedBrake{idle: make(chan struct{})}
			p, hello := servePipes(t, brake), helloFor(t.Context(), protocol)
			var callers sync.WaitGroup
			var served atomic.Int32
			for i := range 400 { // which is more than may wait
				callers.Go(func() {
					if answered(p.dial(fmt.Sprintf("2001:db8::%x", i)), hello) {
						served.Add(1)
					}
				})
			}
			time.Sleep(100 * time.Millisecond)
			for _, offered := range [][]string{{"h2"}, {transport.Join}, {transport.Mesh}, {transport.Peer, "tally-voter"}, {transport.Read, "tally-voter"}} {
				if began := time.Now(); !answered(p.dial("192.0.2.1"), helloFor(t.Context(), offered...)) || time.Since(began) > 0 {
					t.Errorf("%v had to wait behind %s", offered, protocol)
				}
			}
			if n := served.Load(); n > 0 {
				t.Errorf("%s: %d handshakes went ahead though no thread was idle", protocol, n)
			}
			close(brake.idle)
			if callers.Wait(); served.Load() < 250 {
				t.Errorf("%s: only %d were served once a thread was idle", protocol, served.Load())
			}
		})
	}
}

func TestOnAStarvedNodeAClientsCallsGiveWayAndAVotersDoNot(t *testing.T) {
	network, brake := pkitest.New(t, "one"), &starvedBrake{idle: make(chan struct{})}
	close(brake.idle)
	node := network.Transport("node", pki.Voter)
	node.SetBrake(brake)
	node.Handle(transport.Read, func(conn *transport.Conn) { _, _ = io.Copy(conn, conn) })
	address := pkitest.Serve(t, node, nil)
	for want, role := range []pki.Roles{pki.Voter, pki.Client} {
		conn, err := network.Transport(fmt.Sprint("caller-", want), role).Dial(t.Context(), address, transport.Read)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = conn.Write([]byte{0}) // If it fails, so does the read.
		if _, err := conn.Read(make([]byte, 1)); err != nil || int(brake.calls.Load()) != want {
			t.Errorf("%v: %d calls gave way, want %d (error %v)", role.Names(), brake.calls.Load(), want, err)
		}
		_ = conn.Close()
	}
}
