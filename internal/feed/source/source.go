// Package source decides where a lagging voter gets the log. It has no I/O or clock, so the simulator runs the same choice.
//
// An offer gives a size and a log time, and a later slot may differ in neither. So no offer proves that its node has
// nothing, and a Chooser guarantees that while the voter gains nothing, every node that answers gets its turn.
package source

import "slices"

// Head is how far the voter's own log goes.
type Head struct {
	Size uint64
	Time int64
	// Inherited is the size that a successor starts with. A shorter log is of no use as a stream.
	Inherited uint64
}

// Offer is what a node has said that it holds.
type Offer struct {
	Address      string
	Oldest, Size uint64
	Time         int64
	Voter        bool
}

// streams reports whether the node could send the log as it grows, from the voter's next entry.
func (o Offer) streams(h Head) bool { return o.Voter && o.Oldest <= h.Size && o.Size >= h.Inherited }

// HasInherited reports a node from which a successor's voter can get the end of what it inherits. A learner that holds
// just that much may be the thin one that those entries were carried over from.
func (o Offer) HasInherited(h Head) bool {
	return o.Size > h.Inherited || o.Voter && o.Size == h.Inherited
}

// lead is 1 for an offer that is ahead of h, -1 for one that is behind, and 0 if the offer cannot tell.
func (o Offer) lead(h Head) int {
	switch {
	case o.Size > h.Size || o.Time > h.Time:
		return 1
	case o.Size < h.Size || o.Time < h.Time:
		return -1
	}
	return 0
}

const (
	// MaxAsked is how many nodes one search asks.
	MaxAsked = 7
	// alwaysAsked of them are the first that the voter knows, which are its own membership.
	alwaysAsked = 3
	// wellAhead is the lead in log time, in milliseconds, that makes up for being further away.
	wellAhead = 100
	// near is a gap, in entries, that is not worth new connections.
	near = 2000
)

// Chooser remembers which sources have been tried. The zero value is ready for use.
type Chooser struct {
	searches int
	last     string   // the source of the last stream
	dry      []string // those whose streams have brought nothing, since the last one that did
	gap      uint64   // that the last fetch set out to close, unless a stream has followed it
}

// Ask returns the addresses for the next search. Those that do not fit take turns.
func (c *Chooser) Ask(known []string) []string {
	if len(known) <= MaxAsked {
		return known
	}
	rest := known[alwaysAsked:]
	from := c.searches * (MaxAsked - alwaysAsked) % len(rest)
	c.searches++
	return slices.Concat(known[:alwaysAsked], rest[from:], rest[:from])[:MaxAsked]
}

// Settles reports whether an offer is so good that the search need not wait for nodes that are further away.
func (c *Chooser) Settles(h Head, o Offer) bool {
	return o.streams(h) && !slices.Contains(c.dry, o.Address) && (o.lead(h) > 0 || o.lead(h) == 0 && c.last == "")
}

// Choose returns the place of the offer to stream from, if any can stream. The offers are in the order of their arrival.
func (c *Chooser) Choose(h Head, offers []Offer) (place int, ok bool) {
	if !slices.ContainsFunc(offers, func(o Offer) bool { return o.streams(h) && !slices.Contains(c.dry, o.Address) }) {
		c.dry = nil // all have had their turn
	}
	for i, o := range offers {
		if o.streams(h) && !slices.Contains(c.dry, o.Address) && (!ok || c.beats(h, o, offers[place])) {
			place, ok = i, true
		}
	}
	return place, ok
}

// beats reports whether an offer is better than one that came sooner, and so from nearer by.
func (c *Chooser) beats(h Head, o, nearer Offer) bool {
	switch {
	case o.lead(h) != nearer.lead(h):
		return o.lead(h) > nearer.lead(h)
	case o.Address == c.last || nearer.Address == c.last:
		return nearer.Address == c.last
	}
	return o.Time > nearer.Time+wellAhead
}

// Fetches reports whether to close the gap to the chosen offer from several sources at once, and not by streaming from that one.
// A stream shares its path with the live batches, and so gains slowly. But the log grows during each search, by more the busier
// it is and the further the voters are apart. So the voter fetches for as long as that halves the gap.
// If learners spared the voters the last fetch, an eighth is enough: what is left to a stream falls on one voter of a bare quorum.
func (c *Chooser) Fetches(h Head, o Offer, spared bool) bool {
	gap, most := o.Size-min(o.Size, h.Size), c.gap/2
	if spared {
		most = c.gap - c.gap/8
	}
	if gap <= near || c.gap > 0 && gap > most {
		gap = 0
	}
	c.gap = gap
	return gap > 0
}

// Ended notes that the stream from an address is over, and whether the voter's log grew by it.
func (c *Chooser) Ended(address string, gained bool) {
	c.last = address
	if gained {
		c.dry = nil
	} else {
		c.dry = append(c.dry, address)
	}
}
