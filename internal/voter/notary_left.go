package voter

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"tally/internal/notary"
	"tally/internal/recovery/rollback"
	"tally/internal/storage/disk"
)

// leftFile holds a rollback.Left. No backup holds it.
const leftFile = "keys/left"

// readLeft returns the records that this disk has left, and that could still show a loss.
func (v *Voter) readLeft(inUse notary.Binding) (_ rollback.Left, whole bool, _ error) {
	raw, err := disk.ReadFile(v.cfg.FS, filepath.Join(v.cfg.Dir, leftFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, true, nil
	}
	left, whole := rollback.ParseLeft(raw)
	kept := v.keys.ring().Kept(v.cfg.Replica.Trust().History())
	return left.Open(kept, inUse), whole || len(kept) == 0 || len(kept.Unbound(kept[0].Binding)) == 0, err
}

// saveLeft comes before a key is bound to another record. A crash in between leaves a request that is not asked.
func (v *Voter) saveLeft(ctx context.Context, left rollback.Left) error {
	return v.whileFull(ctx, func() error { return disk.WriteFile(v.cfg.FS, filepath.Join(v.cfg.Dir, leftFile), left.Encode()) })
}

// askAboutLeft is a start's last call. If the notary changes its folder after that, the first sync finds out, and there is another start.
func (v *Voter) askAboutLeft(ctx context.Context) error {
	left, _, err := v.readLeft(v.Record())
	if err != nil {
		return err
	}
	for _, request := range left {
		answer, err := v.askAtStart(ctx, request)
		if err != nil {
			return err
		}
		if answer.Verdict == notary.Stale {
			if err := v.forfeit(ctx); err != nil {
				return err
			}
			return fmt.Errorf("%w: %w", ErrReload, errStale)
		}
	}
	return nil
}
