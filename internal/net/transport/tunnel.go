package transport

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"
)

// A successor's voters must copy its log from a survivor, which may be a learner that can only dial out. So that learner opens
// connections of Tunnel, and a voter takes one in place of a raw connection. The usual handshake runs inside it, so a tunnel proves nothing.

const (
	// tunnelTime is how long a tunnel waits to be taken, and how long its address is then expected to open the next.
	tunnelTime = 2 * time.Second
	// directTime is how long a dial may take if there is a tunnel to fall back on.
	directTime = 500 * time.Millisecond
)

// tunnels are those from one address.
type tunnels struct {
	waiting chan net.Conn
	until   time.Time
}

type tunnel struct {
	*Conn
	close func()
}

func (t tunnel) Close() error {
	t.close()
	return t.Conn.Close()
}

// HandleTunnels takes tunnels from the few addresses that are wanted.
func (t *Transport) HandleTunnels(wanted func(address string) bool) {
	t.Handle(Tunnel, func(conn *Conn) {
		_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
		address, err := readText(conn)
		if err != nil || !wanted(address) || conn.SetDeadline(time.Time{}) != nil {
			return
		}
		t.mu.Lock()
		from := t.tunnels[address]
		if from.waiting == nil {
			from.waiting = make(chan net.Conn)
		}
		from.until = time.Now().Add(2 * tunnelTime)
		t.tunnels[address] = from
		t.mu.Unlock()
		closed := make(chan struct{})
		select {
		case from.waiting <- tunnel{conn, sync.OnceFunc(func() { close(closed) })}:
			<-closed
		case <-time.After(tunnelTime):
			_ = writeText(conn, "again")
		}
	})
}

// dialRaw prefers a connection of its own, since any learner can claim an address.
func (t *Transport) dialRaw(ctx context.Context, address string) (net.Conn, error) {
	t.mu.Lock()
	from := t.tunnels[address]
	t.mu.Unlock()
	if time.Now().After(from.until) {
		return t.connect(ctx, address)
	}
	brief, cancel := context.WithTimeout(ctx, directTime)
	defer cancel()
	raw, err := t.config.Dial(brief, "tcp", address)
	if err == nil {
		return raw, nil
	}
	select {
	case raw = <-from.waiting:
	case <-ctx.Done():
		return nil, err
	}
	if err := writeText(raw, ""); err != nil {
		return nil, errors.Join(err, raw.Close())
	}
	return raw, nil
}

// OpenTunnel lets a voter call this node, which has the address own, once. It returns nil if the voter may want another.
func (t *Transport) OpenTunnel(ctx context.Context, voter, own string) error {
	conn, err := t.Dial(ctx, voter, Tunnel)
	if err != nil {
		return err
	}
	_ = conn.SetDeadline(time.Now().Add(handshakeTimeout))
	var word string
	if err = writeText(conn, own); err == nil {
		word, err = readText(conn)
	}
	if err != nil || word != "" {
		_ = conn.Close()
		return err
	}
	select {
	case t.tunnelled <- conn:
		return nil
	case <-ctx.Done():
		_ = conn.Close()
		return ctx.Err()
	}
}
