package replica_test

import (
	"context"
	"errors"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"tally/internal/replica"
	"tally/internal/state"
	"tally/verify"
)

func TestAVoterLogsItsPacedTimeOnceTheCertifiedOneHasLeapt(t *testing.T) {
	w := newWorld(t)
	n := w.voters()[0]
	var paced atomic.Int64
	n.PaceBy(paced.Load)
	now := func() int64 {
		_, now, err := n.AwaitNow(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return now
	}
	w.openAccounts(1)
	w.step()
	if got := now(); got != n.View().Time {
		t.Errorf("under earlier rules the time is %d, and not the certified %d", got, n.View().Time)
	}
	w.amend(n.Facts().UpgradeTo(verify.SixthRules, n.MachineVersion()-1, n.View().Time, verify.Hash{1})...)
	w.until("the rules are in force", func() bool { return n.Facts().Rules() >= verify.SixthRules })
	logged := n.View().EntryTime
	w.log.Tail.Time += time.Hour.Milliseconds()
	w.transfer()
	w.step()

	ended, end := context.WithCancel(t.Context())
	end()
	if _, _, err := n.AwaitNow(ended); !errors.Is(err, replica.ErrNotReady) || n.Timely(time.Now()) {
		t.Errorf("with no paced time, it would date a command: %v", err)
	}
	if command, _ := n.NextStamp(replica.Stamp{}); command != nil {
		t.Error("with no paced time, it logs one for a barrier")
	}
	paced.Store(logged + 1000)
	if _, stamp := n.NextStamp(replica.Stamp{}); stamp.Time != paced.Load() || now() != paced.Load() {
		t.Errorf("it logs %d and judges by %d, and the paced time is %d", stamp.Time, now(), paced.Load())
	}
	if changes := n.Upgrade(); !reflect.DeepEqual(changes[len(changes)-1], state.TimeChange(paced.Load())) {
		t.Errorf("an upgrade would log %v, and the paced time is %d", changes, paced.Load())
	}
	if paced.Store(n.View().Time - replica.MaxLeap.Milliseconds()); now() != n.View().Time {
		t.Errorf("just behind the certified time %d, it judges by %d", n.View().Time, now())
	}
}
