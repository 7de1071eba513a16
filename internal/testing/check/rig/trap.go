package rig

import (
	"context"
	"fmt"
	"slices"
)

// A trap is a run of faults that random draws would hardly ever line up. It starts from a healthy cluster under load, and runs alone.
type trap struct {
	name   string
	fits   func(*Rig) bool
	spring func(step, Users) error
}

// Users is what a trap asks of the clients.
type Users struct {
	Save func() error         // a command, through each voter
	Fill func() (stop func()) // the log, so that nodes prune
}

var traps = []trap{
	{"read-errors", func(r *Rig) bool { return r.labBuild }, step.passingReadErrors},
	{"rot", func(r *Rig) bool { return r.labBuild && !r.record.Retention }, step.rotUnderCaches},
	{"give-up", func(r *Rig) bool { return r.record.Retention }, step.giveUpALastCopy},
	{"crossed-notaries", (*Rig).hasNotaries, step.crossNotaries},
	{"late-network", (*Rig).hasNotaries, step.lateNetwork},
	{"old-notaries", (*Rig).hasNotaries, step.oldNotariesReturn},
}

// Trap springs the trap of that name, or else one that the seed draws. The cluster is whole again afterwards, but may not yet be healthy.
func (r *Rig) Trap(ctx context.Context, name string, users Users) error {
	fitting := slices.DeleteFunc(slices.Clone(traps), func(t trap) bool { return !t.fits(r) || name != "" && t.name != name })
	if len(fitting) == 0 && name != "" {
		return fmt.Errorf("this seed's kind of cluster has no trap %q", name)
	} else if len(fitting) == 0 {
		return nil
	}
	s := r.newStep(ctx, 11, "")
	return s.spring(fitting[s.random.IntN(len(fitting))], users)
}

// TrapSuccessor restores the voters of a successor with notaries to their first day.
func (r *Rig) TrapSuccessor(ctx context.Context, users Users) error {
	if !r.hasNotaries() {
		return nil
	}
	return r.newStep(ctx, 12, "").spring(trap{name: firstDay, spring: step.backToTheFirstDay}, users)
}

func (s step) spring(t trap, users Users) error {
	s.kind = "trap " + t.name
	s.begin()
	if err := t.spring(s, users); err != nil {
		return fmt.Errorf("%s: %w", t.name, err)
	}
	return s.countCopies()
}

// seize waits for the nodes, which only the supervisor can hold while a trap runs.
func seize(nodes ...*node) (free func()) {
	for _, n := range nodes {
		n.busy.Lock()
	}
	return func() { release(nodes...) }
}
