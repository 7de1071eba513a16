package archive

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"tally/internal/storage/archive/bucket"
	"tally/internal/storage/disk"
)

// ErrUnlabelled means that nothing shows a place to be the archive. It may be a mount point with nothing mounted.
var ErrUnlabelled = errors.New("it has no label of this cluster")

func (a *Archive) labelName() string { return a.origin.String() + "/label" }

// Identify checks that the place is this log's archive.
func (a *Archive) Identify(ctx context.Context) error {
	_, err := a.objects.Get(ctx, a.labelName(), 0, 1)
	if err != nil { // What comes back may be a copy.
		a.synced.Store(false)
	}
	if errors.Is(err, ErrMissing) {
		return ErrUnlabelled
	} else if err == nil {
		a.identified.Store(true)
	}
	return err
}

// Backs is Identify for whoever is about to delete from a folder what the archive holds. A copy in memory stands in for none on a disk.
func (a *Archive) Backs(ctx context.Context, fsys disk.FS, dir string) error {
	if err := a.Identify(ctx); err != nil || !disk.Lasts(fsys, dir) {
		return err
	}
	return bucket.CheckLasting(ctx, a.objects, a.origin.String())
}

// write calls the bucket's Put or Create. Once the label has been seen, nothing else is written without it.
func (a *Archive) write(ctx context.Context, store func(context.Context, string, []byte) error, name string, data []byte) error {
	if a.identified.Load() && name != a.labelName() {
		ctx = bucket.Beside(ctx, a.labelName())
	}
	err := store(ctx, name, data)
	if errors.Is(err, bucket.ErrMoved) {
		return ErrUnlabelled
	}
	return err
}

// Adopt is Identify for a node that relies on the archive. The first time, it makes all there durable: cp and mv sync nothing.
func (a *Archive) Adopt(ctx context.Context) error {
	if err := a.Identify(ctx); err != nil || a.synced.Load() {
		return err
	}
	err := bucket.Sync(ctx, a.objects)
	a.synced.Store(err == nil)
	return err
}

// Label declares the place to be this log's archive.
func (a *Archive) Label(ctx context.Context) error {
	return a.ensure(ctx, a.labelName(), fmt.Appendf(nil, "tally archive\n%d\n%v\n", formatVersion, a.origin), nil)
}

// claim is one process's mark in a place that has no label.
type claim struct {
	mu    sync.Mutex
	own   string
	older []string // the marks that were there before it
}

// Claim labels a new place for a host, or gives ErrUnlabelled while only that host has found it. A mount point
// with nothing mounted looks like a new folder, but no node on another host can see it. A host may be named anew at
// each boot, so only a mark that has come since this process left its own shows a second host.
func (a *Archive) Claim(ctx context.Context, host string) error {
	if a.objects.Remote() {
		return a.Label(ctx)
	}
	c, folder, prefix := &a.claim, a.origin.String()+"/finders", fmt.Sprintf("%.8x-", sha256.Sum256([]byte(host)))
	c.mu.Lock()
	defer c.mu.Unlock()
	marks, err := a.objects.List(ctx, folder)
	if err != nil {
		return err
	}
	isAnothers := func(mark string) bool { return !strings.HasPrefix(mark, prefix) && !slices.Contains(c.older, mark) }
	if !slices.Contains(marks, c.own) {
		c.own, c.older = prefix+rand.Text(), marks
		if err := a.objects.Put(ctx, folder+"/"+c.own, nil); err != nil {
			return err
		}
	} else if slices.ContainsFunc(marks, isAnothers) {
		return a.Label(ctx)
	}
	return fmt.Errorf("%w, and no other host has found it", ErrUnlabelled)
}
