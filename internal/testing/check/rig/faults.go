package rig

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"tally/internal/testing/check/record"
)

func (s step) killOne() bool { return s.stopAll([]*node{s.pick()}, nil) }

// stopOne asks a node to end, as systemd does.
func (s step) stopOne() bool {
	n := s.pick()
	if !claim(n) {
		return false
	}
	defer release(n)
	if !n.up || s.noteExit(n) {
		return false
	}
	s.begin(n)
	s.terminate(n)
	sleep(s.ctx, s.hold/2)
	s.start(n)
	return true
}

func (s step) reboot(n *node) {
	s.must(os.RemoveAll(n.marks))
	n.shaken.Add(1)
}

// cutPower is a reboot that also loses or tears what the node had not synced.
func (s step) cutPower(n *node) {
	if s.labBuild {
		loss, err := n.disk.PowerCut(n.data(), s.random)
		s.record.Tell("%s loses %+v", n.Name, loss)
		s.must(err)
		n.shake()
	}
	s.reboot(n)
}

// stopAll kills the nodes together, reboots each in the given way if there is one, and starts each in its own time.
func (s step) stopAll(nodes []*node, reboot func(step, *node)) bool {
	if !claim(nodes...) {
		return false
	}
	s.begin(nodes...)
	var each sync.WaitGroup
	for i, n := range s.shuffled(nodes) {
		own := s.newStep(s.ctx, s.random.Uint64(), s.kind)
		each.Go(func() {
			s.kill(n)
			loss := s.lossOf(n)
			if reboot != nil {
				reboot(own, n)
			}
			sleep(s.ctx, s.hold/time.Duration(i+1))
			s.start(n)
			release(n)
			if reboot != nil && !n.Learner && !n.notary {
				s.awaitReturn(n, &loss)
			}
		})
	}
	each.Wait()
	return true
}

func (s step) lossOf(n *node) record.Return {
	return record.Return{Node: n.Name, Place: n.place, Fault: s.kind, At: record.Now()}
}

// awaitReturn waits until the voter votes, and records with which key if loss is not nil.
func (s step) awaitReturn(n *node, loss *record.Return) {
	for ; s.ctx.Err() == nil && !n.gone.Load(); sleep(s.ctx, 30*time.Millisecond) {
		status, err := s.status(s.ctx, n)
		if err != nil || !status.Voting() {
			continue
		}
		s.record.Tell("%s votes after its %s", n.Name, s.kind)
		if loss != nil {
			loss.Key = status.Voter.Key
			s.record.Update(func() { s.record.Returns = append(s.record.Returns, *loss) })
		}
		return
	}
}

func (s step) pause() bool { return s.freeze(s.pick()) }

func (s step) freeze(n *node) bool {
	if !claim(n) {
		return false
	}
	defer release(n)
	s.begin(n)
	defer n.service.Freeze()()
	sleep(s.ctx, s.hold)
	return true
}

func (s step) slowDisk() bool { return s.delaySyncs(s.pick()) }

func (s step) delaySyncs(n *node) bool {
	if !claim(n) {
		return false
	}
	defer release(n)
	if !s.labBuild {
		return false
	}
	s.begin(n)
	s.must(n.disk.SetSyncDelay(time.Duration(20+s.random.IntN(400)) * time.Millisecond))
	sleep(s.ctx, s.hold)
	s.must(n.disk.SetSyncDelay(0))
	return true
}

// lie has some or all learners alter, cut short, replay and forge what they relay. Other faults may hit them meanwhile.
func (s step) lie() bool {
	if !s.labBuild {
		return false
	}
	liars := s.shuffled(s.ofRole(true))
	liars = slices.DeleteFunc(liars[:1+s.random.IntN(len(liars))], func(n *node) bool { return n.lying.Swap(true) })
	if len(liars) == 0 {
		return false
	}
	s.hold *= 2
	s.begin(liars...)
	for _, n := range liars {
		s.must(os.WriteFile(n.lieFile(), fmt.Append(nil, s.random.Uint64()), 0o600))
		n.service.Signal(syscall.SIGUSR2)
	}
	sleep(s.ctx, s.hold)
	for _, n := range liars {
		s.must(os.Remove(n.lieFile()))
		n.service.Signal(syscall.SIGUSR2)
		n.lying.Store(false)
	}
	return true
}

// revive switches retired machines on again, each with its last disk, an older one or none. Clients call them too.
func (s step) revive(machines []*node) bool {
	machines = slices.DeleteFunc(machines, func(n *node) bool { return !n.busy.TryLock() })
	defer release(machines...)
	if len(machines) == 0 {
		return false
	}
	s.hold += time.Second
	s.begin(machines...)
	for _, n := range machines {
		s.setBuild(n, s.release())
		switch how := s.random.IntN(4); {
		case how == 0:
			s.harmDisk(n, step.wipe)
		case how > 1 && n.copyDir != "":
			s.harmDisk(n, step.rollBack)
		}
		s.start(n)
		n.back.Store(true)
	}
	sleep(s.ctx, s.hold)
	for _, n := range machines {
		n.back.Store(false)
		s.kill(n)
	}
	return true
}

// WithTwo hinders one voter of a healthy cluster for as long as do takes, and gives do the other two.
func (r *Rig) WithTwo(ctx context.Context, do func(two []record.Target) error) error {
	s := r.newStep(ctx, 3, "")
	v := s.shuffled(s.ofRole(false))
	third := v[2]
	third.busy.Lock()
	defer release(third)
	switch how := s.random.IntN(6); how {
	case 0:
		s.kind = "killed"
		s.kill(third)
	case 1:
		s.kind = "paused"
		defer third.service.Freeze()()
	case 2:
		s.kind = "cut from " + v[0].Name
		defer s.cut(between(third, v[0]))()
	default:
		s.kind = []string{"mute", "deaf", "cut off"}[how-3]
		defer s.cut(linksOf(third, how != 4, how != 3))()
	}
	s.record.Tell("%s is %s until the others have saved", third.Name, s.kind)
	if err := do(targets(v[:2])); err != nil {
		return fmt.Errorf("%s is %s: %w", third.Name, s.kind, err)
	}
	return nil
}
