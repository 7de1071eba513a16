package operator

import (
	"context"

	"tally/internal/api/gen/tallyv1"
)

// Appoint is the one step of ReplaceNotary that changes anything.
func (o *Operator) Appoint(ctx context.Context, voter, notary string) error {
	_, err := service(o.http, voter).AppointNotary(ctx, &tallyv1.AppointNotaryRequest{Address: notary})
	return err
}
