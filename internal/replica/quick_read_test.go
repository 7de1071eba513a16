package replica_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"tally/internal/api"
	"tally/internal/credentials/pki"
	"tally/internal/net/framedrpc"
	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
)

// inLine is the context of a call that runs on its connection's own goroutine.
type inLine struct{ context.Context }

func (c inLine) Value(key any) any {
	if strings.HasPrefix(fmt.Sprintf("%T", key), "framedrpc.") {
		return true
	}
	return c.Context.Value(key)
}

// neverHashed is a machine whose hashes take until the test ends.
type neverHashed struct {
	machine.Machine
	end <-chan struct{}
}

type neverHashedSnapshot struct {
	machine.Snapshot
	end <-chan struct{}
}

func (m neverHashed) Snapshot() machine.Snapshot {
	return neverHashedSnapshot{m.Machine.Snapshot(), m.end}
}

func (s neverHashedSnapshot) Digests() []machine.Digest {
	<-s.end
	return s.Snapshot.Digests()
}

// Such waits would add up, and the connection would notice no stop meanwhile.
func TestAReadDoesNotWaitInLineForTheFirstMatchingHash(t *testing.T) {
	w := newWorld(t)
	w.busyLog(w.voters())
	n := w.add("learner", func(n *node) {
		n.cfg.Machine = func(issuer string) machine.Machine { return neverHashed{ledger.New(issuer), t.Context().Done()} }
	})
	w.until("it waits for a matching hash", n.AwaitsContinuity)
	ctx := inLine{pki.WithIdentity(t.Context(), pki.Identity{Name: "auditor", Roles: pki.Reader})}
	if _, err := staleReads["balance"](ctx, api.New(api.Config{Replica: n.Replica})); !errors.Is(err, framedrpc.ErrWouldWait) {
		t.Errorf("it got %v", err)
	}
}

// waitedOn is a context that says when a call first waits on it.
type waitedOn struct {
	context.Context
	waits *atomic.Bool
}

func (c waitedOn) Done() <-chan struct{} {
	c.waits.Store(true)
	return c.Context.Done()
}

// An old view has an old membership and an old time, and the answer would state a newer index beside them.
func TestAReadThatWaitedForTheFirstMatchingHashGetsTheNewestView(t *testing.T) {
	w := newWorld(t)
	voters := w.voters()
	w.openAccounts(2)
	w.agree(voters...)
	hashing, hash := context.WithCancel(t.Context())
	defer hash()
	n := w.add("learner", func(n *node) {
		n.cfg.Machine = func(issuer string) machine.Machine { return neverHashed{ledger.New(issuer), hashing.Done()} }
	})
	w.until("it waits for a matching hash", n.AwaitsContinuity)
	ctx, read := waitedOn{t.Context(), new(atomic.Bool)}, make(chan *replica.View, 1)
	go func() {
		v, _ := n.Fresh(ctx, replica.Freshness{})
		read <- v
	}()
	w.until("the read waits", ctx.waits.Load)
	w.transfer()
	size := w.size()
	w.until("it has the transfer", func() bool { return n.View().Size >= size })
	hash()
	w.agree(n)
	if v := <-read; v != nil && v.Size < size { // On a busy host its patience may end first, and then it refuses.
		t.Errorf("the read has %d entries, and the node %d", v.Size, size)
	}
}
