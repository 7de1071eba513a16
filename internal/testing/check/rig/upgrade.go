package rig

import (
	"context"
	"time"

	"tally/internal/testing/check/record"
)

// Switched reports whether the cluster runs the present rules on every node.
func (r *Rig) Switched() bool { return r.switched.Load() }

// roll follows the runbook "A rolling upgrade" while other faults go on. The caller holds loss for it, since no
// voter's disk may be restored while one runs the old build. One node in four goes back once before it stays.
func (r *Rig) roll(ctx context.Context) {
	s := r.newStep(ctx, 6, "upgrade")
	r.rolling.Store(true)
	for _, n := range s.shuffled(r.present()) {
		s.install(n, r.plan.Binary)
		if s.random.IntN(4) == 0 {
			back := s
			back.kind = "go back"
			back.install(n, r.plan.Earlier)
			s.install(n, r.plan.Binary)
		}
	}
	r.mixed.Store(false)
	r.loss.Unlock()
	if r.insist(ctx, "upgrade", "finish") == nil {
		r.record.Step("upgrade finish")
		r.record.Update(func() { r.record.Upgraded = record.Now() })
		r.switched.Store(true)
	}
}

func (s step) install(n *node, binary string) {
	sleep(s.ctx, time.Duration(s.random.IntN(1500))*time.Millisecond)
	n.busy.Lock()
	s.begin(n)
	s.terminate(n)
	n.service.Program = binary
	s.must(n.disk.Reset())
	n.shake() // neither build trusts the other's mark
	s.start(n)
	release(n)
	if !n.Learner {
		s.awaitReturn(n, nil)
	}
}
