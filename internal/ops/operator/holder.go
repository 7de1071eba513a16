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
	seats := slices.DeleteFunc(slices.Clone(membership.Seats[:]), func(s verify.Seat) bool { return s.Identity == without })
	first = retention.NoVoters
	err := Await(ctx, func() error {
		round, enough := context.WithTimeout(ctx, answerTimeout(ctx))
		defer enough()
		starts, failures := make([]uint64, len(seats)), make([]error, len(seats))
		var whole atomic.Int32
		var asking sync.WaitGroup
		for i, seat := range seats {
			asking.Go(func() {
				if starts[i], failures[i] = o.heldFrom(round, seat, size, root); failures[i] != nil {
					starts[i] = retention.NoVoters
				} else if starts[i] == 0 && whole.Add(1) == retention.EnoughVoters {
					enough()
				}
			})
		}
		asking.Wait()
		slices.Sort(starts)
		if first = starts[retention.EnoughVoters-1]; first == retention.NoVoters {
			return errors.Join(failures...)
		}
		return nil
	})
	return first, err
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
