package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/base/wait"
	"tally/internal/consensus"
	"tally/internal/credentials/pki"
	"tally/internal/notary"
	"tally/internal/notary/appointment"
	"tally/internal/notary/remote"
	"tally/internal/voter"
	"tally/verify"
)

// notaryEvery paces what a notaryLink does by itself.
const notaryEvery = 100 * time.Millisecond

// notaryLink keeps a voter connected to the notaries that its book names.
type notaryLink struct {
	node     *node
	notaries atomic.Pointer[notaries] // nil while there is none
	asked    atomic.Bool              // its peers, whether the log lists a later one
	told     atomic.Bool              // by a peer or an operator, which one it has

	mu   sync.Mutex // held from a change of the book until the voter has the new notaries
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
		l.connect()
		if n.Settings.Notary != "" && n.Settings.Notary != address {
			n.Logger.Warn("the settings name only a voter's first notary, and this one has had another since; change it with tally notary replace", "notary", address, "setting", n.Settings.Notary)
		}
	}
	return l, nil
}

// connect makes the clients for what the book says.
func (l *notaryLink) connect() *notaries {
	via, cluster := l.node.transport, l.node.Genesis.ID()
	n := &notaries{node: l.node, whom: l.book.Notary(), kept: l.book.Former()}
	n.appointed = remote.NewClient(via, l.book.Address(), cluster, func(name string, i notary.Introduction, r notary.Request) error {
		// A wiped or restored folder may know only a notary that was replaced, and has no use for a key until a peer is there.
		if r.Opens() && !l.told.Load() && (!l.asked.Load() || !l.node.voter.HoldsListedKey()) {
			return voter.ErrAwaitsPeer
		}
		// A newcomer may have taken its notary over from the seat's last holder, and with no listed key it has nothing to lose to a stranger.
		if _, founder := l.node.Genesis.Membership.SeatOf(l.node.name); i.Taken && !founder {
			i.Taken = l.node.voter.HoldsListedKey()
		}
		return n.whom.Vet(name, i, r)
	})
	if n.kept != (appointment.Former{}) {
		n.former.Store(remote.NewClient(via, n.kept.Address, cluster, n.kept.Vet))
	}
	l.notaries.Store(n)
	return n
}

// allowed reports whether every node's build knows notaries.
func (l *notaryLink) allowed() bool { return l.node.rules() >= verify.FourthRules }

// rules are those that every node's build is known to have, even before the log's first entry.
func (n *node) rules() uint64 { return max(n.Genesis.BirthRules(), n.replica.Facts().Rules()) }

func (l *notaryLink) caller() notary.Caller {
	if n := l.notaries.Load(); n != nil {
		return n
	}
	return nil
}

// run keeps the book and the log in step, and the connection open, until ctx ends.
func (l *notaryLink) run(ctx context.Context) error {
	const patience = 5 * time.Second
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() { l.keepChanging(ctx) })
	probing.Go(func() { l.endWarnedEpochs(ctx) })
	probing.Go(func() {
		for ; ctx.Err() == nil; wait.Tick(ctx, notaryEvery) {
			if n := l.notaries.Load(); n != nil {
				_ = n.inUse().Probe(ctx) // Its status keeps the outcome.
				if n.inUse() != n.appointed {
					_ = n.appointed.Probe(ctx) // That keeps the next notary's lease, however long the change takes.
				}
			}
		}
	})
	probing.Go(func() {
		if l.notaries.Load() != nil {
			l.askPeers(ctx)
		}
		l.asked.Store(true)
		for wait.Sleep(ctx, time.Second) {
			if l.inDoubt() {
				l.askPeers(ctx)
			}
		}
	})
	for ; ctx.Err() == nil; wait.Tick(ctx, notaryEvery) {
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

// inDoubt reports that the voter's notary is silent, or that it has none and may have lost the folder that named one.
func (l *notaryLink) inDoubt() bool {
	if n := l.notaries.Load(); n != nil {
		return cmp.Or(n.inUse().Status().Problem, l.node.voter.Status().Notary.Err) != nil
	}
	return !l.node.voter.HoldsListedKey() && l.node.voter.Status().State != consensus.StateRetired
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
			found, err := adminAt(votersOnly{Client: web, self: n.name}, address).FindNotary(ctx, &tallyv1.FindNotaryRequest{})
			if err == nil && l.change(func() error { return l.book.Learn(found.GetAppointment()) }) == nil { // Else the next round tries again.
				l.told.Store(true)
			}
		})
	}
}

