package feed

import (
	"context"
	"errors"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/feed/relay"
	"tally/internal/net/transport"
	"tally/verify"
)

const (
	// retryPause follows a failure that asking again at once would not mend.
	retryPause = time.Second
	// catchUpRest keeps a learner that gains nothing by fetching ranges from trying it all the time.
	catchUpRest = 3 * time.Second
)

// dial asks a node for a slot, and takes the log from it if the graph makes it the parent.
func (n *Node) dial(l *link) error {
	tc, err := n.cfg.Dial(l.ctx, l.address, transport.Feed)
	if err != nil {
		return err
	}
	c := newConn(l.ctx, tc)
	go l.drain(c)
	n.step(func(now time.Duration) { n.graph.Connected(now, l.id) })
	answer, err := c.read()
	if err != nil {
		return err
	}
	m, ok := answer.(relay.Message)
	if !ok {
		return unexpected(answer)
	}
	var adopted bool
	n.step(func(now time.Duration) {
		l.name = c.Peer.Name
		n.graph.Step(now, l.id, m)
		adopted = n.graph.Status().Parent == l.id
	})
	welcome, ok := m.(relay.Welcome)
	if !ok || !adopted {
		return nil
	}
	u := upstream{node: n, link: l, inbox: newInbox(), forwarder: forwarder{node: n}, standby: standby{node: n}}
	u.courtesy.overloaded = machineOverloaded
	u.inbox.preview = func(a *arrival) {
		u.standby.hear(a)
		u.courtesy.admit(l.ctx, a, &n.work, n.cfg.Log.Head().Certificate.Time)
		u.forwarder.forward(a)
	}
	if !n.cfg.Thin { // its link has no room for a second stream
		n.tasks.Go(func() { u.standby.run(l.ctx, func() bool { return len(u.inbox.arrivals) > 0 || u.courtesy.recent() }) })
	}
	go u.inbox.fill(l.ctx, c, func(m any) error {
		message, ok := m.(relay.Message)
		if !ok {
			return unexpected(m)
		}
		n.step(func(now time.Duration) { n.graph.Step(now, l.id, message) })
		return nil
	})
	return u.follow(welcome.At.Size)
}

// upstream takes the log from a learner's parent.
type upstream struct {
	node      *Node
	link      *link
	inbox     *inbox
	forwarder forwarder
	standby   standby
	trail     trail
	courtesy  courtesy
	serial    uint32
	fetchedAt time.Time
}

// follow applies the parent's blocks until the link fails. sourceSize is how many entries it has.
func (u *upstream) follow(sourceSize uint64) error {
	if u.farFrom(sourceSize) {
		u.fetchElsewhere(true)
	}
	u.request(forever)
	for {
		a, err := u.inbox.takeMerged()
		if err != nil {
			return err
		}
		if a.Serial != u.serial {
			continue
		}
		block, err := a.block(u.node.cfg.Thin)
		if err == nil {
			err = judged(u.node.accept(block))
		}
		u.forwarder.allowed.Store(err == nil)
		switch {
		case errors.Is(err, errForged):
			return err
		case errors.Is(err, errLocal): // the replica has raised its own alarm
			u.request(0)
			_ = u.node.work.during(func() error { wait.Sleep(u.link.ctx, retryPause); return nil })
		case err != nil: // the parent lacks the next entries
			if !u.fetchElsewhere(true) {
				wait.Sleep(u.link.ctx, retryPause)
			}
		case u.farFrom(a.SourceSize):
			u.request(0)
			u.fetchElsewhere(true)
		case u.trail.trails(gapAfter(a), time.Now()) && !u.courtesy.recent() && time.Since(u.fetchedAt) > trailTime:
			u.request(0)
			began, from := time.Now(), u.node.cfg.Log.Head().Size
			u.fetchElsewhere(false)
			u.node.cfg.Logger.Info("fetched from other learners, as the parent's link is slow",
				"entries", u.node.cfg.Log.Head().Size-from, "took", time.Since(began).Round(time.Millisecond))
		case u.standby.overtook.Swap(false): // the parent need not send what its stall has queued
		default:
			continue
		}
		u.request(forever)
	}
}

// request asks for the log from where it ends here, up to an index. Zero stops the stream.
func (u *upstream) request(to uint64) {
	u.serial++
	u.link.send(request{Serial: u.serial, From: min(to, u.node.cfg.Log.Head().Size), To: to, Thin: u.node.cfg.Thin})
}

