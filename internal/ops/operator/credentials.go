package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
)

// Registrar is a voter's service for credentials.
type Registrar = tallyv1connect.CredentialServiceClient

// Refusals of a [Registrar].
var (
	ErrNoHolder  = errors.New("nothing was revoked")
	ErrNameTaken = errors.New("the name is taken")
)

// seatedVoters returns the addresses in the newest membership that any voter reports, of those that answer.
func (o *Operator) seatedVoters(ctx context.Context) ([]string, error) {
	var newest *tallyv1.NodeStatus
	var failures error
	answers := o.crawl(ctx, o.voters, seatAddresses)
	for _, a := range answers {
		failures = errors.Join(failures, a.err)
		if a.status != nil && (newest == nil || newestMembership(a.status).GetEpoch() > newestMembership(newest).GetEpoch()) {
			newest = a.status
		}
	}
	if newest == nil {
		return nil, failures
	}
	return slices.DeleteFunc(seatAddresses(newest), func(address string) bool { return answers[address].status == nil }), nil
}

func (o *Operator) askRegistrar(address string, ask func(Registrar) error) error {
	err := ask(tallyv1connect.NewCredentialServiceClient(connect.NewClient(connecthttp.NewTransport(o.http, "https://"+address))))
	switch {
	case err == nil:
		return nil
	case connect.CodeOf(err) == connect.CodeNotFound:
		return fmt.Errorf("%w: %w", ErrNoHolder, explain(address, err))
	case connect.CodeOf(err) == connect.CodeAlreadyExists:
		return fmt.Errorf("%w: %w", ErrNameTaken, explain(address, err))
	}
	return explain(address, err)
}

// AskAVoter calls ask with one seated voter after another, until one does it or refuses.
func (o *Operator) AskAVoter(ctx context.Context, ask func(Registrar) error) error {
	addresses, err := o.seatedVoters(ctx)
	for _, address := range addresses {
		failure := o.askRegistrar(address, ask)
		if !errors.Is(failure, ErrUnreachable) {
			return failure
		}
		err = errors.Join(err, failure)
	}
	if err == nil {
		return fmt.Errorf("%w from any seated voter", ErrUnreachable)
	}
	return err
}

// AskEveryVoter calls ask with each seated voter that answers, and returns how many did it.
func (o *Operator) AskEveryVoter(ctx context.Context, ask func(Registrar) error) (done int, _ error) {
	addresses, err := o.seatedVoters(ctx)
	for _, address := range addresses {
		failure := o.askRegistrar(address, ask)
		if failure == nil {
			done++
		}
		err = errors.Join(err, failure)
	}
	return done, err
}
