package operator

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/net/frame/protoframe"
	"tally/verify"
)

// AwaitHolder waits until a voter, other than the node named, shows that its log has reached a size. It returns
// the lowest index at which such a log starts. Unless root is nil, a voter that holds any of those entries
// must have that root at that size. It takes the role of a node or a watcher.
func (o *Operator) AwaitHolder(ctx context.Context, membership verify.Membership, without string, size uint64, root *verify.Hash) (first uint64, _ error) {
	seats := slices.DeleteFunc(slices.Clone(membership.Seats[:]), func(s verify.Seat) bool { return s.Identity == without })
	err := Await(ctx, func() error {
		round, enough := context.WithTimeout(ctx, answerTimeout(ctx))
		defer enough()
		starts, failures := make([]uint64, len(seats)), make([]error, len(seats))
		var asking sync.WaitGroup
		for i, seat := range seats {
			asking.Go(func() {
				if starts[i], failures[i] = o.heldFrom(round, seat, size, root); failures[i] == nil && starts[i] == 0 {
					enough()
				}
			})
		}
		asking.Wait()
		if !slices.Contains(failures, nil) {
			return errors.Join(failures...)
		}
		first = math.MaxUint64
		for i, start := range starts {
			if failures[i] == nil {
				first = min(first, start)
			}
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
		return 0, fmt.Errorf("%s at %s does not say which entries it holds: it is no voter, lacks part of its log, or runs an earlier build", client.peer.Name, seat.Address)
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
