// Package budget shares a node's memory, descriptors and running work among its callers, by name.
//
// Whoever is about to read, decode or build something for a caller charges it to the caller's name first,
// and gives it back once it is garbage. A charge that does not fit is refused at once, so nobody queues
// behind somebody else's excess.
package budget

import (
	"errors"
	"fmt"
	"sync"
)

// ErrExhausted marks a refusal. Nothing was taken, and the same request may fit later or at another node.
var ErrExhausted = errors.New("over budget")

// Anonymous is the one name of all callers that have shown no credential. No certificate can carry it.
const Anonymous = "(no credential)"

// A pool keeps one part in reservedPart for names that hold no more than one part in modestPart. Without
// that, a handful of greedy names would leave nothing between them.
const (
	reservedPart = 8
	modestPart   = 64
)

// Pool is an amount of one resource. A name may hold twice what it leaves free, so the first greedy name
// gets most of the pool and cannot get all of it. A nil Pool has no limit. It is safe for concurrent use.
type Pool struct {
	unit string
	size int64

	mu          sync.Mutex
	held        map[string]int64
	used        int64
	refused     uint64
	lastRefused string
}

// NewPool returns a pool of size units. The unit is plural, as refusals print it: "tails".
func NewPool(unit string, size int64) *Pool {
	return &Pool{unit: unit, size: size, held: map[string]int64{}}
}

// Take charges n to name, and returns the function that gives it back. Only its first call counts.
func (p *Pool) Take(name string, n int64) (release func(), err error) {
	if err := p.Charge(name, n); err != nil {
		return nil, err
	}
	return sync.OnceFunc(func() { p.Release(name, n) }), nil
}

// Charge is Take for busy paths, since it allocates nothing. The caller owes a Release of n, in any parts.
func (p *Pool) Charge(name string, n int64) error {
	if p == nil || n == 0 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	held := p.held[name]
	if !p.fits(held+n, p.size-p.used-n) {
		p.refused++
		p.lastRefused = name
		return &refusal{name: name, unit: p.unit, held: held, asked: n, free: p.size - p.used, size: p.size}
	}
	p.held[name] = held + n
	p.used += n
	return nil
}

// fits reports whether a name may hold so much, if that leaves so much free.
func (p *Pool) fits(held, free int64) bool {
	if held <= max(1, p.size/modestPart) {
		return free >= 0
	}
	return held <= 2*(free-p.size/reservedPart)
}

// Release gives back n of what was charged to name.
func (p *Pool) Release(name string, n int64) {
	if p == nil || n == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	left := p.held[name] - n
	switch {
	case left < 0:
		panic(fmt.Sprintf("budget: %s gives back %d %s more than it took", name, -left, p.unit))
	case left == 0:
		delete(p.held, name)
	default:
		p.held[name] = left
	}
	p.used -= n
}

// Status describes a pool at one moment.
type Status struct {
	Unit        string
	Size, Used  int64
	Refused     uint64 // charges, since the pool was made
	Biggest     string // the name that holds most, if any
	LastRefused string
}

// Status describes the pool now.
func (p *Pool) Status() Status {
	if p == nil {
		return Status{}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	status := Status{Unit: p.unit, Size: p.size, Used: p.used, Refused: p.refused, LastRefused: p.lastRefused}
	for name, held := range p.held {
		if held > p.held[status.Biggest] {
			status.Biggest = name
		}
	}
	return status
}

// refusal is put into words only if somebody reads it, because a flood makes many.
type refusal struct {
	name, unit              string
	held, asked, free, size int64
}

func (r *refusal) Error() string {
	return fmt.Sprintf("%s is over its share of this node: it holds %d %s and asks for %d more, with %d of %d free; "+
		"finish or read what is under way and try again, or ask another node", r.name, r.held, r.unit, r.asked, r.free, r.size)
}

func (r *refusal) Unwrap() error { return ErrExhausted }
