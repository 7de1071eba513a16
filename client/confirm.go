package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/verify"
)

// confirmationPatience is how long a voter has to confirm its result before the other nodes are asked. Voters need one trip between them.
const confirmationPatience = maxPause

// unconfirmed is a call that has its receipt, and waits for a second voter to agree on the result. It counts as pending, which bounds their number.
type unconfirmed struct {
	call    *call
	receipt Receipt
	from    string // the identity of the voter that gave the receipt, if known

	// Guarded by confirmations.mu.
	overdue *time.Timer
	stop    func() bool // ends the watch on the call's context, or the asking
}

// confirmations are a client's calls that wait so, by their entries' indexes.
type confirmations struct {
	wanted atomic.Bool // some command has asked for one

	mu      sync.Mutex
	waiting map[uint64][]*unconfirmed
}

// deliver ends a call, unless it is still to be confirmed. promised says that the voter will send the confirmation.
func (c *Client) deliver(k *call, receipt Receipt, err error, from string, promised bool) {
	if err == nil && k.early != nil {
		k.early(receipt)
	}
	switch {
	case err != nil || !k.message.GetConfirm():
		k.done(receipt, err)
	case k.message.GetOpaque(): // No state machine has seen it.
		receipt.Result, receipt.Confirmed = nil, true
		k.done(receipt, nil)
	default:
		c.awaitConfirmation(&unconfirmed{call: k, receipt: receipt, from: from}, promised)
	}
}

func (c *Client) awaitConfirmation(u *unconfirmed, promised bool) {
	c.addPending(1)
	all := &c.confirmations
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting == nil {
		all.waiting = map[uint64][]*unconfirmed{}
	}
	all.waiting[u.receipt.Index] = append(all.waiting[u.receipt.Index], u)
	patience := confirmationPatience
	if !promised {
		patience = 0
	}
	u.overdue = time.AfterFunc(patience, func() { c.askOthers(u) })
	u.stop = context.AfterFunc(u.call.ctx, func() {
		if all.remove(u) {
			c.conclude(u, nil, ended(u.call.ctx))
		}
	})
}

func (c *Client) addPending(calls int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.router.pending += calls
}

// remove reports whether the caller is the one to conclude the call.
func (all *confirmations) remove(u *unconfirmed) bool {
	all.mu.Lock()
	defer all.mu.Unlock()
	index := u.receipt.Index
	i := slices.Index(all.waiting[index], u)
	if i < 0 {
		return false
	}
	if all.waiting[index] = slices.Delete(all.waiting[index], i, i+1); len(all.waiting[index]) == 0 {
		delete(all.waiting, index)
	}
	u.overdue.Stop()
	u.stop()
	return true
}

func (all *confirmations) at(index uint64, room []*unconfirmed) []*unconfirmed {
	all.mu.Lock()
	defer all.mu.Unlock()
	return append(room, all.waiting[index]...)
}

// conclude ends a call with the agreed result. Without one the receipt has none, since it might be acted on.
func (c *Client) conclude(u *unconfirmed, result []byte, why error) {
	c.addPending(-1)
	r := u.receipt
	r.Result, r.Confirmed = result, why == nil
	if why != nil {
		why = unknownf("entry %d is saved, but no second voter has confirmed its result: %w", r.Index, why)
	}
	u.call.done(r, why)
}

// abandonConfirmations is for Close, once no more receipts can come.
func (c *Client) abandonConfirmations() {
	all := &c.confirmations
	var left []*unconfirmed
	all.mu.Lock()
	for _, calls := range all.waiting {
		left = append(left, calls...)
	}
	all.mu.Unlock()
	for _, u := range left {
		if all.remove(u) {
			c.conclude(u, nil, ErrClosed)
		}
	}
}

// takeConfirmations concludes the calls whose results a response proves. Any other is left to askOthers,
// since a voter whose state has gone wrong still orders commands soundly.
func (c *Client) takeConfirmations(response *tallyv1.SubmitStreamResponse) {
	if len(response.GetConfirmations()) == 0 {
		return
	}
	state, err := c.trust.attested(response.GetAttestation())
	if err != nil {
		return
	}
	for _, m := range response.GetConfirmations() {
		var few [1]*unconfirmed
		for _, u := range c.confirmations.at(m.GetIndex(), few[:0]) {
			if confirms(m, state, u.receipt.Result) && c.confirmations.remove(u) {
				c.conclude(u, u.receipt.Result, nil)
			}
		}
	}
}

func confirms(m *tallyv1.Confirmation, state verify.ProvedState, result []byte) bool {
	stamp := verify.Stamp{Time: m.GetTimeMs(), Lines: m.GetLines()}
	copy(stamp.Salt[:], m.GetSalt())
	copy(stamp.LinesRoot[:], m.GetLinesRoot())
	path, err := splitHashes(m.GetPath())
	return err == nil && state.CheckOutcome(m.GetIndex(), verify.OutcomeProof{Result: result, Stamp: &stamp, Path: path}) == nil
}

// askOthers gets the result elsewhere, for as long as the call waits.
func (c *Client) askOthers(u *unconfirmed) {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	all := &c.confirmations
	all.mu.Lock()
	waits, unwatch := slices.Contains(all.waiting[u.receipt.Index], u), u.stop
	u.stop = func() bool {
		cancel()
		return unwatch()
	}
	all.mu.Unlock()
	if !waits {
		return
	}
	select {
	case c.lookups <- struct{}{}:
		defer func() { <-c.lookups }()
	case <-ctx.Done():
		return
	}
	// While the second voter's applying lags, every result is overdue, and quick rounds would take the first voter's processors.
	for pause := firstGuess; ; pause = min(2*pause, pingInterval) {
		result, err := c.agreedResult(ctx, u)
		if err == nil || errors.Is(err, ErrConflict) || errors.Is(err, ErrPruned) || errors.Is(err, ErrDenied) {
			if all.remove(u) {
				c.conclude(u, result, err)
			}
			return
		}
		if !wait.Sleep(ctx, pause) {
			return
		}
	}
}

// agreedResult takes the receipt's result if another voter gives the same, which is quick under any rules.
// Failing that it takes a proved one, which differs if the first voter's state was wrong.
func (c *Client) agreedResult(ctx context.Context, u *unconfirmed) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, deadAfter) // Each round starts afresh, since the voters may have changed.
	defer cancel()
	index := u.receipt.Index
	others := slices.DeleteFunc(c.voters(), func(t target) bool { return u.from == "" || t.identity == u.from })
	return wait.Hedge(ctx, len(others)+1, firstGuess, func(err error) bool { return err == nil }, func(ctx context.Context, i int) ([]byte, error) {
		if i == len(others) {
			found, err := c.ProveResult(ctx, index)
			return found.Result, err
		}
		response, err := c.node(others[i]).log.GetEntry(ctx, &tallyv1.GetEntryRequest{Freshness: u.receipt.Fresh().message(), Index: index})
		if e := response.GetEntry(); err == nil && (e == nil || e.GetIndex() != index || !bytes.Equal(e.GetResult(), u.receipt.Result)) {
			err = fmt.Errorf("the voter at %s gives another result", others[i].address)
		}
		return u.receipt.Result, err
	})
}
