package operator

import (
	"context"
	"fmt"
	"slices"

	"tally/internal/api/gen/tallyv1"
)

// Moved describes a seat whose new address the membership lists.
type Moved struct {
	Seat    string `json:"seat"`
	Address string `json:"address"`
	Epoch   uint64 `json:"epoch"`
}

// Move has the membership list the address at which a seat's holder now runs. All three voters must be voting.
// Other addresses help to find voters that have moved too. After any failure it is safe to run again.
func (o *Operator) Move(ctx context.Context, seat, address string, others []string) (Moved, error) {
	done, syncs := Moved{Seat: seat, Address: address}, syncWatch{}
	err := Await(ctx, func() error {
		cluster, err := o.SurveyVoters(ctx, append(slices.Clone(others), address)...)
		if err != nil {
			return unlessSilent(err)
		}
		done.Epoch = cluster.Epoch
		return unlessSilent(o.move(ctx, cluster, syncs, seat, address))
	})
	return done, err
}

func (o *Operator) move(ctx context.Context, cluster Cluster, syncs syncWatch, seat, address string) error {
	i := slices.IndexFunc(cluster.Voters, func(n Node) bool { return n.Seat == seat })
	if i < 0 {
		return fmt.Errorf("there is no seat %q", seat)
	}
	holder := cluster.Voters[i]
	status, err := o.Status(ctx, address)
	switch {
	case err != nil:
		return fmt.Errorf("voter %s must be running at its new address: %w", holder.Name, err)
	case status.GetName() != holder.Name:
		return fmt.Errorf("%s answers at %s, and seat %s is held by %s; to give the seat to another machine, use tally replace", status.GetName(), address, seat, holder.Name)
	case status.GetAddress() != address:
		return fmt.Errorf(`voter %s gives its own address as %s; set "address" in its node.json to %s, and restart it`, holder.Name, status.GetAddress(), address)
	}
	if err := syncs.check(cluster.Voters...); err != nil {
		return fmt.Errorf("%w: all three voters must be voting, and %w", ErrUnreachable, err)
	}
	if cluster.listedAddress(seat) == address {
		return nil
	}
	if _, err := service(o.http, address).Move(ctx, &tallyv1.MoveRequest{}); err != nil {
		return explain(address, err)
	}
	return fmt.Errorf("%w: the new address of seat %s is not certified yet, and may still be", ErrUnreachable, seat)
}

func (c *Cluster) listedAddress(seat string) string {
	for _, s := range c.Memberships[len(c.Memberships)-1].GetSeats() {
		if s.GetName() == seat {
			return s.GetAddress()
		}
	}
	return ""
}
