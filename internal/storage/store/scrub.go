package store

import (
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// scrubRate, in bytes a second, is a fifth of the reference load, so the disk hardly notices.
	scrubRate = 8 << 20
	// scrubDelay leaves the disk to a node that is catching up after its start.
	scrubDelay = 5 * time.Second
	scrubRest  = 24 * time.Hour
	retryDelay = time.Second
)

const alarmIndexDamaged = "index_damaged"

// pass is one scrub of the entries that there were when it began.
type pass struct {
	next, end uint64
	then      uint64 // the end of the part before where it began, which comes last
}

// newPass begins anywhere, so that a node that restarts often still checks all of a long log.
func (m *repairer) newPass() pass {
	v := m.store.view.Load()
	begin := v.first() + rand.Uint64N(v.size-v.first()+1)
	return pass{begin, v.size, begin}
}

// keepIntact repairs the damage that readers have met, and otherwise looks for more.
func (m *repairer) keepIntact(p pass) {
	timer := time.NewTimer(scrubDelay)
	defer timer.Stop()
	for resting := false; ; {
		select {
		case <-m.store.ctx.Done():
			return
		case n := <-m.requests:
			if m.reportRepair(m.mendEntries(n)) != nil {
				m.store.pause(retryDelay, nil)
			}
		case <-timer.C:
			if resting {
				p = m.newPass()
			}
			bytes := m.scrub(&p)
			resting = bytes == 0
			if resting {
				timer.Reset(scrubRest)
			} else {
				timer.Reset(time.Duration(bytes) * time.Second / scrubRate)
			}
		}
	}
}

func (m *repairer) reportRepair(err error) error {
	s := m.store
	if err != nil && !errors.Is(err, ErrPruned) {
		m.unmended.Store(true)
		s.options.Alarms.Raise(alarmDamaged, "Part of the log is damaged, and is not served: "+err.Error(),
			"Check the disk. The node repairs itself once a peer that holds these entries can be reached.")
	} else if len(m.requests) == 0 && s.Whole() {
		m.unmended.Store(false)
		s.options.Alarms.Clear(alarmDamaged)
	}
	return err
}

// Sound reports that the log is Whole, and has no damage that the node has failed to mend. Only then does it count as a copy of the log.
func (s *Store) Sound() bool { return s.Whole() && !s.repairs.unmended.Load() }

func (m *repairer) reportIndex(err error) error {
	if errors.Is(err, ErrDamaged) {
		m.store.options.Alarms.Raise(alarmIndexDamaged, err.Error(), "If this lasts while peers can be reached, stop the node, delete the folder "+
			"index in its data folder, and start it. It rebuilds the index, and copies what it lacks from its peers.")
	}
	return err
}

// scrub checks the next tile of a pass with its entries. It returns how many bytes it read, which is none at the end.
func (m *repairer) scrub(p *pass) (bytes int) {
	s := m.store
	v := s.view.Load()
	if max(p.next, v.first()) >= p.end {
		*p = pass{end: p.then}
	}
	index := max(p.next, v.first())
	if index >= min(p.end, v.size) {
		return 0
	}
	p.next = min((index/tileWidth+1)*tileWidth, p.end, v.size)
	t, err := m.scrubTiles(v, index/tileWidth)
	if err != nil {
		if errors.Is(m.reportIndex(s.overtaken(v, err)), ErrDamaged) {
			m.request(index)
		}
		return tileWidth << 10
	}
	slots := t.slots[index%tileWidth:][:p.next-index]
	for i := range slots {
		bytes += int(slots[i].bytes.length)
	}
	if len(m.damagedAmong(row{t, index, slots})) > 0 {
		m.request(index)
	}
	// Old entries should not crowd the cache, and the next pass should read the disk itself.
	s.log.evict(slots[0].bytes.at, slots[len(slots)-1].bytes.end())
	m.scrubbed.Add(uint64(len(slots)))
	return bytes
}

// scrubTiles reads tile n of level 0 past the cache, and both copies of each ancestor that ends with it.
func (m *repairer) scrubTiles(v *view, n uint64) (*tile, error) {
	s := m.store
	if n == v.size/tileWidth {
		return v.edge[0], nil
	}
	for level, parent := 1, n; parent%tileWidth == tileWidth-1; level++ {
		parent /= tileWidth
		c, err := s.child(v, level, parent)
		if err != nil {
			return nil, err
		}
		t, err := s.loadTile(v, level, parent, c)
		if err != nil {
			return nil, err
		}
		if _, err := s.tileBytes(extent{c.bytes.end(), c.bytes.length}, c.sum); errors.Is(err, ErrDamaged) {
			_ = m.patch(s.tiles, piece{c.bytes.end(), t.append(nil, tileWidth)}) // The first copy is good.
		}
	}
	c, err := s.child(v, 0, n)
	if err != nil {
		return nil, err
	}
	return s.loadTile(v, 0, n, c)
}
