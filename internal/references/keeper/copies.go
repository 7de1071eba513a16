package keeper

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"tally/internal/base/wait"
	"tally/internal/references"
	"tally/internal/references/runs"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
)

// source is where files can be had from. Nothing that it gives is trusted.
type source struct {
	name string
	get  func(context.Context, runs.ID) ([]byte, error)
}

// sources are the other voters, the archive, and a few nodes that may have been voters or be restored from one's backup.
// The last is this voter's own file, in case it was only unreadable for a time.
func (k *Keeper) sources() (sources []source) {
	const others = 8
	node := func(address string) source {
		return source{address, func(ctx context.Context, id runs.ID) ([]byte, error) {
			conn, err := k.cfg.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			defer conn.Close()
			return call(ctx, conn, silence, askFile, []byte(id.String()))
		}}
	}
	var voters []string
	for _, seat := range k.voters() {
		sources, voters = append(sources, node(seat.Address)), append(voters, seat.Address)
	}
	if a := k.cfg.Archive(); a != nil {
		sources = append(sources, source{"the archive", func(ctx context.Context, id runs.ID) ([]byte, error) { return a.Run(ctx, id.String(), runs.MaxSize) }})
	}
	rest := slices.DeleteFunc(slices.Clone(k.cfg.Sources()), func(address string) bool { return slices.Contains(voters, address) })
	for _, address := range rest[:min(len(rest), others)] {
		sources = append(sources, node(address))
	}
	return append(sources, source{"its own damaged file", func(_ context.Context, id runs.ID) ([]byte, error) { return k.folder.ReadAside(id) }})
}

// fetchMissing gets the stored runs that have no file, but for those that this voter is about to write itself.
func (k *Keeper) fetchMissing(ctx context.Context, c *references.Catalog) {
	var missing []runs.ID
	for _, run := range c.Runs {
		if run.Stored() && run.Until-references.GraceMS/2 < k.cfg.View().Time && !k.folder.Has(runs.IDOf(run)) {
			missing = append(missing, runs.IDOf(run))
		}
	}
	if len(missing) == 0 {
		return
	}
	// A round ends at the first run that nobody has. Starting anywhere keeps that one from holding up the others for good.
	sources, start := k.sources(), rand.IntN(len(missing))
	for _, id := range slices.Concat(missing[start:], missing[:start]) {
		if err := k.fetch(ctx, sources, id); err != nil {
			k.unfetched.note(err)
			wait.Sleep(ctx, time.Second)
			return
		}
	}
	k.cfg.Logger.Info("fetched runs of references", "count", len(missing))
}

// fetch moves the source that had the run to the front, so that one which is down costs its timeout only once.
func (k *Keeper) fetch(ctx context.Context, sources []source, id runs.ID) (failures error) {
	for i, s := range sources {
		data, err := s.get(ctx, id)
		if err == nil {
			err = k.folder.Save(id, data)
		}
		if err == nil {
			sources[0], sources[i] = s, sources[0]
			return nil
		}
		if disk.IsFull(err) {
			return err
		}
		failures = errors.Join(failures, fmt.Errorf("run %d from %s: %w", id.Number, s.name, err))
	}
	return failures
}

// archiver saves the stored runs to the archive.
type archiver struct {
	*Keeper
	archive *archive.Archive
	seen    map[runs.ID]time.Time // when each was last found there
	listed  time.Time
}

// forgetVanished has the runs saved again that the archive no longer lists. A listing takes a request for every thousand, for which a server bills.
func (r *archiver) forgetVanished(ctx context.Context) {
	pause := 5 * time.Second * time.Duration(1+len(r.seen)/1000)
	if r.archive.Folder() == "" {
		pause = min(60*pause, 8*time.Hour)
	}
	if len(r.seen) == 0 || time.Since(r.listed) < pause {
		return
	}
	r.listed = time.Now()
	files, err := r.archive.Runs(ctx)
	if err != nil {
		return // Retention raises the alarm for an archive that does not answer.
	}
	maps.DeleteFunc(r.seen, func(id runs.ID, _ time.Time) bool {
		_, there := slices.BinarySearch(files, id.String())
		return !there
	})
}

func (r *archiver) save(ctx context.Context, c *references.Catalog) {
	const stepMS, compareAgain = 5000, 7 * 24 * time.Hour
	a, view := r.cfg.Archive(), r.cfg.View()
	if a != r.archive {
		r.archive = a
		clear(r.seen)
	}
	seat, seated := view.Trust.History().Membership().SeatOf(r.cfg.Name)
	if a == nil || !seated {
		return
	}
	maps.DeleteFunc(r.seen, func(id runs.ID, _ time.Time) bool { return id.Number < c.First })
	r.forgetVanished(ctx)
	for _, run := range c.Runs {
		id := runs.IDOf(run)
		seen, before := r.seen[id]
		// Each seat waits longer than the one before, so that normally only one sends the file.
		if !r.folder.Has(id) || time.Since(seen) < compareAgain || view.Time < run.Until-references.GraceMS+int64(seat)*stepMS {
			continue
		}
		if err := r.saveOne(ctx, id, before); errors.Is(err, archive.ErrUnlabelled) {
			return // Retention labels the place, or raises its own alarm.
		} else if err != nil {
			r.unarchived.note(fmt.Errorf("run %d is not in the archive: %w", id.Number, err))
			return
		}
		if r.seen[id] = time.Now(); !before { // A voter that restarts more often than it compares still gets to every run.
			r.seen[id] = time.Now().Add(-rand.N(compareAgain))
		}
	}
}

func (r *archiver) saveOne(ctx context.Context, id runs.ID, compare bool) error {
	if err := r.archive.Identify(ctx); err != nil {
		return err
	}
	if _, err := r.archive.Run(ctx, id.String(), 1); !compare && !errors.Is(err, archive.ErrMissing) {
		return err
	}
	data, err := r.folder.Read(ctx, id, copyRate)
	if err != nil {
		return err
	}
	return r.archive.SaveRun(ctx, id.String(), data)
}
