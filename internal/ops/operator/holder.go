package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/consensus/position"
	"tally/internal/retention"
	"tally/internal/storage/archive/bucket"
	"tally/verify"
)

// AwaitHolders has the voters, other than the node named, read some entries from their disks. It returns the lowest index
// from which two hold them, or retention.NoVoters. The error says why a voter does not count, so it may come with an index too.
// patience bounds each step. It takes the role of a node, a reader or an admin.
func (o *Operator) AwaitHolders(ctx context.Context, membership verify.Membership, without string, want retention.Wanted, patience time.Duration) (first uint64, _ error) {
	seats := seatsWithout(membership, without)
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	starts, failures := make([]uint64, len(seats)), make([]error, len(seats))
	var reached, whole atomic.Int32
	var asking sync.WaitGroup
	for i, seat := range seats {
		starts[i] = retention.NoVoters
		asking.Go(func() {
			var held heldLog
			failures[i] = within(ctx, patience, func(ctx context.Context) (err error) {
				if held, err = o.heldBy(ctx, seat, without, want); err != nil && reached.Load() >= retention.EnoughVoters {
					return finalError{err}
				}
				return err
			})
			if failures[i] != nil {
				return
			}
			reached.Add(1)
			if starts[i], failures[i] = held.soundFrom(ctx, want, patience); starts[i] <= want.From && whole.Add(1) == retention.EnoughVoters {
				enough()
			}
		})
	}
	asking.Wait()
	slices.Sort(starts)
	if first = starts[retention.EnoughVoters-1]; first <= want.From {
		return first, nil
	}
	return first, errors.Join(failures...)
}

func seatsWithout(membership verify.Membership, name string) []verify.Seat {
	return slices.DeleteFunc(slices.Clone(membership.Seats[:]), func(s verify.Seat) bool { return s.Identity == name })
}

// heldLog is what a voter says that it holds.
type heldLog struct {
	holder
	name        string
	first, size uint64
}

// heldBy makes sure that a seat's own voter answers, and that its log has reached the wanted one.
func (o *Operator) heldBy(ctx context.Context, seat verify.Seat, without string, want retention.Wanted) (none heldLog, _ error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	t, err := o.askVoter(ctx, seat.Address)
	name := t.name
	switch {
	case err != nil:
		return none, err
	case t.FirstIndex == nil || t.history == nil: // Only a voter says where its log starts.
		return none, fmt.Errorf("%s at %s does not say which entries it holds: it is no voter, or has lost or damaged part of its log", name, seat.Address)
	case name == without || !holdsSeat(t.history, seat, name):
		return none, fmt.Errorf("%s answers at %s in place of %s", name, seat.Address, seat.Identity)
	case want.Lasting && t.GetHoldings().GetInMemory():
		return none, finalError{fmt.Errorf("the data folder of %s %w", name, bucket.ErrInMemory)}
	case t.certificate.Size < want.Size:
		return none, fmt.Errorf("%s has %d of the %d entries", name, t.certificate.Size, want.Size)
	case position.Of(t.certificate.Tail).Before(want.Journal.Last):
		return none, fmt.Errorf("the log of %s ends at index %d, before the last votes in the journal of %s", name, t.certificate.Size, without)
	}
	if want.Root != nil && t.GetFirstIndex() < want.Size {
		proof, err := tallyv1connect.NewLogServiceClient(o.clientOf(name, seat.Address)).ProveConsistency(ctx, &tallyv1.ProveConsistencyRequest{OldSize: want.Size})
		if err != nil {
			return none, explain(seat.Address, err)
		} else if !bytes.Equal(proof.GetOldRoot(), want.Root[:]) {
			return none, fmt.Errorf("%s holds another history: its first %d entries are not this node's", name, want.Size)
		}
	}
	return heldLog{o.holderAt(name, seat.Address), name, t.GetFirstIndex(), t.certificate.Size}, nil
}

// holdsSeat reports that a node's own history ends with it in a seat: as the voter that the caller knows there, or as one that came after.
// So no voter counts for two seats, and a retired one for none.
func holdsSeat(history *verify.History, seat verify.Seat, name string) bool {
	at, seated := history.Membership().SeatOf(name)
	return seated && history.Membership().Seats[at].Name == seat.Name &&
		slices.ContainsFunc(history.Eras(), func(era verify.Era) bool { return era.Membership.Seats[at].Identity == seat.Identity })
}

// soundFrom returns the index from which the voter has just read the wanted entries, and any damage before that.
func (h heldLog) soundFrom(ctx context.Context, want retention.Wanted, patience time.Duration) (uint64, error) {
	q := retention.Reading{From: max(want.From, h.first), To: max(want.Size, min(h.size, want.Journal.End))}
	if want.Open {
		q.To = h.size
	}
	read, err := readAll(ctx, h, q, patience)
	switch {
	case err != nil:
		return retention.NoVoters, fmt.Errorf("%s has not read its log: %w", h.name, err)
	case len(read.Lacks) == 0:
		return h.first, nil
	case read.Damage != "":
		err = fmt.Errorf("%s: %s", h.name, read.Damage)
	}
	return read.Lacks[len(read.Lacks)-1].End, err
}

// readAll has a holder go through the whole of a range.
func readAll(ctx context.Context, h holder, q retention.Reading, patience time.Duration) (all retention.Read, _ error) {
	for ; q.From < q.To; q.From = all.Next {
		step, cancel := context.WithTimeout(ctx, patience)
		read, err := h.Read(step, q)
		if cancel(); err != nil {
			return all, err
		} else if read.Next <= q.From {
			return all, fmt.Errorf("its answer does not go on from index %d", q.From)
		}
		for _, gap := range read.Lacks {
			all.Lack(gap)
		}
		all.UnreadRuns = append(all.UnreadRuns, read.UnreadRuns...)
		all.Next, all.Damage = read.Next, cmp.Or(read.Damage, all.Damage)
	}
	return all, nil
}
