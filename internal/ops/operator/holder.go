package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/net/frame/protoframe"
	"tally/internal/retention"
	"tally/verify"
)

// AwaitHolders waits until two voters, other than the node named, show that their logs have reached a size. It returns the
// lowest index from which two hold the log, or retention.NoVoters with the error. Unless root is nil, a voter that holds
// any of those entries must have that root at that size. It takes the role of a node or a watcher.
func (o *Operator) AwaitHolders(ctx context.Context, membership verify.Membership, without string, size uint64, root *verify.Hash) (first uint64, _ error) {
	seats := seatsWithout(membership, without)
	first = retention.NoVoters
	err := Await(ctx, func() (err error) {
		round, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
		defer cancel()
		first, err = heldByTwo(round, seats, 0, func(ctx context.Context, i int) (uint64, error) { return o.heldFrom(ctx, seats[i], size, root) })
		return err
	})
	return first, err
}

// ReadByVoters is AwaitHolders for a copy that is to go, from an index on. Only what a voter has just read from its disk counts,
// since both may have the same damage, as when one's folder was copied from the other's. It returns no lower index than from.
func (o *Operator) ReadByVoters(ctx context.Context, r Release, membership verify.Membership, from, size uint64, root *verify.Hash) (uint64, error) {
	asking, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	first, err := o.AwaitHolders(asking, membership, r.Node, size, root)
	if from = max(from, first); err != nil || from >= size {
		return from, err
	}
	if show := r.Progress; show != nil {
		var mu sync.Mutex
		var most uint64
		r.Progress = func(done, total uint64) {
			mu.Lock()
			defer mu.Unlock()
			most = max(most, done)
			show(most, total)
		}
	}
	seats := seatsWithout(membership, r.Node)
	return heldByTwo(ctx, seats, from, func(ctx context.Context, i int) (uint64, error) {
		asking, cancel := context.WithTimeout(ctx, r.Patience)
		defer cancel()
		first, err := o.heldFrom(asking, seats[i], size, root)
		if err != nil || first >= size {
			return first, err
		}
		read, err := r.read(ctx, o.holderAt(seats[i].Address), retention.Reading{From: max(from, first), To: size})
		if errors.Is(err, errCannotAsk) { // During an upgrade its word must do, as it did for that build's own restore.
			return max(from, first), nil
		} else if err != nil {
			return 0, fmt.Errorf("%s cannot read its copy: %w", seats[i].Identity, err)
		}
		return read.First, nil
	})
}

// read has a holder go through a whole range.
func (r Release) read(ctx context.Context, h holder, q retention.Reading) (retention.Read, error) {
	all := retention.Read{First: q.From, Next: q.From}
	for all.Next < q.To {
		step, cancel := context.WithTimeout(ctx, r.Patience)
		part, err := h.Read(step, retention.Reading{From: all.Next, To: q.To, Roots: q.Roots, Runs: q.Runs, Archived: q.Archived})
		cancel()
		if err != nil {
			return all, err
		} else if part.Next <= all.Next {
			return all, fmt.Errorf("its answer does not go on from index %d", all.Next)
		} else if part.First > all.Next { // It has pruned past what it had read.
			all.First = part.First
		}
		all.UnreadRuns = append(all.UnreadRuns, part.UnreadRuns...)
		if all.Next, all.Holes = part.Next, append(all.Holes, part.Holes...); r.Progress != nil {
			r.Progress(all.Next-q.From, q.To-q.From)
		}
	}
	return all, nil
}

func seatsWithout(membership verify.Membership, name string) []verify.Seat {
	return slices.DeleteFunc(slices.Clone(membership.Seats[:]), func(s verify.Seat) bool { return s.Identity == name })
}

// heldByTwo asks some voters side by side from where they hold a log, and returns the lowest index from which two do.
// It waits for no third once two have named the lowest that is wanted.
func heldByTwo(ctx context.Context, seats []verify.Seat, lowest uint64, ask func(ctx context.Context, i int) (uint64, error)) (uint64, error) {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	starts, failures := make([]uint64, len(seats)), make([]error, len(seats))
	var whole atomic.Int32
	var asking sync.WaitGroup
	for i := range seats {
		asking.Go(func() {
			if starts[i], failures[i] = ask(ctx, i); failures[i] != nil {
				starts[i] = retention.NoVoters
			} else if starts[i] <= lowest && whole.Add(1) == retention.EnoughVoters {
				enough()
			}
		})
	}
	asking.Wait()
	if slices.Sort(starts); starts[retention.EnoughVoters-1] == retention.NoVoters {
		return retention.NoVoters, errors.Join(failures...)
	}
	return starts[retention.EnoughVoters-1], nil
}

func (o *Operator) heldFrom(ctx context.Context, seat verify.Seat, size uint64, root *verify.Hash) (uint64, error) {
	known, err := verify.NewHistory(o.genesis)
	if err != nil {
		return 0, err
	}
	client := &witness{http: o.http}
	response, err := service(client, seat.Address).Testify(ctx, &tallyv1.TestifyRequest{KnownEpoch: uint64(known.Membership().Epoch)})
	if err != nil {
		return 0, explain(seat.Address, err)
	}
	// Only a voter says where its log starts. It may be one that has taken this seat since the caller's log ended.
	if response.FirstIndex == nil || len(response.GetCertificate()) == 0 {
		return 0, fmt.Errorf("%s at %s does not say which entries it holds: it is no voter, has lost or damaged part of its log, or runs an earlier build", client.peer.Name, seat.Address)
	}
	certificate, _, err := admin.CheckTestimony(response, known)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", client.peer.Name, err)
	} else if certificate.Size < size {
		return 0, fmt.Errorf("%s has %d of the %d entries", client.peer.Name, certificate.Size, size)
	}
	if root != nil && response.GetFirstIndex() < size {
		proof, err := o.logService(seat.Address).ProveConsistency(ctx, &tallyv1.ProveConsistencyRequest{OldSize: size})
		if err != nil {
			return 0, explain(seat.Address, err)
		} else if !bytes.Equal(proof.GetOldRoot(), root[:]) {
			return 0, fmt.Errorf("%s holds another history: its first %d entries are not this node's", client.peer.Name, size)
		}
	}
	return response.GetFirstIndex(), nil
}

func (o *Operator) logService(address string) tallyv1connect.LogServiceClient {
	return tallyv1connect.NewLogServiceClient(connect.NewClient(connecthttp.NewTransport(o.http, "https://"+address, protoframe.CheckingAnswers())))
}
