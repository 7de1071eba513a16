package replica_test

import (
	"log/slog"
	"testing"

	"tally/internal/base/alarm"
	"tally/internal/recovery/mark/marktest"
	"tally/internal/replica"
	"tally/internal/storage/disk"
	"tally/internal/storage/store"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/cells"
	"tally/internal/testing/kit/logtest"
	"tally/machine"
)

func TestBlocksOfAnySizeGiveTheOutcomesOfOneEntryAtATime(t *testing.T) {
	t.Parallel()
	books := cells.NewBooks("sizes")
	for _, size := range []int{1, 254, 256, 351, 1, 10_000, 191, 700} {
		writes := make([]cells.Write, size)
		for i := range writes {
			writes[i] = cells.Write{Slot: machine.Slot(i % 100), Value: uint64(size + i)}
		}
		books.Write(writes...)
	}
	cfg := replica.Config{
		Genesis: books.Genesis, FS: disk.OS{}, Dir: t.TempDir(), Machine: func(string) machine.Machine { return cells.New() },
		MarkDir: marktest.Dir(t), Logger: slog.New(slog.DiscardHandler),
	}
	cfg.Alarms, cfg.Store = alarm.NewBoard(cfg.Logger), logtest.Must(store.Open(store.Options{Dir: cfg.Dir, Genesis: books.Genesis}))
	defer func() { testkit.Must(t, cfg.Store.Close()) }()
	r := logtest.Must(replica.Open(t.Context(), cfg))
	defer func() { testkit.Must(t, r.Close()) }()
	for _, b := range books.Blocks {
		logtest.Must(r.Accept(b, nil))
		if size := b.Certificate.Size; logtest.Must(cfg.Store.Root(store.ResultTree, 0, size)) != books.Results.Frontier(size).Root() {
			t.Fatalf("the results differ after a block of %d entries", b.Len())
		}
	}
}
