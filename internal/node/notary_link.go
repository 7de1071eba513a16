package node

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/net/pki"
	"tally/internal/node/config"
	"tally/internal/notary"
	"tally/internal/notary/appointment"
	"tally/internal/notary/remote"
	"tally/internal/voter"
	"tally/verify"
)

// notaryLink keeps a voter connected to the notary that is appointed for it. The client is always that of the book's address.
type notaryLink struct {
	node   *node
	client atomic.Pointer[remote.Client] // nil while there is no notary

	mu   sync.Mutex // held from a change of the book until the voter has the new client
	book *appointment.Book
}

// openNotaryLink comes after the replica opens, and before the voter does.
func (n *node) openNotaryLink() (_ *notaryLink, err error) {
	l := &notaryLink{node: n}
	if l.book, err = appointment.Open(n.FS, n.Settings.Data, n.name, n.Settings.Notary); err != nil {
		return nil, err
	}
	if l.allowed() {
		l.book.HeedSetting()
	}
	_, _ = l.book.Reconcile(n.replica.Facts()) // run tries again.
	if address := l.book.Address(); address != "" {
		l.client.Store(remote.NewClient(n.transport, address))
	}
	return l, nil
}

// allowed reports whether every node's build knows notaries.
func (l *notaryLink) allowed() bool {
	return max(l.node.Genesis.BirthRules(), l.node.replica.Facts().Rules()) >= verify.FourthRules
}

func (l *notaryLink) caller() notary.Caller {
	if client := l.client.Load(); client != nil {
		return client
	}
	return nil
}

// run keeps the book and the log in step, and the connection open, until ctx ends.
func (l *notaryLink) run(ctx context.Context) error {
	const every, patience = 100 * time.Millisecond, 5 * time.Second
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() {
		for ; ctx.Err() == nil; wait.Tick(ctx, every) {
			if client := l.client.Load(); client != nil {
				_ = client.Probe(ctx) // Its status keeps the outcome.
			}
		}
	})
	for ; ctx.Err() == nil; wait.Tick(ctx, every) {
		changes, err := l.reconcile()
		if len(changes) > 0 && l.node.voter.Fit() && l.node.replica.Facts().Rules() >= verify.FourthRules {
			logging, cancel := context.WithTimeout(ctx, patience)
			_, err = l.node.voter.Amend(logging, "", changes...)
			cancel()
		}
		if err != nil {
			l.node.Logger.Debug("the log and this voter differ on its notary for now", "cause", err)
		}
	}
	return nil
}

func (l *notaryLink) reconcile() ([]verify.Change, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	// All three voters see an upgrade at once, and if each then gave up its key, none could admit the others' next.
	if l.book.Address() == "" && l.node.Settings.Notary != "" && l.allowed() && !isProven(l.node.voter.Status()) {
		l.book.HeedSetting()
	}
	defer l.follow()
	return l.book.Reconcile(l.node.replica.Facts())
}

func isProven(s voter.Status) bool { return s.Seat >= 0 && s.Seats[s.Seat].Proven }

// follow gives the voter the notary in the book.
func (l *notaryLink) follow() {
	address, old := l.book.Address(), l.client.Load()
	if address == "" || old != nil && old.Status().Address == address {
		return
	}
	l.node.Logger.Info("this voter has a new notary", "address", address)
	client := remote.NewClient(l.node.transport, address)
	l.client.Store(client)
	l.node.voter.SetNotary(client)
	if old != nil {
		old.Close()
	}
}

func (l *notaryLink) close() {
	if client := l.client.Load(); client != nil {
		client.Close()
	}
}

func (l *notaryLink) status(voting voter.Status) *tallyv1.NotaryLink {
	client := l.client.Load()
	if client == nil {
		return nil
	}
	s := client.Status()
	link := &tallyv1.NotaryLink{
		Address: s.Address, Name: s.Name, Requests: s.Requests, RequestSeconds: s.RequestTime.Seconds(),
		Vouches: s.ID != notary.ID{} && voting.Notary.ID == s.ID && (voting.Notary.Vouched || voting.Seat < 0),
	}
	if problem := cmp.Or(s.Problem, voting.Notary.Err); problem != nil {
		link.Problem = problem.Error()
	}
	return link
}

func (c voterControl) AppointNotary(ctx context.Context, request *tallyv1.AppointNotaryRequest) error {
	address := request.GetAddress()
	if err := config.CheckNotary(address, c.Settings.Address); err != nil {
		return connect.NewError(connect.CodeInvalidArgument, err.Error())
	}
	if !request.GetForPermit() {
		if err := c.voter.MayChangeNotary(); err != nil {
			return refusal(ctx, err)
		}
	}
	if !c.notary.allowed() {
		return connect.NewError(connect.CodeFailedPrecondition, "the cluster still runs under the previous release's rules; give the notaries to tally upgrade finish")
	}
	trial := remote.NewClient(c.transport, address)
	defer trial.Close()
	if err := trial.Probe(ctx); err != nil {
		return connect.Errorf(connect.CodeUnavailable, "nothing was changed, since this voter cannot reach that notary: %v", err)
	}
	c.Logger.Info("asked to use another notary", "by", pki.IdentityFrom(ctx).Name, "address", address)
	c.notary.mu.Lock()
	defer c.notary.mu.Unlock()
	defer c.notary.follow()
	return refusal(ctx, c.notary.book.Appoint(address, time.Now()))
}
