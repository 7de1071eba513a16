package link

import (
	"iter"
	"time"
)

// mendingFor is how long after its last packet a peer still counts as sending.
const mendingFor = 2 * time.Millisecond

// Mending names the peers whose packets keep coming, and cannot be read until a lost one has come again.
// To a reader they look silent. It takes no lock.
func (e *Endpoint) Mending() iter.Seq[string] {
	return func(yield func(string) bool) {
		now := int64(e.now())
		for _, c := range *e.conns.Load() {
			if now < c.mendingUntil.Load() && !yield(c.secure.Peer.Name) {
				return
			}
		}
	}
}