// votersOnly takes no answer from a learner, which may lie, or from this voter itself.
type votersOnly struct {
	*http.Client
	self string
	only string // if set, the one voter whose answer counts
}

func (v votersOnly) Do(request *http.Request) (*http.Response, error) {
	response, err := v.Client.Do(request)
	if err != nil {
		return nil, err
	}
	peer, _ := pki.IdentityOf(response.TLS.PeerCertificates[0]) // The handshake has checked it.
	if err := peer.Require(pki.Voter); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	if peer.Name == v.self {
		return nil, errors.Join(voter.ErrAwaitsPeer, response.Body.Close())
	}
	if v.only != "" && peer.Name != v.only {
		return nil, errors.Join(fmt.Errorf("%s answers in place of %s", peer.Name, v.only), response.Body.Close())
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
		if l.allowed() {
			l.book.HeedSetting()
		}
		changes, err = l.book.Reconcile(l.node.replica.Facts())
		// The log names the notary of the listed key, since that is the one to ask after a loss of this disk.
		if n := l.notaries.Load(); n != nil && (l.node.voter.Record() == notary.Binding{} || n.inUse() != n.appointed) {
			changes = nil
		}
		return err
	})
	return changes, err
}

func isProven(s voter.Status) bool { return s.Seat >= 0 && s.Seats[s.Seat].Proven }

func (l *notaryLink) follow() {
	old := l.notaries.Load()
	switch same := old != nil && old.whom == l.book.Notary(); {
	case same && l.book.Former() == appointment.Former{}:
		old.dropFormer()
		return
	case same && l.book.Former() == old.kept, l.book.Notary() == nil:
		return
	}
	l.node.Logger.Info("this voter has a new notary", "address", l.book.Address())
	l.node.voter.SetNotary(l.connect())
	if old != nil {
		old.close()
	}
}

func (l *notaryLink) close() {
	if n := l.notaries.Load(); n != nil {
		n.close()
	}
}

func (l *notaryLink) status(voting voter.Status) *tallyv1.NotaryLink {
	n := l.notaries.Load()
	if n == nil {
		return nil
	}
	client, bound := n.inUse(), voting.Notary.Record.Notary
	s := client.Status()
	link := &tallyv1.NotaryLink{
		Address: s.Address, Name: s.Name, Requests: s.Requests, RequestSeconds: s.RequestTime.Seconds(),
		Vouches:  s.Notary != notary.ID{} && bound == s.Notary && (voting.Notary.Vouched || voting.State == consensus.StateCandidate),
		Stranger: errors.Is(voting.Notary.Err, appointment.ErrStranger), Certificate: certified(l.node.notarised()), Marked: voting.Notary.Marked,
		Assured: voting.Seat >= 0 && voting.Seats[voting.Seat].Assured, SilentSeconds: time.Since(s.Renewed).Seconds(),
	}
	if bound != (notary.ID{}) {
		link.BoundTo = bound[:]
	}
	if client != n.appointed {
		link.NextAddress, link.AppointedName = n.appointed.Status().Address, n.kept.Name
	} else {
		link.AppointedName, link.Reappointed = n.whom.Name(), n.whom.Replaces(l.node.replica.Facts(), l.node.name)
	}
	if keeper := l.node.voter.Keeper(); keeper != (notary.ID{}) && s.Notary != (notary.ID{}) && keeper != s.Notary {
		link.LeftSeconds = new(time.Since(s.Left).Seconds())
	}
	if problem := cmp.Or(s.Problem, voting.Notary.Err); problem != nil {
		link.Problem, link.Away = problem.Error(), errors.Is(problem, notary.ErrAway)
	}
	return link
}

func (c voterControl) FindNotary(voter string) []byte {
	return c.replica.Facts().Get(verify.FactNotary, voter).Value
}
