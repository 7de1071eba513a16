package traffic

import (
	"context"
	"errors"
	"time"

	"tally/internal/testing/check/record"
)

func (t *Traffic) callBranch(ctx context.Context, branch record.Target, method string, request record.Request) *record.Call {
	call := t.tellers[branch.Owner].Call(ctx, 4*patience, branch, method, request)
	t.Record.Update(func() { t.Record.BranchCalls = append(t.Record.BranchCalls, call) })
	return call
}

// readBranch polls a branch as startReaders does a node, and follows its owner's stream at one learner after another.
func (t *Traffic) readBranch(ctx context.Context, branch record.Target) {
	poll := func(every time.Duration, freshness func() record.Freshness) {
		t.running.Go(func() {
			for pause(ctx, every) {
				if request := (record.Request{Account: anyAccount(), Freshness: freshness()}); oneIn(2) {
					t.callBranch(ctx, branch, record.GetBalance, request)
				} else {
					request.Limit, request.Attachments = 6, oneIn(2)
					t.callBranch(ctx, branch, record.GetHistory, request)
				}
			}
		})
	}
	poll(25*time.Millisecond, func() record.Freshness { return record.Freshness{} })
	poll(100*time.Millisecond, func() record.Freshness {
		return anyOf(record.Freshness{Barrier: true}, record.Freshness{MinIndex: t.saved.Load()}, record.Freshness{MaxStalenessMs: 1200})
	})
	t.running.Go(func() {
		for pause(ctx, 200*time.Millisecond) {
			following, cancel := context.WithTimeout(ctx, 5*time.Second)
			if stream := t.users[branch.Owner].Follow(following, anyOf(t.Nodes.Learners()...)); len(stream.Parts) > 0 {
				t.Record.Update(func() { t.Record.Streams = append(t.Record.Streams, stream) })
			}
			cancel()
		}
	})
}

// finishBranches demands that each branch passes a barrier, and serves the whole history of an account.
func (t *Traffic) finishBranches(ctx context.Context) (err error) {
	for _, branch := range t.Nodes.Branches() {
		request := record.Request{Account: map[string]uint64{"alice": ofAlice, "bob": ofBob}[branch.Owner], Limit: 1000, Freshness: record.Freshness{Barrier: true}}
		err = errors.Join(err, Until(ctx, func() error {
			for {
				call := t.callBranch(ctx, branch, record.GetHistory, request)
				if call.Code != "" || call.Answer.Next == 0 {
					return call.Err()
				}
				request.Start, request.Freshness = call.Answer.Next, record.Freshness{}
			}
		}))
	}
	return err
}
