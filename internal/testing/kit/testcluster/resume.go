package testcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/verify"
)

// Resume plays the operator after two voters have lost their marks. LoseMark is no real reboot, so a voter
// takes it for a move to another host.
func (c *Cluster) Resume(flags ...string) {
	c.t.Helper()
	c.MustRun(append([]string{"resume", "--never-restored", "--old-host-off", "--no-witnesses"}, flags...)...)
}

// AwaitWitness waits until a learner has seen the log go on, and its record sets no bound, which takes rules 3.
// One that serves may not have yet: a barrier that took over 5 s makes it ready, but no witness.
func (n *Node) AwaitWitness() {
	n.cluster.t.Helper()
	// Until it is ready, the record may be that of its last run. Its process need not be this package's.
	n.cluster.Await(func() error { return n.cluster.Operator.Probe(n.cluster.Context(), n.Address, operator.Ready) })
	n.cluster.Await(func() error {
		record, err := os.ReadFile(filepath.Join(n.DataDir, "held"))
		if err == nil && (len(record) < 2 || record[1] != 0) {
			return errors.New(n.Name + " has not seen the log go on")
		}
		return err
	})
}

// attendFirstStart plays the operator once for each genesis, when all of its voters have been started.
// It does not wait, since a successor's voters may need a learner that the test has yet to start.
func (c *Cluster) attendFirstStart() {
	down := func(seat verify.Seat) bool {
		return c.nodes[seat.Identity] == nil || c.nodes[seat.Identity].process == nil
	}
	if c.unattended || c.begun == c.Genesis.ID() || slices.ContainsFunc(c.Genesis.Membership.Seats[:], down) {
		return
	}
	c.begun = c.Genesis.ID()
	_, admin := c.Party(site.Admin)
	o, done := operator.New(admin.Transport(nil), admin.Genesis, nil, nil), make(chan struct{})
	c.attended = done
	ctx, stop := context.WithCancel(c.t.Context())
	c.t.Cleanup(func() {
		stop()
		<-done
	})
	go func() {
		defer close(done)
		defer o.Close()
		_, err := o.Resume(ctx, operator.Resumption{OldHostOff: true, Folder: operator.Folder(c.UserDir(site.Admin)), FirstStart: true})
		if err != nil && ctx.Err() == nil {
			c.t.Errorf("the first start: %v", err)
		}
	}()
}

// awaitAttendance waits for the operator of a first start, who would otherwise go on to judge, or resume, what the test does next.
func (c *Cluster) awaitAttendance() {
	c.t.Helper()
	if c.attended == nil {
		return
	}
	select {
	case <-c.attended:
	case <-c.Context().Done():
		c.t.Fatal("the resume of the first start does not end")
	}
}
