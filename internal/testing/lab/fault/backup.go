package fault

import (
	"context"
	"fmt"
	"path/filepath"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/scenario"
)

// backup is what one backup event took from one node. Its channel closes when the event is over.
type backup struct {
	name    string
	node    *cluster.Node
	dir     string
	over    chan struct{}
	success bool
}

func (b *backup) proper() string { return filepath.Join(b.dir, "backup") }
func (b *backup) raw() string    { return filepath.Join(b.dir, "raw") }

// planBackup gives a blow the backup that it makes or uses: the node's own newest of that name,
// or else another node's.
func (p *player) planBackup(b *blow) error {
	if b.Name == "" || !b.node.IsLocal() {
		return nil
	}
	if b.Do == scenario.Backup {
		dir := filepath.Join(p.Workspace.Dir, fmt.Sprintf("backup-%d", len(p.backups)))
		b.backup = &backup{name: b.Name, node: b.node, dir: dir, over: make(chan struct{})}
		p.backups = append(p.backups, b.backup)
		return nil
	}
	for _, taken := range p.backups {
		if taken.name == b.Name && (taken.node == b.node || b.backup == nil || b.backup.node != b.node) {
			b.backup = taken
		}
	}
	if b.backup == nil {
		return fmt.Errorf("no backup named %q was taken on the machine of %s", b.Name, b.node.Name)
	}
	b.waitFor = append(b.waitFor, b.backup.over)
	return nil
}

// rollbacks counts the events that roll back to a name.
func (p *player) rollbacks(name string) (count int) {
	for _, event := range p.timeline {
		if event.Do == scenario.Rollback && event.Name == name {
			count++
		}
	}
	return count
}

func (p *player) backUp(ctx context.Context, b *blow) {
	defer close(b.backup.over)
	// Another fault may take the data folder away meanwhile; an operator would try again.
	if p.rollbacks(b.Name) > 0 { // a raw copy that no event swaps in would only fill the disk
		if err := cluster.Poll(ctx, retryWait, func() error { return b.node.CopyData(ctx, b.backup.raw()) }); err != nil {
			p.check(b.play, err)
			return
		}
	}
	if err := p.insist(ctx, b.play, func() error { return b.node.Backup(ctx, b.backup.proper()) }); err != nil {
		p.fail("%s: %v", b.Event, err)
		return
	}
	b.backup.success = true
}

func (p *player) goBack(ctx context.Context, b *blow) error {
	if b.backup == nil || !b.backup.success {
		return nil // that has been reported
	}
	if b.Do == scenario.Rollback {
		return b.node.RollBack(ctx, b.backup.raw(), p.rollbacks(b.Name) > 1 || len(p.holders(b.targets)) > 1)
	}
	if err := b.node.Restore(ctx, b.backup.proper()); err != nil {
		p.fail("%s: %v", b.Event, err)
	}
	return nil
}
