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
	// givenUpDelay is for entries that were given up, of which a copy may still turn up.
	givenUpDelay = 30 * time.Second
)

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

// keepMending tries each finding in turn, until none is left.
func (m *repairer) keepMending() {
	defer m.noteFindings()
	for s := m.store; s.ctx.Err() == nil; {
		m.noteFindings()
		n, found := m.findings.next()
		if !found {
			s.pause(retryDelay, m.findings.found)
		} else if m.reportRepair(m.lookAgain(n)) != nil {
			s.pause(retryDelay, nil)
		} else {
			m.withdraw(func(f *findings) { delete(f.tiles, n) })
		}
	}
}

// lookAgain reads tile n of level 0 and its entries, and mends them.
func (m *repairer) lookAgain(n uint64) error {
	_, err := current(m.store, func(v *view) (t *tile, err error) {
		if n >= v.indexed/tileWidth && n < v.size/tileWidth {
			t, err = m.scrubTiles(v, n)
		}
		return t, m.reportIndex(n*tileWidth, m.store.overtaken(v, err))
	})
	if err != nil {
		return err
	}
	m.withdraw(func(f *findings) {
		if f.tiles[n] {
			f.tiles[n] = false
		}
	})
	return m.mendEntries(n)
}

// keepScrubbing looks for damage that no reader has met. It rests only while the findings list all that is known.
func (m *repairer) keepScrubbing(p pass) {
	unlisted := m.findings.countUnlisted()
	for rest := scrubDelay; m.store.pause(rest, nil); {
		if bytes := m.scrub(&p); bytes > 0 {
			rest = time.Duration(bytes) * time.Second / scrubRate
			continue
		}
		m.withdraw(func(f *findings) {
			if f.unlisted == unlisted {
				f.unlisted = 0
			}
		})
		for ended := time.Now(); time.Since(ended) < scrubRest && m.findings.countUnlisted() == 0; {
			if !m.store.pause(scrubDelay, nil) {
				return
			}
		}
		p, unlisted, rest = m.newPass(), m.findings.countUnlisted(), retryDelay
	}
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
		if !errors.Is(m.reportIndex(index, s.overtaken(v, err)), errOvertaken) {
			m.request(index)
		}
		return tileWidth << 10
	}
	slots := t.slots[index%tileWidth:][:p.next-index]
	for i := range slots {
		bytes += int(slots[i].bytes.length)
	}
	// The cache may hide damage, and old entries should not crowd it.
	w := row{t, index, slots}
	s.log.evict(w.reach())
	defer s.log.evict(w.reach())
	if len(m.damagedAmong(w)) > 0 {
		m.request(index)
	}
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
		s.tiles.evict(c.bytes.at, c.bytes.end()+Position(c.bytes.length))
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
	s.tiles.evict(c.bytes.at, c.bytes.end())
	return s.loadTile(v, 0, n, c)
}
