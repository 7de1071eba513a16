package run

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tally/internal/base/wait"
	"tally/internal/testing/lab/record"
)

// slowWitness has a learner that takes an hour to catch up.
type slowWitness struct{}

func (slowWitness) Finish(ctx context.Context) *record.Record {
	wait.Sleep(ctx, time.Hour)
	return &record.Record{Stride: 1, Learners: []record.Progress{{Learner: "slow", Size: 7}}}
}

func (slowWitness) ReadBack(ctx context.Context, _ func(record.Entry)) error { return ctx.Err() }

func TestAMachineHasItsRecordBeforeTheNodesStop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m, own := &machine{end: time.Now().Add(time.Minute)}, &Record{}
		m.judge(t.Context(), slowWitness{}, own)
		if late := time.Since(m.end); late >= 0 {
			t.Errorf("the record is %v late", late)
		}
		if len(own.Failures) > 0 {
			t.Errorf("the record has the failures %v", own.Failures)
		}
		if len(own.Part.Learners) != 1 || len(own.Part.Unjudged) != 1 || !strings.Contains(own.Part.Unjudged[0].Detail, "--linger") {
			t.Errorf("the record has the learners %v and has not judged %v", own.Part.Learners, own.Part.Unjudged)
		}
	})
}
