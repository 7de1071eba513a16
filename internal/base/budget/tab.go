package budget

import (
	"context"
	"sync"
)

// Tab is the running charge of one call or connection. Closing it gives back whatever it still holds, so
// no error path can leak. A nil Tab has no limit. It is safe for concurrent use.
type Tab struct {
	pool *Pool
	name string

	mu     sync.Mutex
	held   int64
	closed bool
}

// Open starts an empty tab for name.
func (p *Pool) Open(name string) *Tab { return &Tab{pool: p, name: name} }

// Charge adds n to the tab, unless the pool refuses it. A closed tab counts nothing.
func (t *Tab) Charge(n int64) error {
	if t == nil {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return nil
	}
	if err := t.pool.Charge(t.name, n); err != nil {
		return err
	}
	t.held += n
	return nil
}

// Release gives back n, or all that the tab holds if that is less.
func (t *Tab) Release(n int64) {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	n = min(n, t.held)
	t.held -= n
	t.pool.Release(t.name, n)
}

// Close gives back all that the tab holds.
func (t *Tab) Close() {
	if t == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pool.Release(t.name, t.held)
	t.held, t.closed = 0, true
}

type tabKey struct{}

// WithTab marks ctx as serving the connection that tab belongs to.
func WithTab(ctx context.Context, tab *Tab) context.Context {
	return context.WithValue(ctx, tabKey{}, tab)
}

// TabFrom returns the tab that WithTab gave ctx, or nil.
func TabFrom(ctx context.Context) *Tab {
	tab, _ := ctx.Value(tabKey{}).(*Tab)
	return tab
}
