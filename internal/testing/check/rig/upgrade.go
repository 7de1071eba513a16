package rig

import (
	"context"
	"fmt"
	"slices"
	"time"

	"tally/internal/testing/check/record"
)

func (r *Rig) earlierVoters() []*node {
	return slices.DeleteFunc(r.ofRole(false), func(n *node) bool { return !n.earlier.Load() })
}

// returnLimit is how long a node may take to be back with another build.
const returnLimit = time.Minute

// Roll follows the runbook "A rolling upgrade" up to its last command, which the next Harm gives. It pauses for up to pause before each node.
// One node in four goes back once before it stays, and one more does when all have been upgraded.
func (r *Rig) Roll(ctx context.Context, pause time.Duration) {
	s := r.newStep(ctx, 6, "upgrade")
	s.hold = pause
	r.rolling.Store(true)
	for _, n := range s.shuffled(slices.Concat(r.present(), r.presentNotaries())) {
		s.install(n, r.plan.Binary)
		if s.random.IntN(4) == 0 {
			s.goBack(n)
		}
	}
	s.goBack(s.pick())
	r.rolled.Store(true)
	r.record.Update(func() { r.record.Rolled = record.Now() })
}

func (r *Rig) finishUpgrade(ctx context.Context) {
	s := r.newStep(ctx, 8, "upgrade")
	r.loss.Lock() // Each voter in turn takes a new key under its notary.
	defer r.loss.Unlock()
	if r.insist(ctx, append([]string{"upgrade", "finish"}, s.installNotaries()...)...) == nil {
		r.unattended.Store(true)
		r.record.Step("upgrade finish")
		r.upgraded.Store(true)
	}
}

func (s step) goBack(n *node) {
	back := s
	back.kind = "go back"
	back.install(n, s.plan.Earlier)
	s.install(n, s.plan.Binary)
}

// install waits its turn among the voters' losses, so those come between its steps.
func (s step) install(n *node, binary string) {
	sleep(s.ctx, time.Duration(s.random.Int64N(int64(s.hold))))
	if !n.Learner {
		s.loss.Lock()
		defer s.loss.Unlock()
	}
	n.busy.Lock()
	if !n.gone.Load() {
		s.restartWith(n, binary)
	}
	release(n)
	whole := s.ctx
	var cancel context.CancelFunc
	s.ctx, cancel = context.WithTimeout(whole, returnLimit)
	defer cancel()
	switch {
	case n.notary:
		s.awaitVouched(n.place)
	case !n.Learner:
		s.awaitReturn(n, nil)
	}
	if s.ctx.Err() != nil && whole.Err() == nil {
		s.must(fmt.Errorf("%s was not back %v after its %s", n.Name, returnLimit, s.kind))
	}
}

func (s step) restartWith(n *node, binary string) {
	s.begin(n)
	s.terminate(n)
	s.setBuild(n, binary)
	s.must(n.disk.Reset())
	s.start(n)
}

func (r *Rig) setBuild(n *node, binary string) {
	n.service.Program = binary
	n.earlier.Store(binary != r.plan.Binary)
}
