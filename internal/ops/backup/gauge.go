package backup

import "time"

// fairDelay is the queueing that about a third of the pieces may meet. Rests grow while more do, and shrink while fewer do.
const fairDelay = 2 * time.Millisecond

// gauge decides how long to rest between two like pieces of work, from how much longer than usual they take.
type gauge struct {
	maxRest     time.Duration
	usual, rest time.Duration
}

// note takes the time that a piece took, and returns the rest before the next.
func (g *gauge) note(took time.Duration) time.Duration {
	switch {
	case g.usual == 0:
		g.usual = took
	case took < g.usual:
		g.usual += (took - g.usual) / 16
	default:
		g.usual += min(took-g.usual, fairDelay) / 1024
	}
	if queued := took - g.usual; queued > fairDelay {
		g.rest = min(max(g.rest*5/4, queued), g.maxRest)
	} else {
		g.rest = g.rest * 9 / 10
	}
	return g.rest
}
