package remote_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/notary"
	"tally/internal/notary/lease"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit/logtest"
)

// call stands for all before it, as a voter's does while none has had an answer.
func (s served) call(number uint64) notary.Call {
	call := notary.Call{Number: number, Request: notary.Request{Binding: s.binding, To: notary.Digest{Syncs: number}, Leased: true}}
	for syncs := range number {
		call.From = append(call.From, notary.Digest{Syncs: syncs})
	}
	return call
}

func (s served) stream(t *testing.T) notary.Stream {
	stream := logtest.Must(s.client(t, "a", pki.Voter).Stream(t.Context(), s.binding))
	t.Cleanup(stream.Close)
	return stream
}

func TestTicketsAndCallsWaitForNoSyncInHand(t *testing.T) {
	t.Parallel()
	mem := disk.NewMem()
	s := serve(t, mem, "data", pki.Notary)
	s.server.Lease.Confirm(lease.Now())
	stream := s.stream(t)
	stream.SendCall(s.call(1))
	logtest.Must(stream.Receive())

	var syncs atomic.Int64
	syncing, finish := make(chan struct{}), make(chan struct{})
	mem.SetHook(func(op disk.Op, _ string) error {
		if op == disk.OpSync && syncs.Add(1) == 1 {
			close(syncing)
			<-finish
		}
		return nil
	})
	stream.SendCall(s.call(2))
	<-syncing
	for number := uint64(3); number <= notary.MaxCalls; number++ {
		stream.SendCall(s.call(number))
	}
	stream.SendTicket(notary.Ticket{Lane: 7})
	reply, err := stream.Receive()
	if close(finish); err != nil || reply.Grant == nil || reply.Grant.Lane != 7 {
		t.Fatalf("while its disk hangs the notary replies %+v, %v", reply, err)
	}
	for range notary.MaxCalls - 1 {
		if reply := logtest.Must(stream.Receive()); reply.Verdict != notary.Recorded {
			t.Errorf("a call gets %+v", reply)
		}
	}
	if syncs.Load() != 2 {
		t.Errorf("a call, and those that came during its sync, took %d syncs", syncs.Load())
	}
}

func TestTheNewestTicketIsSentHoweverManyWait(t *testing.T) {
	t.Parallel()
	stream := serve(t, disk.NewMem(), "data", pki.Notary).stream(t)
	const tickets = 100_000
	for lane := range uint64(tickets) {
		stream.SendTicket(notary.Ticket{Lane: lane + 1, Chain: make([]notary.Link, notary.MaxChain)})
	}
	for lane := uint64(0); lane != tickets; {
		lane = logtest.Must(stream.Receive()).Grant.Lane
	}
}

func TestANotaryThatIsAwayReleasesNoCallOfAStream(t *testing.T) {
	t.Parallel()
	s := serve(t, disk.NewMem(), "data", pki.Notary)
	stream := s.stream(t)
	stream.SendCall(s.call(1))
	if reply, err := stream.Receive(); !errors.Is(err, notary.ErrAway) {
		t.Errorf("it replies %+v, %v", reply, err)
	}
}

// A voter streams on though the replies are lost, and counts that time as its notary's silence.
func TestOnlyAStreamsFirstFrameRenewsTheLease(t *testing.T) {
	t.Parallel()
	s := serve(t, disk.NewMem(), "data", pki.Notary)
	s.server.Lease.Confirm(lease.Now())
	c := s.client(t, "a", pki.Voter)
	stream := logtest.Must(c.Stream(t.Context(), s.binding))
	for number := range uint64(3) {
		stream.SendCall(s.call(number + 1))
		stream.SendTicket(notary.Ticket{})
		logtest.Must(stream.Receive())
		logtest.Must(stream.Receive())
	}
	heard, runs := s.server.Lease.Heard(lease.Now())
	if renewed := c.Status().Renewed; !runs || time.Unix(0, int64(heard.Wall)).After(renewed) {
		t.Errorf("the notary has heard its voter at %v, and that counts its silence from %v", heard, renewed)
	}
}
