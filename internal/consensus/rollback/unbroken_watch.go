package rollback

// A mark goes back with a snapshot of memory, and only its notary would know. So the mark of a voter whose notary is lost counts
// in an unattended start only beside a proven peer that has heard it all along, since a moment when that notary still took its writes (R17).

// watch is the count that had been heard from a seat when it was last long silent. The next may have been under way then.
// The one after that needs a later echo, and then a sync that its notary records.
type watch [seats]Count

// keepWatch must come before anything that ends a silence.
func (g *Guard) keepWatch() {
	for seat, heard := range g.counts.next.Heard {
		if g.watch[seat].Key != heard.Key || g.voter.Silence(seat) > g.timing.WitnessWait() {
			g.watch[seat] = heard
		}
	}
}

// Watches reports that this voter is proven, and has heard a peer with no long silence since that one last showed itself current.
func (g *Guard) Watches(seat int) bool {
	from, heard := g.watch[seat], g.counts.next.Heard[seat]
	return g.proven() && heard.Key == shortKey(g.listed(seat)) && heard.Key == from.Key && heard.Value >= from.Value+2
}
