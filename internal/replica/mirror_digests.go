package replica

import (
	"maps"
	"sync"
	"time"

	"tally/internal/state"
	"tally/machine"
)

// quickDigests is the longest that digests may take for queries to wait for them at every checkpoint, of which one comes each second.
const quickDigests = 500 * time.Millisecond

// copyDigests are those of one copy for queries, at the checkpoints that it has still to be compared at.
type copyDigests struct {
	origin    source // what the copy was restored from, without its snapshot
	unchecked bool   // the copy is restored, and has yet to be hashed; guarded by the mirror's turns

	mu    sync.Mutex
	taken map[uint64][]machine.Digest
	busy  bool // A machine is not frozen again before its last digests are taken.
}

func newCopyDigests(from source) *copyDigests {
	d := &copyDigests{unchecked: from.Checkpoint != nil, taken: map[uint64][]machine.Digest{}}
	if d.unchecked {
		d.origin = source{Checkpoint: &state.Checkpoint{Size: from.Size}, digests: from.digests}
	}
	return d
}

func (d *copyDigests) at(size uint64) ([]machine.Digest, bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	digests, taken := d.taken[size]
	return digests, taken
}

func (d *copyDigests) dropBefore(least uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.taken, func(size uint64, _ []machine.Digest) bool { return size < least && size != d.origin.size() })
}

func (d *copyDigests) begin() (idle bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	idle, d.busy = !d.busy, true
	return idle
}

func (d *copyDigests) end(size uint64, digests []machine.Digest) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.taken[size], d.busy = digests, false
}

// awaitsRestored reports whether queries wait for the first digests of a restored copy. If those outlast a query's patience,
// no occasional query would ever be answered, so they then wait only for a machine that has shown itself faulty.
func (m *mirror) awaitsRestored(from source) bool { return m.doubted || from.took < m.r.patience() }

// digest hashes the copy at a checkpoint. Queries wait for that if it is quick, and mostly if the copy has just been restored.
// Otherwise it goes on beside them, and only at checkpoints that the other machine hashes too.
func (m *mirror) digest(index uint64, from source) error {
	d := m.digests
	await := from.Checkpoint != nil && from.took < quickDigests || d.unchecked && m.awaitsRestored(from)
	if !await && index != from.size() && index != m.frozen.Load() || !d.begin() {
		return nil
	}
	d.unchecked = false
	frozen := m.r.watch.call(queryCall, "Snapshot, in the copy for queries", 1)
	c, err := m.applier.Freeze(index)
	switch frozen(); {
	case err != nil:
		return err
	case await:
		return m.takeDigests(d, c)
	}
	m.r.background.Go(func() { _ = m.takeDigests(d, c) }) // A failure leaves none, which differs from the other machine's.
	return nil
}

func (m *mirror) takeDigests(d *copyDigests, c *state.Checkpoint) (err error) {
	var digests []machine.Digest
	defer func() { d.end(c.Size, digests) }()
	defer state.Rescue(c.Size, &err)
	defer m.r.background.Go(c.Release) // No query waits for that.
	defer m.r.watch.call(queryCall, "Digests, in the copy for queries", slackFor(c.Snapshot.Size()))()
	digests = c.Snapshot.Digests()
	return nil
}
