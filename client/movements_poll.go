package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
)

// A node of the release before this one has no Follow, and serves until the cluster is upgraded. Its updates are made of single balances.

const (
	// rowsPoll is how often such a node is asked for a newer state hash. One comes about every second.
	rowsPoll = 250 * time.Millisecond
	// promptAfter is how long entries may wait for a state hash before one is asked for, since the voters' own prompt none.
	promptAfter = 5 * time.Second
)

// pollRows is follow for such a node.
func (m *movements) pollRows(ctx context.Context, n *node) error {
	for pace, least := m.newPace(), uint64(1); ; {
		u, err := m.fetchRows(ctx, n, least)
		if err != nil {
			return err
		}
		further, err := m.take(ctx, nil, u)
		if err != nil || m.stopped {
			return err
		}
		if err := pace.note(u.certificate, further, m.whole && idleAfter(u.state.Size(), u.certificate)); err != nil {
			return err
		}
		if least = 1; time.Since(pace.delivered) > promptAfter {
			least = u.certificate.Size
		}
		if !wait.Sleep(ctx, rowsPoll) {
			return ctx.Err()
		}
	}
}

// fetchRows gives an update with the row of every account, each at a state hash over at least so many entries. Its state is the newest of those.
func (m *movements) fetchRows(ctx context.Context, n *node, least uint64) (*update, error) {
	u := &update{accounts: make([]provedRow, len(m.numbers))}
	var newest sync.Mutex
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(backlogReads)
	for i, number := range m.numbers {
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, tailSilence)
			defer cancel()
			said, err := m.hashedAt(ctx, n, &tallyv1.GetBalanceRequest{Account: &number, ProvedIndex: least}, Freshness{})
			if errors.Is(err, context.DeadlineExceeded) {
				return fmt.Errorf("%w: it is silent", ErrUnavailable)
			} else if err != nil {
				return err
			}
			u.accounts[i] = provedRow{ProvedAccount: said.Proved, number: number}
			newest.Lock()
			defer newest.Unlock()
			if u.state == nil || said.hashed.Size() > u.state.Size() {
				u.state = said.hashed
			}
			if u.certificate == nil || follows(said.certificate.Tail, u.certificate.Tail) {
				u.certificate = said.certificate
			}
			return nil
		})
	}
	return u, reads.Wait()
}
