package store

import (
	"errors"
	"time"
)

const (
	// scrubRate, in bytes a second, is a fifth of the reference load, so the disk hardly notices.
	scrubRate = 8 << 20
	// scrubDelay leaves the disk to a node that is catching up after its start.
	scrubDelay = time.Minute
	scrubRest  = 24 * time.Hour
	retryDelay = time.Second
)

// keepIntact repairs the damage that readers have met, and otherwise looks for more.
func (s *Store) keepIntact() {
	var next uint64
	timer := time.NewTimer(scrubDelay)
	defer timer.Stop()
	for {
		select {
		case <-s.ctx.Done():
			return
		case n := <-s.repairs.requests:
			if s.reportRepair(s.mendEntries(n)) != nil {
				s.pause(retryDelay, nil)
			}
		case <-timer.C:
			var bytes int
			if next, bytes = s.scrub(next); bytes > 0 {
				timer.Reset(time.Duration(bytes) * time.Second / scrubRate)
			} else {
				next = 0
				timer.Reset(scrubRest)
			}
		}
	}
}

func (s *Store) reportRepair(err error) error {
	if err != nil && !errors.Is(err, ErrPruned) {
		s.options.Alarms.Raise("disk-damaged", "Part of the log is damaged, and is not served: "+err.Error(),
			"Check the disk. The node repairs itself once a peer that holds these entries can be reached.")
	} else if len(s.repairs.requests) == 0 {
		s.options.Alarms.Clear("disk-damaged")
	}
	return err
}

// scrub checks one tile and its entries on the disk itself, from index on. It returns
// the next index and how many bytes it read, which is none at the end of the log.
func (s *Store) scrub(index uint64) (next uint64, bytes int) {
	v := s.view.Load()
	if index = max(index, v.first()); index/tileWidth >= v.size/tileWidth {
		return index, 0
	}
	n := index / tileWidth
	next = (n + 1) * tileWidth
	t, err := s.scrubTiles(v, n)
	if err != nil {
		if errors.Is(s.overtaken(v, err), ErrDamaged) {
			s.options.Alarms.Raise("index-damaged", err.Error(),
				"Stop the node, delete the two checkpoint files in its data folder, and start it. It rebuilds the index, and copies what it lacks from its peers.")
		}
		return next, tileWidth << 10
	}
	slots := t.slots[index%tileWidth:]
	for i := range slots {
		bytes += int(slots[i].bytes.length)
	}
	if len(s.damagedAmong(index, slots)) > 0 {
		s.repairs.request(index)
	}
	s.repairs.scrubbed.Add(uint64(len(slots)))
	return next, bytes
}

// scrubTiles reads tile n of level 0 past the cache, and both copies of each ancestor that ends with it.
func (s *Store) scrubTiles(v *view, n uint64) (*tile, error) {
	for level, m := 1, n; m%tileWidth == tileWidth-1; level++ {
		m /= tileWidth
		c, err := s.child(v, level, m)
		if err != nil {
			return nil, err
		}
		t, err := s.loadTile(level, m, c)
		if err != nil {
			return nil, err
		}
		if _, err := s.tileBytes(extent{c.bytes.end(), c.bytes.length}, c.sum); errors.Is(err, ErrDamaged) {
			_ = s.patch(s.tiles, c.bytes.end(), t.append(nil, tileWidth)) // The first copy is good.
		}
	}
	c, err := s.child(v, 0, n)
	if err != nil {
		return nil, err
	}
	return s.loadTile(0, n, c)
}
