package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// AwaitRevocationsKept waits until each seat has all that the log has revoked so far on a disk: its voter's, or its notary's.
// A successor may be founded on any one seat.
func (o *Operator) AwaitRevocationsKept(ctx context.Context) error {
	var kept revocationsKept
	return Await(ctx, func() error {
		cluster, err := o.SurveyVoters(ctx)
		if err != nil {
			return err
		}
		kept.askVoters(ctx, o, cluster.Voters)
		var lacking []error
		for i, voter := range cluster.Voters {
			if kept.seats[i] = kept.seats[i] || kept.byNotaryOf(ctx, o, cluster, voter); !kept.seats[i] {
				lacking = append(lacking, fmt.Errorf("neither the voter of seat %s nor a notary of it has confirmed that it holds it", voter.Seat))
			}
		}
		return errors.Join(lacking...)
	})
}

type revocationsKept struct {
	seats [verify.Seats]bool
	index uint64 // which a notary must have reached, or zero until a voter has said it
}

// askVoters relies on each voter to catch up with the log before it answers.
func (k *revocationsKept) askVoters(ctx context.Context, o *Operator, voters []Node) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	var indexes [verify.Seats]uint64
	var asking sync.WaitGroup
	for i, voter := range voters {
		if k.seats[i] || voter.Status == nil {
			continue
		}
		asking.Go(func() {
			err := o.askRegistrar(voter.Address, func(r Registrar) error {
				answer, err := r.ListHolders(ctx, &tallyv1.ListHoldersRequest{OnlyRevocations: true})
				indexes[i] = answer.GetRevocationsIndex()
				return err
			})
			k.seats[i] = err == nil
		})
	}
	if asking.Wait(); k.index == 0 {
		k.index = slices.Max(indexes[:])
	}
}

func (k *revocationsKept) byNotaryOf(ctx context.Context, o *Operator, cluster Cluster, voter Node) bool {
	i := slices.IndexFunc(cluster.Notaries, func(n Node) bool { return n.NotaryOf == voter.Name })
	if i < 0 || k.index == 0 {
		return false
	}
	status, _ := o.Status(ctx, cluster.Notaries[i].Address) // One that does not answer has no index.
	return status.GetNotary().GetRevocationsIndex() >= k.index
}
