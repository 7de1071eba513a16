package state

const (
	arenaSlabBits = 18
	arenaAlign    = 4
	// An arena is left for a new one once it is arenaGrowth times as large as what it started with, and over leastArenaSlabs.
	arenaGrowth     = 4
	leastArenaSlabs = 64 << 20 >> arenaSlabBits
)

// ref is a place in an arena, in units of arenaAlign. Zero is none.
type ref uint32

// slabs is an arena at one moment. What has been written there never changes, so readers need no lock.
type slabs [][]byte

// at gives the bytes from a place to the end of its slab.
func (s slabs) at(r ref) []byte {
	at := uint64(r) * arenaAlign
	return s[at>>arenaSlabBits-1][at%(1<<arenaSlabBits):]
}

// arena is the memory of a span's sparse trees. It holds no pointers, so the garbage collector does not read it. It is for one goroutine.
type arena struct {
	slabs
	free  int // bytes of the last slab
	moved int // the slabs that were filled from an earlier arena
}

// take needs a multiple of arenaAlign.
func (a *arena) take(bytes int) (ref, []byte) {
	if bytes > a.free {
		a.slabs, a.free = append(a.slabs, make([]byte, 1<<arenaSlabBits)), 1<<arenaSlabBits
	}
	r := ref((uint64(len(a.slabs)+1)<<arenaSlabBits - uint64(a.free)) / arenaAlign)
	a.free -= bytes
	return r, a.at(r)[:bytes:bytes]
}

// wasteful reports whether most of the arena may be nodes that later versions have replaced.
func (a *arena) wasteful() bool { return len(a.slabs) > max(leastArenaSlabs, arenaGrowth*a.moved) }
