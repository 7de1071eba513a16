package archive

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/storage/archive/bucket"
)

// ErrUnlabelled means that nothing shows a place to be the archive. It may be a mount point with nothing mounted.
var ErrUnlabelled = errors.New("it has no label of this cluster")

const maxFinderName = 256

func (a *Archive) labelName() string { return a.origin.String() + "/label" }

// Identify checks that the place is this log's archive.
func (a *Archive) Identify(ctx context.Context) error {
	_, err := a.objects.Get(ctx, a.labelName(), 0, 1)
	if errors.Is(err, ErrMissing) {
		return ErrUnlabelled
	}
	return err
}

// Label declares the place to be this log's archive.
func (a *Archive) Label(ctx context.Context) error {
	return a.ensure(ctx, a.labelName(), fmt.Appendf(nil, "tally archive\n%d\n%v\n", formatVersion, a.origin), nil)
}

// Claim labels a new place for a host, or gives ErrUnlabelled while only that host has found it. A mount point
// with nothing mounted looks like a new folder, but no node on another host can see it.
func (a *Archive) Claim(ctx context.Context, host string) error {
	if a.objects.Remote() {
		return a.Label(ctx)
	}
	name := a.origin.String() + "/found-by"
	if err := a.objects.Create(ctx, name, []byte(host)); err != nil && !errors.Is(err, bucket.ErrExists) {
		return err
	}
	finder, err := a.objects.Get(ctx, name, 0, maxFinderName)
	if err != nil {
		return err
	}
	if string(finder) == host {
		return fmt.Errorf("%w, and no other host has found it", ErrUnlabelled)
	}
	return a.Label(ctx)
}
