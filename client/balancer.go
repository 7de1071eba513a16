package client

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
)

// One address may hide several nodes, and only a new connection reaches another. Most addresses hide none,
// and when the voters stop every read fails, so such connections are rationed.
const (
	dialsPerLook = 4
	shunFor      = 15 * time.Second
	renewEvery   = 2 * time.Second
	// After eagerLooks that meet only one node, the time between them doubles, up to shunFor.
	eagerLooks = 3
	// movesPerRead ends a read that every node behind an address fails.
	movesPerRead = 3
)

// backends is what a reader knows of the nodes behind one address.
type backends struct {
	current  atomic.Pointer[backend]
	looking  singleflight.Group
	streamed atomic.Pointer[string] // the name of the node that took the newest stream

	// These belong to the look that is under way.
	shunned map[string]bool
	since   time.Time
	inVain  time.Time // when the last look ended, if it found no other node
	alike   int       // the looks in a row that have met none but the current node
}

type backend struct {
	name string
	met  time.Time // zero unless a look has found it
}

// triesAnother is given the failure of a read. It reports whether the node's address now leads to another than when that began.
// The search outlasts the read, so that callers with short deadlines move on too.
func (r *Reader) triesAnother(ctx context.Context, n *node, began time.Time, failure error) bool {
	b := &n.backends
	if hasAddress(r.voters(), n.address) || !n.frames.Connected() || errors.Is(failure, ErrFull) || errors.Is(ctx.Err(), context.Canceled) {
		return false
	}
	moved := func() bool { return b.current.Load().met.After(began) }
	select {
	case <-ctx.Done():
		return false
	case <-b.looking.DoChan("", func() (any, error) {
		if !moved() {
			r.lookBehind(n)
		}
		return nil, nil //nolint:nilnil // The outcome is in b.
	}):
		return moved() && ctx.Err() == nil
	}
}

// leaveAfterStream has the next stream, and its single calls, try another node behind the address at which a stream has failed.
// The two may be at different nodes, and a standstill counts only against the stream's.
func (r *Reader) leaveAfterStream(ctx context.Context, n *node, failure error) {
	r.streams.renew()
	if name := n.backends.streamed.Swap(nil); name != nil && errors.Is(failure, errStandstill) {
		r.streams.stalled.Store(n.address, *name)
		if calls := n.backends.current.Load(); calls == nil || calls.name != *name {
			return
		}
	}
	r.triesAnother(ctx, n, time.Now(), failure)
}

// beginLook shuns the current node, and returns how many dials may look for another now.
// An address that keeps leading to one node likely hides no other, and that node has enough trouble without its readers' handshakes.
func (b *backends) beginLook() (dials int) {
	if time.Since(b.inVain) > 2*shunFor {
		b.alike = 0
	}
	if time.Since(b.since) > shunFor {
		if b.shunned, b.since = map[string]bool{}, time.Now(); b.alike < eagerLooks {
			b.inVain = time.Time{}
		}
	}
	b.shunned[b.current.Load().name] = true
	switch {
	case time.Since(b.inVain) < min(shunFor, renewEvery<<min(eagerLooks, max(0, b.alike+1-eagerLooks))):
		return 0
	case b.inVain.IsZero():
		return dialsPerLook
	}
	return 1 // That may have been chance, and a tail gives up before all is forgotten.
}

// lookBehind dials a node's address until one answers that has not failed of late.
func (r *Reader) lookBehind(n *node) {
	b := &n.backends
	dials := b.beginLook()
	if dials == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(r.life, dialTimeout)
	defer cancel()
	b.alike++
	for range dials {
		conn, err := r.transport.Dial(ctx, n.address, transport.Read)
		if err != nil {
			continue
		}
		if conn.Peer.Name != b.current.Load().name {
			b.alike = 0
		}
		if !b.shunned[conn.Peer.Name] {
			if met, err := r.meet(n.target, conn); err == nil {
				n.frames.Use(met)
				b.current.Store(&backend{conn.Peer.Name, time.Now()})
				return
			}
		}
		_ = conn.Close()
	}
	b.inVain = time.Now()
}

// streamPool carries a reader's streams over HTTP/2, which would keep them all on the first connection to an address.
type streamPool struct {
	via *transport.Transport
	// stalled has, by address, the node at which a stream has just stood still. Without a second dial, readers that try
	// in step with a balancer's turns would meet that node every time.
	stalled sync.Map

	mu              sync.Mutex
	current, former *http.Client
	renewed         time.Time
}

func newStreamPool(via *transport.Transport) *streamPool {
	p := &streamPool{via: via}
	p.current = p.newClient()
	p.former = p.current
	return p
}

func (p *streamPool) newClient() *http.Client {
	return p.via.HTTPClientFor(pki.Node, func(address, name string) bool {
		stalled, _ := p.stalled.LoadAndDelete(address)
		return stalled == name
	})
}

func (p *streamPool) RoundTrip(request *http.Request) (*http.Response, error) {
	p.mu.Lock()
	current := p.current
	p.mu.Unlock()
	return bodyWatcher{current}.RoundTrip(request)
}

// renew has later streams dial afresh. Those that run keep their connections.
func (p *streamPool) renew() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.renewed) > renewEvery {
		p.former.CloseIdleConnections()
		p.current.CloseIdleConnections()
		p.current, p.former, p.renewed = p.newClient(), p.current, time.Now()
	}
}

func (p *streamPool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.former.CloseIdleConnections()
	p.current.CloseIdleConnections()
}
