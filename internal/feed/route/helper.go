package route

import (
	"time"

	"tally/internal/feed/stripe"
)

const (
	// ShareRate is the log's rate, in bytes a second, from which the other voters each send a third of the stripes.
	// That delays a block by one trip between voters. Below it, the sealer's uplink is in no danger.
	ShareRate = 16e6
	// shareTime is how long a helper has to say that it has sent its stripes. A voter further away than that never helps.
	shareTime = 60 * time.Millisecond
	// A helper is given stripes once it has answered trustAfter times in a row in time.
	trustAfter = 16
)

// Helper is the sealer's record of another voter, which makes the same chunks from its own log and sends some of them.
type Helper struct {
	owed   []Share // oldest first
	timely int
	reach  stripe.Set
}

// Share is a block that a helper has been told of, and the stripes that it is to send. With none, it only shows that it could.
type Share struct {
	Block   int64 // rises from one to the next
	Stripes stripe.Set
	Ref     any // the caller's own
	at      time.Duration
}

// Give returns those of the stripes that the helper is to send of a block.
func (h *Helper) Give(now time.Duration, s Share) stripe.Set {
	s.Stripes, s.at = s.Stripes&h.reach, now
	if h.timely < trustAfter {
		s.Stripes = 0
	}
	h.owed = append(h.owed, s)
	return s.Stripes
}

// Done takes the helper's word that it has sent a block, and that it hears from the heads of some stripes.
func (h *Helper) Done(block int64, reach stripe.Set) {
	if len(h.owed) > 0 && h.owed[0].Block == block {
		h.owed, h.timely, h.reach = h.owed[1:], h.timely+1, reach
	}
}

// Overdue takes back all that the helper owes, once any of it is late. The sealer then sends those stripes itself.
func (h *Helper) Overdue(now time.Duration) (shares []Share) {
	if len(h.owed) > 0 && now-h.owed[0].at > shareTime {
		shares, h.owed, h.timely = h.owed, nil, 0
	}
	return shares
}
