package retention

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"time"

	"tally/internal/references/runs"
	"tally/internal/storage/archive/bucket"
)

// A reading of runs begins no further file after runsStep. It takes runsRate bytes a second, which leaves the disk to the votes.
const (
	runsStep = time.Second
	runsRate = 192 << 20
)

func (h Holder) runsFolder() *runs.Folder {
	return runs.NewFolder(h.Log.Options().FS, filepath.Join(h.Log.Options().Dir, runs.Dir))
}

// neededRuns are those of which a voter must have files. It has forgotten the ones before, and makes the ones after from its log.
func (h Holder) neededRuns() (ids []runs.ID, _ error) {
	if h.Runs == nil {
		return nil, errors.New("only a running voter knows which runs of references it needs")
	}
	c, err := h.Runs()
	if c == nil {
		return nil, err
	}
	for _, run := range c.Runs {
		if run.Stored() {
			ids = append(ids, runs.IDOf(run))
		}
	}
	return ids, nil
}

func (h Holder) runsEnd() (end uint64, _ error) {
	held, err := h.runsFolder().List()
	needed, _ := h.neededRuns() // Its files are then all that the node can tell of.
	for _, id := range append(held, needed...) {
		end = max(end, id.Number+1)
	}
	return end, err
}

func (h Holder) readRuns(ctx context.Context, q Reading) (Read, error) {
	folder := h.runsFolder()
	list, read := h.neededRuns, func(ctx context.Context, id runs.ID) error {
		_, err := folder.Read(ctx, id, runsRate)
		return err
	}
	if q.Archived {
		list, read = folder.List, h.readArchivedRun
	}
	ids, err := list()
	r, began := Read{Next: q.To}, time.Now()
	for _, id := range ids {
		if id.Number < q.From || id.Number >= r.Next {
			continue
		}
		if read(ctx, id) != nil {
			r.UnreadRuns = append(r.UnreadRuns, id.Number)
		}
		if time.Since(began) > runsStep {
			r.Next = id.Number + 1
		}
	}
	return r, cmp.Or(err, ctx.Err())
}

func (h Holder) readArchivedRun(ctx context.Context, id runs.ID) error {
	if err := h.identifyArchive(ctx); err != nil {
		return err
	}
	data, err := h.Archive.Run(bucket.FromMedium(ctx), id.String(), runs.MaxSize)
	if err != nil {
		return err
	}
	return runs.Check(id, data)
}
