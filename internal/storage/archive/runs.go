package archive

import "context"

// A run of old references is one object, under the name of its file. That name has its root, against which its reader checks it.
func (a *Archive) runName(file string) string { return a.origin.String() + "/runs/" + file }

// Run reads a run's file, or its first bytes up to a limit.
func (a *Archive) Run(ctx context.Context, file string, limit int64) ([]byte, error) {
	return a.objects.Get(ctx, a.runName(file), 0, limit)
}

// SaveRun stores a run's file, in place of any other bytes under its name. The caller has checked it.
func (a *Archive) SaveRun(ctx context.Context, file string, data []byte) error {
	return a.ensure(ctx, a.runName(file), data, nil)
}
