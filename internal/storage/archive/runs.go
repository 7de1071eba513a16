package archive

import (
	"context"

	"tally/internal/storage/archive/bucket"
)

// A run of old references is one object, under the name of its file. That name has its root, against which its reader checks it.
func (a *Archive) runsFolder() string { return a.origin.String() + "/runs" }

// Runs lists the files of runs, in ascending order. A server's listing may lag.
func (a *Archive) Runs(ctx context.Context) ([]string, error) {
	return a.objects.List(ctx, a.runsFolder())
}

// Run reads a run's file, or its first bytes up to a limit.
func (a *Archive) Run(ctx context.Context, file string, limit int64) ([]byte, error) {
	return a.objects.Get(ctx, a.runsFolder()+"/"+file, 0, limit)
}

// SaveRun stores a run's file, in place of any other bytes that the medium has under its name. The caller has checked it.
func (a *Archive) SaveRun(ctx context.Context, file string, data []byte) error {
	return a.ensure(bucket.FromMedium(ctx), a.runsFolder()+"/"+file, data, nil)
}
