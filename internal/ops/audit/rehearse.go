package audit

import (
	"errors"
	"fmt"
	"io"

	"tally/internal/replica/snapshot"
	"tally/internal/state"
	"tally/machine"
	"tally/verify"
)

// rehearse applies the upgrade to the replayed state, and checks that a node could start again from the result.
func (r *replay) rehearse() error {
	index := r.entries.Size()
	changes := r.applier.Facts().Upgrade(r.applier.Version(), max(r.applier.Time(), r.report.CertifiedAt.UnixMilli()), verify.Hash{1})
	upgrade := verify.Entry{Kind: verify.KindFacts, Command: verify.Amendment{Changes: changes}.Append(nil)}
	if _, err := r.applier.Apply(index, upgrade, upgrade.Leaf()); err != nil {
		return faultAt(index, "the upgrade would stop every node: %v", errors.Unwrap(err))
	}
	upgraded, want, err := r.hashNow(r.applier, &r.tables)
	if err != nil {
		return err
	}
	defer upgraded.Release()
	restored := state.NewApplier(r.options.Machine(r.options.Genesis.Issuer))
	err = restored.Restore(index, upgraded.Facts, upgraded.Time, func(m machine.Machine) error {
		return m.Restore(io.NewSectionReader(upgraded.Snapshot, 0, upgraded.Snapshot.Size()))
	})
	if err != nil {
		return faultAt(index, "after the upgrade, the state machine cannot restore its snapshot: %v", err)
	}
	again, got, err := r.hashNow(restored, new(state.Hasher))
	if err != nil {
		return err
	}
	again.Release()
	if got != want {
		return faultAt(index, "after the upgrade, a node that restarts from a snapshot would have another state than one that does not")
	}
	r.report.Rehearsed = fmt.Sprintf("rules %d, state machine version %d", upgraded.Facts.Rules(), upgraded.Facts.MachineVersion())
	return nil
}

func (r *replay) hashNow(a *state.Applier, tables *state.Hasher) (*state.Checkpoint, verify.State, error) {
	c, err := a.Freeze(r.entries.Size())
	if err != nil {
		return nil, verify.State{}, faultAt(r.entries.Size(), "after the upgrade: %v", errors.Unwrap(err))
	}
	manifest, err := snapshot.Describe(r.entries, r.results, c, tables)
	if err != nil {
		return nil, verify.State{}, faultAt(r.entries.Size(), "after the upgrade: %v", err)
	}
	hashed, err := manifest.State()
	return c, hashed, err
}
