package rig

import (
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"tally/internal/testing/check/record"
)

func (s step) killOne() bool   { return s.stopAll([]*node{s.pick()}, false) }
func (s step) rebootOne() bool { return s.stopAll([]*node{s.pick()}, true) }

// stopLimit is far more than a node needs to hand over its work and end.
const stopLimit = 20 * time.Second

// stopOne asks a node to end, as systemd does in a rolling upgrade.
func (s step) stopOne() bool {
	n := s.pick()
	if !claim(n) {
		return false
	}
	defer release(n)
	if n.process == nil || s.noteExit(n) {
		return false
	}
	s.begin(n)
	s.must(s.terminate(n))
	s.upgrade(n)
	sleep(s.ctx, s.hold/2)
	s.start(n)
	return true
}

// stopAll kills the nodes together and starts each in its own time. A reboot also loses the marks.
func (s step) stopAll(nodes []*node, reboot bool) bool {
	if !claim(nodes...) {
		return false
	}
	s.begin(nodes...)
	var each sync.WaitGroup
	for i, n := range s.shuffled(nodes) {
		upgraded := s.coin()
		each.Go(func() {
			s.kill(n)
			loss := s.lossOf(n)
			if reboot {
				s.must(os.RemoveAll(n.marks))
				n.shake()
			}
			if upgraded {
				s.upgrade(n)
			}
			sleep(s.ctx, s.hold/time.Duration(i+1))
			s.start(n)
			release(n)
			if reboot && !n.Learner {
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

func (s step) pause() bool {
	n := s.pick()
	if !claim(n) {
		return false
	}
	defer release(n)
	s.begin(n)
	defer s.freeze(n)()
	sleep(s.ctx, s.hold)
	return true
}

func (r *Rig) linksOf(n *node, out, in bool) (links []link) {
	for _, other := range r.present() {
		if out {
			links = append(links, link{n.Address, other.Address})
		}
		if in {
			links = append(links, link{other.Address, n.Address})
		}
	}
	return links
}

func (s step) cut(links []link, nodes ...*node) bool {
	s.begin(nodes...)
	defer s.network.cut(links)(s.coin())
	sleep(s.ctx, s.hold)
	return true
}

// isolate cuts a node off from the others. Clients still reach it, which is what could show them a stale truth.
func (s step) isolate() bool {
	n := s.pick()
	return s.cut(s.linksOf(n, true, true), n)
}

func (s step) cutPair() bool {
	v := s.shuffled(s.ofRole(false))
	return s.cut([]link{{v[0].Address, v[1].Address}, {v[1].Address, v[0].Address}}, v[0], v[1])
}

func (s step) cutOneWay() bool {
	n, out := s.pick(), s.coin()
	return s.cut(s.linksOf(n, out, !out), n)
}

func (s step) slow() bool {
	n := s.pick()
	links, delay := s.linksOf(n, true, s.coin()), time.Duration(10+s.random.IntN(150))*time.Millisecond
	s.begin(n)
	s.network.slow(links, delay)
	defer s.network.slow(links, -delay)
	sleep(s.ctx, s.hold)
	return true
}

// swap follows the runbook "Replace a voter". The outgoing voter goes as soon as that allows, or a little later.
func (s step) swap() bool {
	if !s.loss.TryLock() {
		return false
	}
	defer s.loss.Unlock()
	outgoing := s.shuffled(s.ofRole(false))[0]
	s.mu.Lock()
	number := len(s.nodes)
	s.mu.Unlock()
	seat := string(rune('a' + outgoing.place))
	target := record.Target{Name: fmt.Sprint(seat, number), Address: s.address(number)}
	if !s.must(s.tally(s.ctx, "credentials", "issue", target.Name, "--role", "voter", "--address", target.Address, "--dir", s.bank())) {
		return true
	}
	newcomer, err := s.add(target, outgoing.place)
	if !s.must(err) {
		return true
	}
	s.begin(outgoing, newcomer)
	for ; s.ctx.Err() == nil; sleep(s.ctx, 200*time.Millisecond) {
		err := s.tally(s.ctx, "replace", seat, "--with", target.Address, "--timeout", "5s", "--connection", s.bank("users", "admin"))
		s.record.Tell("replace %s: %v", seat, err)
		if err == nil {
			break
		}
	}
	if s.coin() {
		sleep(s.ctx, s.hold)
	}
	outgoing.busy.Lock()
	outgoing.gone.Store(true)
	s.kill(outgoing)
	release(outgoing)
	s.record.Tell("%s is switched off", outgoing.Name)
	s.awaitReturn(newcomer, nil)
	return true
}

// WithTwo hinders one voter of a healthy cluster for as long as do takes, and gives do the other two.
func (r *Rig) WithTwo(do func(two []record.Target) error) error {
	s := step{Rig: r, random: rand.New(rand.NewPCG(r.record.Seed, 3))}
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
		defer s.freeze(third)()
	case 2:
		s.kind = "cut from " + v[0].Name
		defer s.network.cut([]link{{third.Address, v[0].Address}, {v[0].Address, third.Address}})(false)
	default:
		s.kind = []string{"mute", "deaf", "cut off"}[how-3]
		defer s.network.cut(s.linksOf(third, how != 4, how != 3))(false)
	}
	s.record.Tell("%s is %s until the others have saved", third.Name, s.kind)
	if err := do(targets(v[:2])); err != nil {
		return fmt.Errorf("%s is %s: %w", third.Name, s.kind, err)
	}
	return nil
}
