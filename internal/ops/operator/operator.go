// Package operator is the calling side of the admin service: it surveys a whole cluster and replaces a voter.
//
// What it learns is each node's own word. Only the node's name and role are authenticated, by TLS.
package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"tally/internal/base/wait"
	"tally/internal/net/frame/protoframe"

	"connectrpc.com/connect/v2"
	"connectrpc.com/connect/v2/connecthttp"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/verify"
)

// ErrUnreachable marks a failure that may pass: a node did not answer.
var ErrUnreachable = errors.New("no answer")

// answerTimeout is how long one node gets to describe itself: a third of the caller's time, within bounds.
func answerTimeout(ctx context.Context) time.Duration {
	deadline, _ := ctx.Deadline()
	return min(max(time.Until(deadline)/3, 3*time.Second), 10*time.Second)
}

// Operator talks to the nodes of one cluster. It is safe for concurrent use.
type Operator struct {
	genesis  verify.Genesis
	http     *http.Client
	voters   []string
	learners []string
	enrolled []string // more learners, for a roll call
	seats    *atomic.Pointer[tallyv1.Membership]
	lead     *atomic.Int64           // see ClockLead
	rules    *atomic.Uint64          // see Rules
	served   *atomic.Pointer[string] // the voter that last did what it was asked
}

// New returns an operator that starts from the voters in the genesis, and from any other addresses given.
func New(via *transport.Transport, genesis verify.Genesis, voters, learners []string) *Operator {
	voters = slices.Clone(voters)
	for _, seat := range genesis.Membership.Seats {
		voters = append(voters, seat.Address)
	}
	return &Operator{
		genesis: genesis, http: via.HTTPClient(), voters: voters, learners: learners,
		seats: new(atomic.Pointer[tallyv1.Membership]), lead: new(atomic.Int64), rules: new(atomic.Uint64), served: new(atomic.Pointer[string]),
	}
}

// ClusterID is that of the operator's genesis.
func (o *Operator) ClusterID() verify.ClusterID { return o.genesis.ID() }

// Close drops the operator's connections.
func (o *Operator) Close() { o.http.CloseIdleConnections() }

// witness is an HTTP client that notes who answered.
type witness struct {
	http *http.Client
	peer pki.Identity
	err  error // of the request, which the RPC library passes on only as text
}

func (w *witness) Do(request *http.Request) (*http.Response, error) {
	response, err := w.http.Do(request)
	if w.err = err; err == nil {
		w.peer, _ = pki.IdentityOf(response.TLS.PeerCertificates[0]) // the handshake has checked it
	}
	return response, err
}

func service(client connecthttp.HTTPClient, address string) tallyv1connect.AdminServiceClient {
	return tallyv1connect.NewAdminServiceClient(connect.NewClient(connecthttp.NewTransport(client, "https://"+address, protoframe.CheckingAnswers())))
}

// Status asks one node to describe itself.
func (o *Operator) Status(ctx context.Context, address string) (*tallyv1.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	client := &witness{http: o.http}
	response, err := service(client, address).GetStatus(ctx, &tallyv1.GetStatusRequest{})
	if errors.Is(client.err, pki.ErrExpired) {
		err = rootCause(client.err)
	}
	if err != nil {
		return nil, explain(address, err)
	}
	status := response.GetNode()
	if status.GetName() != client.peer.Name || (status.GetVoter() != nil) != client.peer.Roles.Has(pki.Voter) ||
		(status.GetNotary() != nil) != client.peer.Roles.Has(pki.Notary) {
		return nil, fmt.Errorf("the node at %s holds the certificate of %s, and describes itself as something else", address, client.peer)
	}
	return status, nil
}

// explain tells a node's refusal from its silence.
func explain(address string, err error) error {
	failure, ok := errors.AsType[*connect.Error](err)
	switch {
	case errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("%w from %s in time", ErrUnreachable, address)
	case errors.Is(err, transport.ErrCredential):
		return fmt.Errorf("%s: %w", address, transport.ErrCredential)
	case !ok:
		return fmt.Errorf("%w from %s: %w", ErrUnreachable, address, err)
	case !failure.IsRemote() && failure.Unwrap() != nil:
		return fmt.Errorf("%w from %s: %w", ErrUnreachable, address, rootCause(failure.Unwrap()))
	case !failure.IsRemote() || failure.Code() == connect.CodeUnavailable || failure.Code() == connect.CodeDeadlineExceeded:
		return fmt.Errorf("%w from %s: %s", ErrUnreachable, address, failure.Message())
	}
	return fmt.Errorf("%s refused: %s", address, failure.Message())
}

// rootCause drops the method and URL that net/http puts in front.
func rootCause(err error) error {
	if wrapped, ok := errors.AsType[*url.Error](err); ok {
		return wrapped.Err
	}
	return err
}

// The probes that Probe can make.
const (
	Live  = "/livez"
	Ready = "/readyz"
)

// Probe returns nil if the node is live, or ready. Any role may call it.
func (o *Operator) Probe(ctx context.Context, address, probe string) error {
	return o.probe(ctx, address, probe, "")
}

// probe also checks who answers, if it is given a name.
func (o *Operator) probe(ctx context.Context, address, probe, name string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+probe, nil)
	if err != nil {
		return err
	}
	client := &witness{http: o.http}
	response, err := client.Do(request)
	if err != nil {
		return explain(address, rootCause(err))
	}
	defer response.Body.Close()
	if name != "" && client.peer.Name != name {
		return fmt.Errorf("%s answers at %s, and not voter %s", client.peer.Name, address, name)
	}
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 4096))
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s is not ready: %s", address, strings.TrimSpace(string(reason)))
	}
	return nil
}

const pollInterval = 25 * time.Millisecond

// Await calls check until it returns nil. If ctx ends first, it returns the last complete failure.
func Await(ctx context.Context, check func() error) error {
	var last error
	for {
		err := check()
		if _, final := errors.AsType[finalError](err); err == nil || final {
			return err
		}
		if ctx.Err() == nil || last == nil {
			last = err
		}
		if !wait.Sleep(ctx, pollInterval) {
			return last
		}
	}
}

// finalError ends an Await at once.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }
