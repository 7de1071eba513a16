package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"tally/internal/feed/local"
)

// laneDepth is how many ranges a source is asked for at once. The second hides the round trip.
const laneDepth = 2

// lane is a source whose answers are read ahead, in the order of the requests. One goroutine asks, and takes the blocks.
type lane struct {
	*source
	asked chan *claim
	news  chan<- struct{} // signalled when a claim has gained something; it may be nil

	owed    atomic.Int32          // answers that have not ended
	failure atomic.Pointer[error] // why it is asked no more
	latest  atomic.Uint64         // the size of its log when it last sent a block
	pace    atomic.Int64          // nanoseconds for an entry, of late; 0 until it has sent a range
}

// claim is a range that one source has been asked for. The blocks are not verified yet.
type claim struct {
	request
	lane    *lane
	inbox   *inbox
	askedAt time.Time
	wanted  context.Context
	abandon context.CancelFunc // A request cannot be taken back, so the rest of its answer is read and thrown away.

	reached atomic.Uint64 // the end of the last block that has come
	over    atomic.Bool   // nothing more will come
}

// newLane starts reading from s.
func (n *Node) newLane(s *source, news chan<- struct{}) *lane {
	l := &lane{source: s, news: news, asked: make(chan *claim, laneDepth+1)} // A stream may follow the ranges.
	l.latest.Store(s.Size)
	go l.readAnswers(n.cfg.Log)
	return l
}

// claim sends a request.
func (l *lane) claim(r request) (*claim, error) {
	if err := l.ask(r); err != nil {
		return nil, err
	}
	r.Serial = l.serial
	c := &claim{request: r, lane: l, inbox: newInbox(l.ctx), askedAt: time.Now()}
	c.wanted, c.abandon = context.WithCancel(l.ctx)
	c.reached.Store(r.From)
	l.owed.Add(1)
	select {
	case l.asked <- c:
		return c, nil
	case <-l.ctx.Done():
		return nil, l.ctx.Err()
	}
}

// readAnswers reads only while an answer is owed, so that a source with nothing to do is not taken for silent.
func (l *lane) readAnswers(log local.Log) {
	var err error
	var spent time.Duration
	var entries uint64
	for {
		select {
		case <-l.ctx.Done():
			l.fail(l.ctx.Err())
			return
		case c := <-l.asked:
			began := time.Now()
			if err == nil {
				err = c.fill(log)
			}
			if err == nil {
				spent, entries = spent/2+time.Since(began), entries/2+c.To-c.From
				l.pace.Store(1 + int64(uint64(spent)/entries))
			} else {
				l.fail(err)
			}
			l.owed.Add(-1)
			c.inbox.close(err)
			c.over.Store(true)
			l.tell()
		}
	}
}

func (l *lane) fail(err error) { l.failure.CompareAndSwap(nil, &err) }

func (l *lane) tell() {
	select {
	case l.news <- struct{}{}:
	default:
	}
}

// needs is how long the source is likely to take over so many entries.
func (l *lane) needs(entries uint64) time.Duration {
	return l.took/2 + time.Duration(entries)*time.Duration(l.pace.Load())
}

// fill reads one answer into the inbox. It fails unless that claims to hold the whole range.
func (c *claim) fill(log local.Log) error {
	for {
		a, err := readArrival(c.lane.conn)
		if err != nil {
			return err
		}
		reached := c.reached.Load()
		switch {
		case a.end != nil && reached >= c.To && c.To != forever:
			return nil
		case a.end != nil:
			return *a.end
		case a.Serial != c.Serial || c.To != forever && (reached >= c.To || a.Certificate.Size <= reached):
			return forged(errors.New("a block that was not asked for"))
		}
		// A range's blocks are small whenever its source's budget is low. A stream's small ones are those of a node that keeps up.
		if c.To != forever || a.bytes >= pieceBytes {
			a.place()
			a.checkAhead(log)
		}
		c.reached.Store(a.Certificate.Size)
		c.lane.latest.Store(max(c.lane.latest.Load(), a.SourceSize))
		c.inbox.put(c.wanted, a)
		c.lane.tell()
	}
}

// ready reports whether taking from the inbox would not wait.
func (c *claim) ready() bool { return c.inbox.waiting() || c.over.Load() || c.lane.ctx.Err() != nil }
