package transport

import (
	"container/list"
	"net"
	"sync"
)

// lobby holds the connections whose caller is not yet known, or is being told that there is no room.
//
// When it is full, a newcomer takes the place of somebody else. To refuse the newcomer would let a few
// thousand idle sockets lock everybody out. The one to go is from the host that has most here, and is the
// oldest that has not begun a handshake, or else the oldest.
type lobby struct {
	capacity int

	mu     sync.Mutex
	places map[*link]*place
	hosts  map[string]*visitors
}

// visitors is the links from one host, oldest first.
type visitors struct {
	silent, speaking list.List
	handshakes       *hellos
}

func (v *visitors) count() int { return v.silent.Len() + v.speaking.Len() }

type place struct {
	host    string
	line    *list.List
	element *list.Element
}

func newLobby(capacity int) *lobby {
	return &lobby{capacity: capacity, places: map[*link]*place{}, hosts: map[string]*visitors{}}
}

// enter adds l, and returns the link that must be closed to make room, if any.
func (y *lobby) enter(l *link) (evicted *link) {
	y.mu.Lock()
	defer y.mu.Unlock()
	if len(y.places) >= y.capacity {
		evicted = y.leastDeserving()
		y.remove(evicted)
	}
	host, _, _ := net.SplitHostPort(l.address.String())
	from := y.hosts[host]
	if from == nil {
		from = &visitors{handshakes: newHellos()}
		y.hosts[host] = from
	}
	y.places[l] = &place{host, &from.silent, from.silent.PushBack(l)}
	return evicted
}

func (y *lobby) leastDeserving() *link {
	most := new(visitors)
	for _, from := range y.hosts {
		if from.count() > most.count() {
			most = from
		}
	}
	// The newest are silent only because they have just come.
	if most.silent.Len() > most.speaking.Len()/4 {
		return most.silent.Front().Value.(*link)
	}
	return most.speaking.Front().Value.(*link)
}

// spoke notes that l has begun a handshake, and returns its host's turns, or nil if l has had to make way.
func (y *lobby) spoke(l *link) *hellos {
	y.mu.Lock()
	defer y.mu.Unlock()
	p := y.places[l]
	if p == nil {
		return nil
	}
	p.line.Remove(p.element)
	p.line = &y.hosts[p.host].speaking
	p.element = p.line.PushBack(l)
	return y.hosts[p.host].handshakes
}

func (y *lobby) leave(l *link) {
	y.mu.Lock()
	defer y.mu.Unlock()
	y.remove(l)
}

func (y *lobby) remove(l *link) {
	p := y.places[l]
	if p == nil {
		return
	}
	delete(y.places, l)
	p.line.Remove(p.element)
	if y.hosts[p.host].count() == 0 {
		delete(y.hosts, p.host)
	}
}
