package retention

import (
	"errors"

	"tally/internal/storage/archive"
)

func (k *Keeper) identify(use Use) (identified bool, err error) {
	err = use.Archive.Adopt(k.ctx)
	if !errors.Is(err, archive.ErrUnlabelled) || use.Known {
		return err == nil, err
	}
	if use.KnownNow != nil {
		known, behind := use.KnownNow(k.ctx)
		if behind != nil && !k.log.Full() { // A full disk stops the log until the place is labelled, so the operator must do that.
			return false, nil //nolint:nilerr // That is no fault of the archive, and has its own alarms.
		}
		if known || behind != nil {
			return false, err
		}
	}
	err = k.label(use.Archive)
	return err == nil, err
}

// label labels a place that the cluster has not logged, if it is new or holds this log.
func (k *Keeper) label(a *archive.Archive) error {
	base := k.log.Base()
	if base.Size() == 0 && k.archived.Load() == 0 {
		return a.Claim(k.ctx, k.host)
	}
	// The second release wrote no label. Its archive is known by holding what this node has dropped.
	if base.Size() == 0 {
		return archive.ErrUnlabelled
	}
	if _, missing := a.Records(k.ctx, base, base.Size()-1, 1); missing != nil {
		return errors.Join(archive.ErrUnlabelled, missing)
	}
	return a.Label(k.ctx)
}
