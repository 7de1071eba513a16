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
	// Certificate is its newest, verified from the genesis. It is nil if it has none. With an Err it is one that it showed earlier, if any.
	Certificate *verify.Certificate
	Err         error
	// CopiedMS is how much of its log's end a learner may have copied from the very disks that are in doubt.
	CopiedMS int64

	history *verify.History // reaches the certificate's epoch; nil if a voter has verified it instead
	rumour  rumour
}

// Roll is one look at the cluster and at every enrolled learner.
type Roll struct {
	Cluster   Cluster
	Witnesses []Witness // one for each of the cluster's learners
}

// Enrol adds learners that every roll call asks, whatever the other nodes say of them.
func (o *Operator) Enrol(addresses ...string) {
	for _, address := range addresses {
		if address != "" && !slices.Contains(o.learners, address) && !slices.Contains(o.enrolled, address) {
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
	c.askWitness(ctx, &w, known, archive)
	if errors.Is(w.Err, errUnproved) { // it may be on another history, which only its own handovers prove
		c.askWitness(ctx, &w, nil, archive)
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

// askWitness fills in what a witness shows, verified from the known memberships, or from the genesis if known is nil.
func (o *Operator) askWitness(ctx context.Context, w *Witness, known *verify.History, archive bool) {
	if known == nil {
		if known, w.Err = verify.NewHistory(o.genesis); w.Err != nil {
			return
		}
	}
	ctx, cancel := context.WithTimeout(ctx, answerTimeout(ctx))
	defer cancel()
	epoch := uint64(known.Membership().Epoch)
	response, err := service(o.http, w.Address).Testify(ctx, &tallyv1.TestifyRequest{KnownEpoch: epoch, Archive: archive})
	switch w.Err = nil; {
	case archive && connect.CodeOf(err) == connect.CodeNotFound:
		w.Err = errNoArchive
	case err != nil:
		w.Err = explain(w.Address, err)
	case len(response.GetCertificate()) > 0:
		certificate, history, err := admin.CheckCertificateReport(response, known)
		if err != nil {
			w.Err = fmt.Errorf("%w: %w", errUnproved, err)
			return
		}
		w.Certificate, w.history, w.CopiedMS = &certificate, history, response.GetCopiedMs()
	}
}
