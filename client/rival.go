package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// doubt takes the verdict on a certificate or a handover. One that the known memberships did not sign may be of a history
// that left this one in an earlier epoch, as after a false resume. So the voters are asked, in the background, for their handovers.
func (t *Trust) doubt(verdict error) {
	if verdict == nil || errors.Is(verdict, verify.ErrUnknownEpoch) || errors.Is(verdict, verify.ErrOldEpoch) {
		return
	}
	w := &t.witness
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.doubting && len(w.readers) > 0 && t.Conflict() == nil {
		w.doubting = true
		time.AfterFunc(crossCheckEvery-time.Since(w.doubtedAt), t.seekRival)
	}
}

// seekRival asks only seated voters, since two retired keys are enough to forge an earlier handover.
func (t *Trust) seekRival() {
	w := &t.witness
	w.mu.Lock()
	readers := slices.Clone(w.readers)
	w.mu.Unlock()
	if i := slices.IndexFunc(readers, func(r *Reader) bool { return !r.alone }); i >= 0 {
		r := readers[i]
		ctx, cancel := context.WithTimeout(r.life, crossCheckTime)
		defer cancel()
		var asking sync.WaitGroup
		for _, voter := range r.voters() {
			asking.Go(func() { t.compareHandovers(ctx, r.node(voter)) })
		}
		asking.Wait()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.doubting, w.doubtedAt = false, time.Now()
}

// compareHandovers keeps evidence if a node's history ends some epoch otherwise than the known one.
func (t *Trust) compareHandovers(ctx context.Context, n *node) {
	known := t.History().Handovers()
	theirs := handoversOf(ctx, n, t.History().Genesis())
	for i := range min(len(known), len(theirs)) {
		own, rival := known[i].Certificate, theirs[i].Certificate
		if own.Root == rival.Root {
			continue
		}
		if evidence, found := verify.Contradiction(own, rival); found {
			t.convictUnder(known[:i], evidence)
		} else if evidence, err := compare(ctx, n, own); err == nil {
			t.convictUnder(theirs, evidence)
		}
		return
	}
}

// handoversOf returns as many of a node's handovers as it gives and proves.
func handoversOf(ctx context.Context, n *node, genesis verify.Genesis) []verify.Handover {
	history, err := verify.NewHistory(genesis)
	if err != nil {
		return nil
	}
	for {
		response, _ := n.log.GetHandovers(ctx, &tallyv1.GetHandoversRequest{AfterEpoch: uint64(history.Membership().Epoch)})
		handovers, _ := parseHandovers(response.GetHandovers())
		next, err := history.Advance(handovers...)
		if err != nil || next.Membership().Epoch == history.Membership().Epoch {
			return history.Handovers()
		}
		history = next
	}
}
