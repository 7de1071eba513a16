package audit_test

import (
	"errors"
	"path/filepath"
	"testing"

	"tally/internal/ops/audit"
	"tally/internal/storage/archive"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
	"tally/verify"
)

func TestEntriesThatWereSetAsideAreCheckedWithNoSnapshot(t *testing.T) {
	t.Parallel()
	log, dir := logtest.New("set aside"), t.TempDir()
	s := logtest.Must(store.Open(store.Options{Dir: dir, Genesis: log.Genesis}))
	_, block, err := verify.NewTrust(log.History()).Extend(log.Fill(3 * archive.PackSize))
	testkit.Must(t, errors.Join(err, s.Append(block, nil, nil)))
	end := logtest.Must(s.Prunable(2 * archive.PackSize))
	testkit.Must(t, errors.Join(s.Prune(archive.PackSize), s.ExtractBefore(end), s.Close()))
	report, err := audit.Folder(t.Context(), filepath.Join(dir, store.SetAsideDir, "1"), audit.Options{Genesis: log.Genesis, Machine: ledger.Factory})
	if err != nil || report.Verdict != audit.Incomplete || report.First != archive.PackSize {
		t.Fatalf("%+v, %v: %v", report, report.Fault, err)
	}
}
