package retention

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"tally/internal/recovery/mark"
	"tally/internal/storage/archive"
)

// Volume says whether the archive would go with a node's disk. It is then no other copy, of the node's entries or of any that were pruned.
type Volume struct {
	// Archived says that the node knows of an archive, and Folder where that is, unless it is on a server.
	// If it lies elsewhere, and an earlier place on this disk still has objects, Folder is that place.
	Archived bool
	Folder   string
	// Unseen says that the folder is not the archive on this host, and need not be. Only the data folder is then known to be without it.
	Unseen bool
	// Unmoved says that neither the node nor its archive tells of another place.
	Unmoved bool
	mark.Nearness
	// RunsEnd is above the number of each run of old references that it holds or needs.
	RunsEnd uint64
}

// locating lets a network folder whose server is gone keep only one thread, since no context ends a system call.
var locating singleflight.Group

// Volume describes the disk of the data folder.
func (h Holder) Volume(ctx context.Context) (Volume, error) {
	v, err := h.findArchive(ctx)
	if err == nil && h.Places != nil {
		err = h.findFormer(ctx, &v)
	}
	if err == nil && v.Unmoved && !v.Unseen {
		v.Unmoved = !h.mayHaveMoved(ctx)
	}
	if err == nil {
		v.RunsEnd, err = h.runsEnd()
	}
	return v, err
}

func (h Holder) findArchive(ctx context.Context) (Volume, error) {
	if h.Archive == nil || h.Archive.Folder() == "" {
		return Volume{Archived: h.Archive != nil || h.NoArchive != nil}, nil
	}
	folder := h.Archive.Folder()
	v := Volume{Archived: true, Folder: filepath.Dir(folder)}
	// A bare mount point says nothing of where the archive is: this very disk may export it to the others.
	if err := h.Archive.Identify(ctx); err != nil && h.NeedsArchive {
		return v, fmt.Errorf("it does not find the archive at %s, so mount it there: %w", v.Folder, err)
	} else if err != nil {
		v.Unseen = true
	}
	var err error
	if v.Nearness, err = h.locate(ctx, folder); v.Unseen && errors.Is(err, fs.ErrNotExist) {
		return v, nil
	}
	return v, err
}

// findFormer counts an earlier place of the archive as the archive, until a move has emptied it. Nodes save there until they are restarted.
func (h Holder) findFormer(ctx context.Context, v *Volume) error {
	o := h.Log.Options()
	places, err := h.Places(o.FS, o.Dir)
	if err != nil {
		return err
	}
	places = slices.DeleteFunc(places, func(place string) bool { return place == "" || filepath.Clean(place) == v.Folder })
	v.Unmoved = len(places) == 0 || len(places) == 1 && v.Folder == "" && strings.Contains(places[0], "://") // That one is the server in use.
	for _, place := range places {
		if v.Nearness != (mark.Nearness{}) || strings.Contains(place, "://") {
			continue
		}
		old, err := archive.Open(place, o.Genesis)
		if err != nil {
			return err
		}
		near, err := h.locate(ctx, old.Folder())
		if errors.Is(err, fs.ErrNotExist) || err == nil && near == (mark.Nearness{}) {
			continue
		} else if err != nil {
			return err
		}
		if empty, err := old.Empty(ctx); err != nil || !empty {
			v.Folder, v.Nearness = place, near
			return err
		}
	}
	return nil
}

// serverPatience leaves time for the rest of an answer while the archive's server gives none.
const serverPatience = 3 * time.Second

// mayHaveMoved asks a pruned node's archive, since the node's own notes miss a move from before a wipe, or under an earlier release.
func (h Holder) mayHaveMoved(ctx context.Context) bool {
	if h.Archive == nil || h.Log.First() == 0 {
		return false
	} else if h.Archive.Folder() == "" {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, serverPatience)
		defer cancel()
	}
	moved, err := h.Archive.MovedInto(ctx)
	return moved || err != nil && h.NeedsArchive
}

func (h Holder) locate(ctx context.Context, folder string) (mark.Nearness, error) {
	data := h.Log.Options().Dir
	select {
	case found := <-locating.DoChan(folder+"\x00"+data, func() (any, error) { return mark.Locate(folder, data) }):
		return found.Val.(mark.Nearness), found.Err
	case <-ctx.Done():
		return mark.Nearness{}, fmt.Errorf("%s does not answer", filepath.Dir(folder))
	}
}
