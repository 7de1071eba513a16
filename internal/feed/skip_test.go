package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"

	"tally/internal/feed/feedtest"
)

func TestFarBehindNodeTriesASnapshotOnlyOnce(t *testing.T) {
	c := newLoneCluster(t)
	size := c.fill(farBehind + 1)
	c.withVoters()
	var tries atomic.Int64
	n := c.start(Config{Name: "late", Log: feedtest.NewLog(c.log.Genesis), SkipBeyond: farBehind, MaySkip: func() bool { return true }, Snapshot: func(context.Context, []string) error {
		tries.Add(1)
		return errors.New("nobody has one")
	}})
	for range 2 {
		n.Skip(t.Context(), []Holder{{Address: c.voters[0].cfg.Address, Size: size}})
	}
	if tries.Load() != 1 || len(n.cfg.Alarms.List()) > 0 {
		t.Fatalf("it tried %d times, and has the alarms %v", tries.Load(), n.cfg.Alarms.List())
	}
}
