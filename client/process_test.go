package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
)

// process is a crowd of light clients that share a few processors. Each wake-up and each write takes one for a while.
type process struct {
	*world  // only its clock is used
	random  *rand.Rand
	clients []*world
	busy    [4]time.Time // until when
	cost    time.Duration
	took    []time.Duration
}

const crowdSize, crowdGap = 300, 150 * ms

// newProcess returns one that a healthy cluster keeps busy for a share of the time.
func newProcess(t *testing.T, share float64) *process {
	p := &process{world: newWorld(t), random: rand.New(rand.NewPCG(1, 2))}
	// A command takes two wake-ups and a write. The share allows as much for a ping of each voter every second.
	p.cost = time.Duration(share * float64(len(p.busy)) * float64(time.Second) / (3 * crowdSize * (3 + 1/crowdGap.Seconds())))
	for range crowdSize {
		w := newWorld(t)
		w.run(time.Duration(p.random.IntN(1000)) * ms)
		w.grantAll(1000)
		w.leader, w.process, w.router.swamp = near, p, p.router.swamp
		w.router.stagger = time.Duration(p.random.Int64N(int64(maxStagger)))
		for _, e := range w.events {
			w.at(e.at, e.do)
		}
		p.clients = append(p.clients, w)
		p.keepSending(w, w.now)
	}
	p.watch(5 * time.Second)
	p.router.swamp.until.Store(nil) // They all began at once.
	return p
}

func (p *process) enter(w *world, do func()) {
	w.now = p.now
	do()
	w.carryOut()
}

func (p *process) schedule(w *world, do func()) {
	busy := &p.busy[p.random.IntN(len(p.busy))]
	*busy = later(*busy, p.now).Add(p.cost)
	p.at(*busy, func() {
		w.writes = 0
		p.enter(w, do)
		*busy = busy.Add(time.Duration(w.writes) * p.cost)
	})
}

func (p *process) keepSending(w *world, at time.Time) {
	p.at(at, func() {
		p.schedule(w, func() {
			k := &call{ctx: context.Background(), done: func(Receipt, error) { p.took = append(p.took, p.now.Sub(at)) }}
			if err := w.router.submit(k, w.now); err != nil {
				p.t.Errorf("a command was refused: %v", err)
			}
		})
		p.keepSending(w, at.Add(time.Duration(p.random.ExpFloat64()*float64(crowdGap))))
	})
}

// watch returns the p99 of the commands that end in some time.
func (p *process) watch(d time.Duration) time.Duration {
	p.took = nil
	p.run(d)
	slices.Sort(p.took)
	return p.took[len(p.took)*99/100]
}

func TestAShortFaultDoesNotSwampABusyCrowd(t *testing.T) {
	if testkit.RaceDetector {
		t.Skip("the model has one goroutine")
	}
	t.Parallel()
	each := func(fault func(w *world, v *modelVoter)) func(*process) {
		return func(p *process) {
			for _, w := range p.clients {
				p.enter(w, func() { fault(w, w.voters[near]) })
			}
		}
	}
	for name, fault := range map[string]func(*process){
		"its voter pauses": each(func(w *world, v *modelVoter) {
			w.stall(60 * ms)
			v.pausedUntil = w.now.Add(60 * ms)
		}),
		"its voter pauses for long": each(func(w *world, v *modelVoter) {
			w.stall(70 * ms)
			w.leader, v.pausedUntil = second, w.now.Add(400*ms)
		}),
		"the cluster stalls": each(func(w *world, _ *modelVoter) { w.stall(150 * ms) }),
		"its voter is killed": each(func(w *world, _ *modelVoter) {
			w.stall(70 * ms)
			w.leader = second
			w.kill(near, 2*time.Second+2*w.router.stagger) // Dials are spread out.
		}),
		"its voter falters": each(func(w *world, v *modelVoter) {
			w.leader, v.falters = second, true
			w.after(2*time.Second, func() { v.falters = false })
		}),
		"the process pauses": func(p *process) {
			for i := range p.busy {
				p.busy[i] = p.now.Add(time.Duration(100+20*i) * ms)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newProcess(t, 0.8)
			fault(p)
			p.watch(time.Second)
			soon := p.watch(time.Second)
			p.watch(3 * time.Second)
			end, away := p.watch(time.Second), 0
			for _, w := range p.clients {
				if w.router.home.seat != near {
					away++
				}
			}
			if soon > 100*ms || end > 30*ms || away > crowdSize/100 {
				t.Errorf("p99 is %v after one second and %v after five, when %d clients are away from their voter", soon, end, away)
			}
		})
	}
}
