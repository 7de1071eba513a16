package consensus

import (
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestIDsThatWereReadEarlyServeOneCoreOfTheSameLog(t *testing.T) {
	t.Parallel()
	log, id := logtest.New("known"), verify.NewID(logtest.Start, [10]byte{1})
	const early, late = 1, 2
	at := func(index uint64) IDSource {
		return func(_ int64, each func(verify.ID, uint64)) error {
			each(id, index)
			return nil
		}
	}
	tail := verify.Tail{Size: 3}
	cfg := Config{Trust: verify.NewTrust(log.History()), IDs: at(late), Known: must(ReadIDs(log.Genesis, tail, at(early)))}
	for i, start := range []struct {
		tail verify.Tail
		want uint64
	}{{verify.Tail{Size: 4}, late}, {verify.Tail{Size: 3, Root: verify.Hash{1}}, late}, {verify.Tail{Size: 3, Forgotten: 1}, late}, {tail, early}, {tail, late}} {
		if got, _ := must(cfg.windowAt(start.tail)).find(id); got != start.want {
			t.Errorf("start %d has the id at index %d, and not %d", i, got, start.want)
		}
	}
}
