package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"tally/internal/testing/check/record"
	"tally/internal/testing/check/spec"
)

// startReaders polls with reads that never wait, so as to catch a node just after its start, and apart from that with reads that do.
func (t *Traffic) startReaders(ctx context.Context, node func() record.Target) {
	poll := func(every time.Duration, freshness func() record.Freshness) {
		t.running.Go(func() {
			for pause(ctx, every) {
				client, method, request := t.drawRead()
				request.Freshness = freshness()
				t.call(ctx, client, node(), method, request)
			}
		})
	}
	poll(15*time.Millisecond, func() record.Freshness { return record.Freshness{} })
	poll(50*time.Millisecond, func() record.Freshness {
		return anyOf(record.Freshness{Barrier: true}, record.Freshness{MinIndex: t.saved.Load()}, record.Freshness{MaxStalenessMs: 400})
	})
	t.running.Go(func() {
		for pause(ctx, 200*time.Millisecond) {
			t.readBalances(ctx, node())
		}
	})
	t.running.Go(func() {
		for pause(ctx, 500*time.Millisecond) {
			t.callBy(ctx, anyOf(t.Admin, t.Alice).Client, node(), record.ListAccounts, record.Request{Limit: 60, Freshness: record.Freshness{Barrier: oneIn(2)}})
		}
	})
	for _, fresh := range []bool{false, true} {
		t.running.Go(func() {
			for pause(ctx, 50*time.Millisecond) {
				client, method, request := t.drawNewerRead(fresh)
				t.callBy(ctx, client.Client, node(), method, request)
			}
		})
	}
}

// readBalances asks for several at once on one connection, where a node answers some in line and lets others wait.
func (t *Traffic) readBalances(ctx context.Context, node record.Target) {
	var reads sync.WaitGroup
	for range 6 {
		request := record.Request{Account: anyAccount(), Freshness: record.Freshness{Barrier: rand.IntN(6) == 0}}
		reads.Go(func() { t.callBy(ctx, t.Admin.framed, node, record.GetBalance, request) })
	}
	reads.Wait()
}

func (t *Traffic) drawRead() (*User, string, record.Request) {
	saved := t.saved.Load()
	index := anyOf(rand.Uint64N(saved+1), saved-min(saved, rand.Uint64N(30)))
	switch rand.IntN(10) {
	case 0, 1:
		return t.Admin, record.GetEntry, record.Request{Index: index, Attachment: rand.IntN(2) == 0}
	case 2:
		t.mu.Lock()
		defer t.mu.Unlock()
		return t.Admin, record.Lookup, record.Request{ID: anyOf(t.ids...)}
	case 3:
		return t.Admin, record.ProveConsistency, record.Request{OldSize: 1 + index/2}
	case 4:
		return t.Admin, record.ProveResult, record.Request{Index: index}
	case 5:
		return t.Admin, record.GetHistory, record.Request{Account: anyAccount(), Limit: 3}
	case 6:
		return t.Alice, record.GetBalance, record.Request{Account: anyAccount()}
	case 7:
		return t.Bob, record.GetEntry, record.Request{Index: index}
	}
	return t.Admin, record.GetBalance, record.Request{Account: anyAccount()}
}

// drawNewerRead makes a read that the last release lacks.
func (t *Traffic) drawNewerRead(fresh bool) (*User, string, record.Request) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := record.Request{Freshness: record.Freshness{Barrier: fresh}}
	switch hold, booked := t.holds.any(), t.anyBooked(); rand.IntN(7) {
	case 0:
		if fresh {
			return t.Admin, record.Barrier, record.Request{Challenge: fmt.Appendf(nil, "%016x", rand.Uint64())}
		}
	case 1:
		if hold.user != nil {
			if r.Hold = hold.index; hold.Under != nil && !oneIn(4) {
				r.Hold, r.HoldReference, r.Placer = 0, hold.Under.Text, hold.user.Name
				return hold.user, record.GetHold, r
			}
			return t.Admin, record.GetHold, r
		}
	case 2:
		r.Account, r.Name = anyAccount(), anyOf("alice", "bob")
		return t.Admin, record.GetMandate, r
	case 3, 4:
		if booked.user != nil {
			r.Submitter = anyOf(booked.user, booked.user, t.Alice).Name
			if r.Reference.Text = booked.Under.Text; booked.Under.Date != spec.NoDate {
				r.Reference.Date = time.UnixMilli(booked.Under.Date).UTC().Format(time.RFC3339Nano)
			}
			return t.Admin, record.FindReference, r
		}
	case 5:
		r.Account, r.Limit, r.ProveResults = anyOf(anyAccount(), laterAccount()), 4, oneIn(2)
		return anyOf(t.Admin, t.Alice), record.GetHistory, r
	}
	r.Account, r.Prove, r.Wait = anyOf(anyAccount(), laterAccount()), true, fresh && oneIn(3)
	return anyOf(t.Admin, t.Admin, t.Bob), record.GetBalance, r
}

// follow tails a learner, and resumes wherever the stream broke.
func (t *Traffic) follow(ctx context.Context, node record.Target) {
	request := record.Request{Attachments: !node.Thin}
	for pause(ctx, 50*time.Millisecond) {
		request.Unproved, request.Postings = oneIn(2), oneIn(2)
		request.From, _ = t.Admin.Tail(ctx, node, request, t.Record.Add)
	}
}
