package node

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/net/pki"
	"tally/internal/node/config"
	"tally/internal/notary"
	"tally/internal/notary/appointment"
	"tally/internal/notary/remote"
	"tally/internal/state"
	"tally/internal/voter"
	"tally/verify"
)

// notaryLink keeps a voter connected to the notary that is appointed for it. The client is always that of the book's appointment.
type notaryLink struct {
	node   *node
	client atomic.Pointer[remote.Client] // nil while there is no notary
	asked  atomic.Bool                   // its peers, whether the log lists a later one

	mu   sync.Mutex // held from a change of the book until the voter has the new client
	book *appointment.Book
	whom *appointment.Identity // the client calls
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
		l.connect()
		if n.Settings.Notary != "" && n.Settings.Notary != address {
			n.Logger.Warn("the settings name only a voter's first notary, and this one has had another since; change it with tally notary replace", "notary", address, "setting", n.Settings.Notary)
		}
	}
	return l, nil
}

var errPeersNotAsked = errors.New("this voter first asks its peers which notary it has")

// connect makes the client for the book's appointment.
func (l *notaryLink) connect() *remote.Client {
	whom := l.book.Notary()
	client := remote.NewClient(l.node.transport, l.book.Address(), l.node.Genesis.ID(), func(name string, i notary.Introduction, r notary.Request) error {
		if r.Opens() && !l.asked.Load() { // A wiped or restored folder may know only a notary that was replaced.
			return errPeersNotAsked
		}
		return whom.Vet(name, i, r)
	})
	l.whom = whom
	l.client.Store(client)
	return client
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
	probing.Go(func() {
		if l.client.Load() != nil {
			l.askPeers(ctx)
		}
		l.asked.Store(true)
		for wait.Sleep(ctx, time.Second) {
			if client := l.client.Load(); client != nil && cmp.Or(client.Status().Problem, l.node.voter.Status().Notary.Err) != nil {
				l.askPeers(ctx)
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

// askPeers finds a later notary than the book's. A voter copies no log while it waits for a notary at its start.
func (l *notaryLink) askPeers(ctx context.Context) {
	n := l.node
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	web := n.transport.HTTPClient()
	defer web.CloseIdleConnections()
	addresses := slices.Concat(n.Settings.Peers, n.voter.Peers())
	for _, seat := range n.replica.Trust().History().Membership().Seats {
		addresses = append(addresses, seat.Address)
	}
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, address := range slices.Compact(slices.Sorted(slices.Values(addresses))) {
		asking.Go(func() {
			found, err := adminAt(votersOnly{web}, address).FindNotary(ctx, &tallyv1.FindNotaryRequest{})
			if err == nil {
				_ = l.change(func() error { return l.book.Learn(found.GetAppointment()) }) // The next round tries again.
			}
		})
	}
}

// votersOnly takes no answer from a learner, which may lie.
type votersOnly struct{ *http.Client }

func (v votersOnly) Do(request *http.Request) (*http.Response, error) {
	response, err := v.Client.Do(request)
	if err != nil {
		return nil, err
	}
	peer, _ := pki.IdentityOf(response.TLS.PeerCertificates[0]) // The handshake has checked it.
	if err := peer.Require(pki.Voter); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

// change edits the book, and gives the voter the notary that is then in it.
func (l *notaryLink) change(edit func() error) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.follow()
	return edit()
}

func (l *notaryLink) reconcile() (changes []verify.Change, err error) {
	err = l.change(func() error {
		// All three voters see an upgrade at once, and if each then gave up its key, none could admit the others' next.
		if l.book.Address() == "" && l.node.Settings.Notary != "" && l.allowed() && !isProven(l.node.voter.Status()) {
			l.book.HeedSetting()
		}
		changes, err = l.book.Reconcile(l.node.replica.Facts())
		return err
	})
	return changes, err
}

func isProven(s voter.Status) bool { return s.Seat >= 0 && s.Seats[s.Seat].Proven }

func (l *notaryLink) follow() {
	address, old := l.book.Address(), l.client.Load()
	if l.book.Notary() == l.whom {
		return
	}
	l.node.Logger.Info("this voter has a new notary", "address", address)
	l.node.voter.SetNotary(l.connect())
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
		Vouches:  s.Notary != notary.ID{} && voting.Notary.ID == s.Notary && (voting.Notary.Vouched || voting.State == consensus.StateCandidate),
		Stranger: errors.Is(voting.Notary.Err, appointment.ErrStranger), Certificate: certified(l.node.notarised()),
	}
	if voting.Notary.ID != (notary.ID{}) {
		link.BoundTo = voting.Notary.ID[:]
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
	if !c.notary.allowed() {
		return connect.NewError(connect.CodeFailedPrecondition, "the cluster still runs under the previous release's rules; give the notaries to tally upgrade finish")
	}
	trial := remote.NewClient(c.transport, address, c.Genesis.ID(), nil)
	defer trial.Close()
	if err := trial.Probe(ctx); err != nil {
		return connect.Errorf(connect.CodeUnavailable, "nothing was changed, since this voter cannot reach that notary: %v", err)
	}
	if !request.GetForPermit() {
		if err := c.takeTurn(ctx, trial.Status().Notary); err != nil {
			return connect.Errorf(connect.CodeUnavailable, "nothing was changed, since %v", err)
		}
	}
	c.Logger.Info("asked to use another notary", "by", pki.IdentityFrom(ctx).Name, "address", address)
	return refusal(ctx, c.notary.change(func() error { return c.notary.book.Appoint(address, trial.Status().Name, time.Now()) }))
}

// takeTurn fails unless both other voters go on voting while this one changes its notary.
func (c voterControl) takeTurn(ctx context.Context, next notary.ID) error {
	if c.voter.Status().Notary.ID == next {
		return nil // The notary has only moved, so the key stays, and no new epoch would end the turn.
	}
	// The turn is read first, so that the check comes after whatever has ended the last one.
	view := c.replica.View()
	turn, taken := appointment.TakeTurn(view.Facts, c.name, view.Trust.History().Membership().Epoch, view.Certificate.Time)
	if err := c.voter.MayChangeNotary(); err != nil {
		return err
	}
	switch s := c.voter.Status(); {
	case s.Seat < 0 || !s.Seats[s.Seat].Signs():
		return nil // It can log nothing, and need not: no peer passes that check meanwhile.
	case taken != nil:
		return taken
	}
	_, err := c.voter.Amend(ctx, pki.IdentityFrom(ctx).Name, turn)
	if errors.Is(err, state.ErrConflict) {
		return appointment.ErrNotYourTurn
	}
	return err
}

func (c voterControl) FindNotary(voter string) []byte {
	return c.replica.Facts().Get(verify.FactNotary, voter).Value
}
