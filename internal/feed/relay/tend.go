package relay

import (
	"slices"
	"time"
)

// tendChildren does a parent's periodic work.
func (n *Node) tendChildren() {
	for i := len(n.children) - 1; i >= 0; i-- {
		if c := n.children[i]; c.leaving && n.now > c.leaveBy || n.now-c.heardAt > dropTime {
			n.drop(c)
		}
	}
	n.shed()
	if len(n.children) > 0 && n.rooted() && n.watch.behind(n.now) < unease {
		n.lift()
	}
	if n.slots != n.cfg.Slots && n.now > n.regainAt {
		n.slots = n.cfg.Slots
	}
}

// shed gives up a slot when every child is starved of a log that has long been here:
// then this node's uplink is the limit, and fewer children would all keep up.
func (n *Node) shed() {
	if n.now-n.shedAt < shedInterval {
		return
	}
	for class := range classes {
		holders := n.holders(class)
		if len(holders) > 1 && !slices.ContainsFunc(holders, func(c *child) bool { return !n.starves(c, len(holders)) }) {
			n.slots[class], n.shedAt = len(holders)-1, n.now
			// A busy moment should cost the slot for a moment, and a narrow link for good.
			if n.now > n.regainAt+regainTime {
				n.regainAfter = 0
			}
			n.regainAfter = min(time.Hour, max(regainTime, 4*n.regainAfter))
			n.regainAt = n.now + n.regainAfter + n.upTo(2*n.regainAfter)
			n.displace(holders[0], "", "")
			return
		}
	}
}

// starves says that c, one of some children, gets the log too slowly. Two need only keep up, since
// a chain is a high price. More must also gain fast enough to be current within mendTime.
func (n *Node) starves(c *child, children int) bool {
	span := c.heardAt - c.starving.at
	if c.starving == (sighting{}) || span < reportInterval-TickInterval || n.silent(c) {
		return false
	}
	gained := c.At.lead(c.starving.Position) - span
	backlog := n.watch.behind(n.now) + n.watch.at.lead(c.At)
	slow := gained.Seconds()/span.Seconds() < min(backlog, mendTime/2).Seconds()/mendTime.Seconds()
	return gained < -gainStep || children > 2 && backlog > patience && slow
}

// lift tells the heaviest child of each class to move up a level, if a slot there is free or
// held by a much lighter subtree. Below a voter, up is any other voter.
func (n *Node) lift() {
	if n.cfg.Root || n.now < n.liftAt || n.search.goal != content {
		return
	}
	top := len(n.parent.path) == 1
	interval := liftInterval
	if top {
		interval = rootInterval
	}
	n.liftAt = n.now + interval/2 + n.upTo(interval)
	for class := range classes {
		holders := n.holders(class)
		if len(holders) == 0 {
			continue
		}
		switch c := holders[len(holders)-1]; {
		case c.Weight > 2*n.parent.lightest[class]:
			n.send(c.link, Move{To: []string{n.parent.address}, Optional: true})
		case top:
			others := slices.DeleteFunc(n.shuffled(n.voters), func(a string) bool { return a == n.parent.address })
			n.send(c.link, Move{To: others, Optional: true})
		}
	}
}

// beat tells the children at once of a change above them, and of a change in weights at leisure.
func (n *Node) beat() {
	rooted := n.rooted()
	repairing := !n.cfg.Root && (!rooted || n.watch.failing(n.now, unease, stuckTime/2) && !n.watch.busy(n.now))
	var culprit string
	if repairing && n.parent.repairing {
		culprit = n.parent.culprit
	}
	if repairing && culprit == "" && n.search.goal == late {
		culprit = n.parent.address
	}
	same := len(n.told.Path) > 0 && slices.Equal(n.told.Path[:len(n.told.Path)-1], n.parent.path) &&
		rooted == n.told.Rooted && repairing == n.told.Repairing && culprit == n.told.Culprit
	if same && n.now-n.toldAt < liftInterval/2 {
		return
	}
	lightest := [classes]uint32{n.lightest(Full), n.lightest(Thin)}
	n.toldAt = n.now
	if same && lightest == n.told.Lightest {
		return
	}
	path := append(slices.Clone(n.parent.path), Hop{n.cfg.ID, n.cfg.Address})
	n.told = Beat{Path: path, Rooted: rooted, Repairing: repairing, Culprit: culprit, Lightest: lightest}
	for _, c := range n.children {
		n.send(c.link, n.told)
	}
}

func (n *Node) lightest(class Class) uint32 {
	holders := n.holders(class)
	switch {
	case n.slots[class] == 0:
		return maxWeight
	case len(holders) < n.slots[class] || slices.ContainsFunc(holders, n.silent):
		return 0
	}
	return holders[0].Weight
}
