package audit_test

import (
	"context"
	"os"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/storage/disk/disktest"
	testkit "tally/internal/testing/kit"
)

func TestAnAuditReadsTheMediumAndNotTheCache(t *testing.T) {
	b := newBank(20)
	b.transfers(pack+100, 500)
	for made, run := range map[string]func(context.Context, string, audit.Options) (audit.Report, error){b.folder(t, 0): audit.Folder, b.archive(t): audit.Archive} {
		dir, rot := disktest.Rotting(t)
		dir += "/copy"
		testkit.Must(t, os.CopyFS(dir, os.DirFS(made)))
		if r, err := run(t.Context(), dir, b.options()); err != nil || r.Fault != nil {
			t.Fatalf("a sound copy gives %v and %v", r.Fault, err)
		}
		rot(b.Entries[1000].Append(nil))
		if r, err := run(t.Context(), dir, b.options()); r.Fault == nil {
			t.Errorf("a rotten copy of %s passes: %v", made, err)
		}
	}
}
