package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"connectrpc.com/connect/v2"
	"golang.org/x/sync/errgroup"

	"tally/internal/api/admin"
	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

// Witness is what one learner, or the archive, showed at a roll call. A witness needs no trust, since it shows a certificate.
type Witness struct {
	Name, Address string
	// Status is nil if it did not answer, or is no node.
	Status *tallyv1.NodeStatus
	// Certificate is its newest, verified from the genesis. It is nil if it has none, or with an Err.
	Certificate *verify.Certificate
	Err         error

	history *verify.History // reaches the certificate's epoch
}

// Roll is one look at the cluster and at every enrolled learner.
type Roll struct {
	Cluster   Cluster
	Witnesses []Witness // one for each of the cluster's learners
}

// Enrol adds learners that every roll call asks, whatever the other nodes say of them.
func (o *Operator) Enrol(addresses ...string) {
	for _, address := range addresses {
		if !slices.Contains(o.learners, address) {
			o.enrolled = append(o.enrolled, address)
		}
	}
}

// CallRoll asks every learner that is enrolled or can be found for its status and its newest certificate.
// Each has a deadline of its own, and one that misses it is listed with an error.
func (o *Operator) CallRoll(ctx context.Context) (Roll, error) {
	all := *o
	all.learners = slices.Concat(o.learners, o.enrolled)
	cluster, err := all.Survey(ctx)
	if err != nil {
		return Roll{}, err
	}
	court, err := o.newCourt()
	if err != nil {
		return Roll{}, err
	}
	return Roll{cluster, court.hearAll(ctx, cluster.Learners)}, nil
}

// court verifies what witnesses show. It shares the memberships that they have proved, so that each is sent once.
type court struct {
	*Operator
	mu    sync.Mutex
	known *verify.History
}

func (o *Operator) newCourt() (*court, error) {
	history, err := verify.NewHistory(o.genesis)
	return &court{Operator: o, known: history}, err
}

func (c *court) hearAll(ctx context.Context, nodes []Node) []Witness {
	witnesses := make([]Witness, len(nodes))
	var hearings errgroup.Group
	hearings.SetLimit(parallel)
	for i, node := range nodes {
		hearings.Go(func() error {
			witnesses[i] = c.hear(ctx, node, false)
			return nil
		})
	}
	_ = hearings.Wait() // Each witness holds its own error.
	return witnesses
}

// hear asks a node for its newest certificate, or for that of its archive.
func (c *court) hear(ctx context.Context, node Node, archive bool) Witness {
	w := Witness{Name: node.Name, Address: node.Address, Status: node.Status}
	if node.Status == nil {
		w.Err = fmt.Errorf("%w from %s", ErrUnreachable, node.Address)
		return w
	}
	c.mu.Lock()
	known := c.known
	c.mu.Unlock()
	w.Certificate, w.history, w.Err = c.testimony(ctx, node.Address, known, archive)
	if errors.Is(w.Err, errUnproved) { // it may be on another history, which only its own handovers prove
		w.Certificate, w.history, w.Err = c.testimony(ctx, node.Address, nil, archive)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if w.history != nil && w.history.Membership().Epoch > c.known.Membership().Epoch {
		c.known = w.history
	}
	return w
}

var (
	errUnproved  = errors.New("its certificate does not verify")
	errNoArchive = errors.New("it has no archive")
)

// testimony verifies a node's certificate from the known memberships, or from the genesis if known is nil.
func (o *Operator) testimony(ctx context.Context, address string, known *verify.History, archive bool) (_ *verify.Certificate, _ *verify.History, err error) {
	if known == nil {
		if known, err = verify.NewHistory(o.genesis); err != nil {
			return nil, nil, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	response, err := service(o.http, address).Testify(ctx, &tallyv1.TestifyRequest{KnownEpoch: uint64(known.Membership().Epoch), Archive: archive})
	switch {
	case connect.CodeOf(err) == connect.CodeNotFound:
		return nil, nil, errNoArchive
	case err != nil:
		return nil, nil, explain(address, err)
	case len(response.GetCertificate()) == 0:
		return nil, nil, nil
	}
	certificate, history, err := admin.CheckTestimony(response, known)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", errUnproved, err)
	}
	return &certificate, history, nil
}
