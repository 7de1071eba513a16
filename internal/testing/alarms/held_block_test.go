package alarms_test

import (
	"context"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect/v2"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/net/framedrpc"
	"tally/internal/net/transport"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/machine"
)

// heldLedger calls hold before each command.
type heldLedger struct {
	*ledger.Ledger
	hold func()
}

func (l heldLedger) Execute(step *machine.Step, submitter string, command []byte) []byte {
	l.hold()
	return l.Ledger.Execute(step, submitter, command)
}

// sentConn says when it has been written to.
type sentConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c sentConn) Write(p []byte) (int, error) {
	defer c.sent.Add(1)
	return c.Conn.Write(p)
}

func TestABalanceThatWaitsForABlockHoldsUpNoOtherCallOfItsConnection(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1})
	c.MustRun("open", "1")
	c.Learners[0].Stop()
	learner, held, release := newHost(t, c, c.Learners[0]), make(chan struct{}), make(chan struct{})
	var armed atomic.Bool
	learner.machine = func(issuer string) machine.Machine {
		return heldLedger{ledger.New(issuer), func() {
			if armed.Swap(false) {
				close(held)
				<-release
			}
		}}
	}
	learner.start()
	learner.awaitReady()

	_, party := c.Party("admin")
	var sent atomic.Int64
	frames := framedrpc.NewTransport(func(ctx context.Context) (net.Conn, error) {
		conn, err := party.Transport(nil).Dial(ctx, learner.Address, transport.Read)
		return sentConn{conn, &sent}, err
	})
	defer frames.Close()
	book := tallyv1connect.NewLedgerServiceClient(connect.NewClient(frames))
	balance := func() error {
		_, err := book.GetBalance(c.Context(), &tallyv1.GetBalanceRequest{Account: new(uint64(1))})
		return err
	}
	c.Await(balance)
	armed.Store(true)
	logtest.Must(c.Client("admin").Submit(c.Context(), client.LedgerCommand(ledger.Open{Account: 2}, "")))
	<-held

	var waiting sync.WaitGroup
	before := sent.Load()
	waiting.Go(func() { _ = balance() }) // It may be refused meanwhile.
	for sent.Load() == before {
		runtime.Gosched()
	}
	log := tallyv1connect.NewLogServiceClient(connect.NewClient(frames))
	if _, err := log.Barrier(c.Context(), new(tallyv1.BarrierRequest)); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("a call that needs no state got %v", err)
	}
	close(release)
	waiting.Wait()
}
