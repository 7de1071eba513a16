package rig

import (
	"context"
	"slices"
	"time"
)

func (r *Rig) earlierVoters() []*node {
	return slices.DeleteFunc(r.ofRole(false), func(n *node) bool { return !n.earlier.Load() })
}

// roll follows the runbook "A rolling upgrade" while other faults go on, for about half of their length.
// One node in four goes back once before it stays, and one more does when all have been upgraded.
func (r *Rig) roll(ctx context.Context, length time.Duration) {
	s := r.newStep(ctx, 6, "upgrade")
	s.hold = length / 10
	r.rolling.Store(true)
	for _, n := range s.shuffled(slices.Concat(r.present(), r.presentNotaries())) {
		s.install(n, r.plan.Binary)
		if s.random.IntN(4) == 0 {
			s.goBack(n)
		}
	}
	s.goBack(s.pick())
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
	switch {
	case n.notary:
		s.awaitVouched(n.place)
	case !n.Learner:
		s.awaitReturn(n, nil)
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
