package retention

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sync/singleflight"

	"tally/internal/recovery/mark"
)

// Volume says whether the archive would go with a node's disk. It is then no other copy, of the node's entries or of any that were pruned.
type Volume struct {
	// Archived says that the node knows of an archive, and Folder where that is, unless it is on a server.
	Archived bool
	Folder   string
	// Unseen says that the folder is not the archive on this host, and need not be. Only the data folder is then known to be without it.
	Unseen bool
	mark.Nearness
	// RunsEnd is above the number of each run of old references that it holds or needs.
	RunsEnd uint64
}

// locating lets a network folder whose server is gone keep only one thread, since no context ends a system call.
var locating singleflight.Group

// Volume describes the disk of the data folder.
func (h Holder) Volume(ctx context.Context) (Volume, error) {
	v, err := h.findArchive(ctx)
	if err == nil {
		v.RunsEnd, err = h.runsEnd()
	}
	return v, err
}

func (h Holder) findArchive(ctx context.Context) (Volume, error) {
	if h.Archive == nil || h.Archive.Folder() == "" {
		return Volume{Archived: h.Archive != nil || h.NoArchive != nil}, nil
	}
	folder, data := h.Archive.Folder(), h.Log.Options().Dir
	v := Volume{Archived: true, Folder: filepath.Dir(folder)}
	// A bare mount point says nothing of where the archive is: this very disk may export it to the others.
	if err := h.Archive.Identify(ctx); err != nil && h.NeedsArchive {
		return v, fmt.Errorf("it does not find the archive at %s, so mount it there: %w", v.Folder, err)
	} else if err != nil {
		v.Unseen = true
	}
	select {
	case found := <-locating.DoChan(folder+"\x00"+data, func() (any, error) { return mark.Locate(folder, data) }):
		if v.Unseen && errors.Is(found.Err, fs.ErrNotExist) {
			return v, nil
		}
		v.Nearness = found.Val.(mark.Nearness)
		return v, found.Err
	case <-ctx.Done():
		return v, fmt.Errorf("%s does not answer", v.Folder)
	}
}
