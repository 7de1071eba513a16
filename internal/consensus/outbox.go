package consensus

import (
	"time"

	"tally/internal/consensus/policy"
)

// outbox holds messages that a peer does not need yet, so that they share a packet with later ones.
type outbox struct {
	slack       policy.Slack
	held        []Envelope
	sentAt, due time.Duration
}

// send is for messages that promise nothing about this voter's disk. They keep their order.
func (c *Core) send(to string, m Message) {
	if !c.journal.started() || c.displaced {
		return
	}
	seat, seated := c.members.SeatOf(to)
	if !seated {
		c.out.Messages = append(c.out.Messages, Envelope{to, m})
		return
	}
	// The slack counts from the last packet, so on a quiet link nothing waits.
	o := &c.outboxes[seat]
	due := o.sentAt
	switch m.(type) {
	case *Batch:
		due += o.slack.Batch
	case Signature:
		due += o.slack.Signature
	}
	if len(o.held) == 0 || due < o.due {
		o.due = due
	}
	o.held = append(o.held, Envelope{to, m})
}

// post puts out the messages of each outbox that is due.
func (c *Core) post() {
	for seat := range c.outboxes {
		switch o := &c.outboxes[seat]; {
		case len(o.held) == 0:
		case c.now.Mono < o.due:
			c.wakeBy(o.due)
		default:
			for _, e := range o.held {
				c.out.Messages = append(c.out.Messages, Envelope{e.Peer, c.counted(e.Peer, e.Message)})
			}
			clear(o.held)
			o.held, o.sentAt = o.held[:0], c.now.Mono
		}
	}
}

// planSlack allows none while a seat is silent or the term is ending, since any message may then be the one that is awaited.
func (c *Core) planSlack() {
	calm := c.voting() && !c.term.closing && !c.silent((c.me+1)%seats) && !c.silent((c.me+2)%seats)
	if !calm {
		c.dropSlack()
		return
	}
	m := c.survey()
	for seat := range c.outboxes {
		c.outboxes[seat].slack = m.Slack(c.term.plan.Leader, c.me, seat)
	}
}

func (c *Core) dropSlack() {
	for seat := range c.outboxes {
		c.outboxes[seat].slack, c.outboxes[seat].due = policy.Slack{}, longAgo
	}
}

// tell gives m to each of the other seats, through send or promise.
func (c *Core) tell(through func(string, Message), m Message) {
	for i, s := range c.members.Seats {
		if i != c.me {
			through(s.Identity, m)
		}
	}
}