func (u *upstream) farFrom(size uint64) bool {
	return size > u.node.cfg.Log.Head().Size+farBehind && time.Since(u.fetchedAt) > catchUpRest
}

// fetchElsewhere catches up outside the graph, and reports whether that got anywhere. Without
// orVoters it tries only learners' logs, since the parent's stream will do if they fail.
func (u *upstream) fetchElsewhere(orVoters bool) bool {
	n := u.node
	before := n.cfg.Log.Head().Size
	ctx, release, err := n.beginCatchUp(u.link.ctx)
	if err != nil {
		return false
	}
	defer release()
	if n.cfg.Log.Head().Size > before { // The last parent's fetch has just ended.
		return true
	}
	learners, voters := n.knownSources()
	// Voters are troubled only if no learner will do, and only until a new parent, who may know of one.
	err = n.catchUp(ctx, learners, n.accept)
	if err != nil && orVoters && u.link.ctx.Err() == nil {
		err = n.catchUp(u.link.ctx, slices.Concat(voters, learners), n.accept)
	}
	var gone goneError
	if errors.As(err, &gone) && orVoters {
		// The parent may come and go while a snapshot is fetched, so that runs on the node's context.
		_ = n.work.during(func() error { return n.takeSnapshot(n.ctx, gone) })
	}
	u.fetchedAt = time.Now()
	return n.cfg.Log.Head().Size > before
}

// accept gives a block to a learner's log, and then to its children if they do not have it yet.
func (n *Node) accept(b verify.Block) error {
	n.accepting.Lock() // an old parent's last block may meet a new one's first
	defer n.accepting.Unlock()
	before := n.cfg.Log.Head().Size
	err := n.work.during(func() error { return n.cfg.Log.Accept(b) })
	if err == nil {
		n.tip.add(chunkOf(b.From(before))) // the overlap was not checked
		n.tick()
	}
	return err
}

// Sources lists the nodes that this one knows of, the nearest learners first and the voters last.
func (n *Node) Sources() []string {
	learners, voters := n.knownSources()
	return slices.Concat(learners[:min(len(learners), maxAsked)], voters)
}

// knownSources lists the nodes that this one has heard of, the likeliest to be of use first.
func (n *Node) knownSources() (learners, voters []string) {
	if n.cfg.Hints != nil {
		voters = n.cfg.Hints()
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	voters = slices.Concat(n.voters, voters, n.hearsay)
	for i, hop := range slices.Backward(n.graph.Status().Path) {
		if i > 0 {
			learners = append(learners, hop.Address)
		} else {
			voters = slices.Insert(voters, 0, hop.Address)
		}
	}
	// The parent, then nodes at the same depth, and the busiest ones near the top last.
	learners = slices.Insert(learners, min(1, len(learners)), n.graph.Peers()...)
	learners = slices.DeleteFunc(append(learners, n.cfg.Seeds...), func(a string) bool { return slices.Contains(voters, a) })
	return n.distinct(learners), n.distinct(voters)
}

func (n *Node) distinct(addresses []string) (out []string) {
	for _, address := range addresses {
		if address != n.cfg.Address && !slices.Contains(out, address) {
			out = append(out, address)
		}
	}
	return out
}

const goneAlarm = "feed_entries_gone"

// takeSnapshot hands over to the snapshot, and says so plainly if that cannot be done.
func (n *Node) takeSnapshot(ctx context.Context, gone goneError) error {
	if !n.snapshotting.TryLock() {
		return gone
	}
	defer n.snapshotting.Unlock()
	err := error(gone)
	if n.cfg.Snapshot != nil {
		n.cfg.Logger.Info("taking a snapshot", "cause", gone)
		err = n.cfg.Snapshot(ctx, gone.sources)
	}
	if n.cfg.Log.Head().Size > gone.from {
		n.cfg.Alarms.Clear(goneAlarm)
	} else if gone.far {
		return nil // The entries are still there to copy.
	} else if err != nil && ctx.Err() == nil {
		n.cfg.Alarms.Raise(goneAlarm, gone.Error()+", and no snapshot could be taken: "+err.Error(),
			"it keeps trying; check that a node with a recent snapshot can be reached, or restore a recent backup")
	}
	return err
}
