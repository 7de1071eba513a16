package feed

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
)

func TestFarBehindNodeTriesASnapshotOnceAndThenCopies(t *testing.T) {
	c := newLoneCluster(t)
	size := c.fill(farBehind + 1)
	c.withVoters()
	var tries atomic.Int64
	n := c.start(Config{Name: "late", Log: newMemLog(c.log.Genesis), SkipBeyond: farBehind, Snapshot: func(context.Context, []string) error {
		tries.Add(1)
		return errors.New("nobody has one")
	}})
	c.awaitSize(size, n)
	if tries.Load() != 1 || len(n.cfg.Alarms.List()) > 0 {
		t.Fatalf("it tried %d times, and has the alarms %v", tries.Load(), n.cfg.Alarms.List())
	}
}
