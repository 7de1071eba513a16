package enrol

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/verify"
)

// catchUpGap is how long one node is not asked again after it was asked about a failed handshake.
const catchUpGap = time.Second

// Keeper keeps one holder's credentials current. It starts nothing, and is safe for concurrent use.
type Keeper struct {
	Credentials *pki.Credentials
	Genesis     verify.Genesis
	Dial        transport.DialFunc // nil means plain TCP
	// Seeds are nodes to ask besides the voters that the keeper knows of.
	Seeds []string
	// Neighbours, if set, gives further ones, for when all those are out of reach.
	Neighbours func() []string
	// History, on a voter, gives its own.
	History func() *verify.History
	// Borrowed keeps a tool that uses a node's folder from writing to it, perhaps as another user.
	Borrowed bool
	// Proved, if set, is given each history that a node has proved.
	Proved func(*verify.History)
	// RowsLast is how long JudgeCallers relies on a caller's row. Zero means five seconds.
	RowsLast time.Duration

	notes    []string    // the paths of a node's notes of the voters
	recalled whereabouts // what they said at its start

	proofs   sync.Mutex // orders the writing of their file
	provedTo atomic.Uint64
	bars     bars
	reminded atomic.Pointer[verify.Hash] // of the last reminder that a voter has settled

	meeting sync.Mutex
	met     *verify.History // what introductions have proved

	mu      sync.Mutex
	voters  verify.Membership // the newest that was seen
	holders map[string]provedRow
	asked   map[string]*asking
}

// Refresh learns the logged trust from some node, renews the certificate if that is due, and tells the voters of revocations that they lack.
func (k *Keeper) Refresh(ctx context.Context) error {
	defer k.Remind(ctx)
	return k.refresh(ctx, k.addresses(), k.Credentials.Logged().Digest())
}

// AskAll learns the logged trust from every node that answers in time, since the first may be on an old disk.
func (k *Keeper) AskAll(ctx context.Context) { k.askEach(ctx, k.addresses(), Request{}) }

func (k *Keeper) askEach(ctx context.Context, addresses []string, request Request) {
	var asking sync.WaitGroup
	defer asking.Wait()
	for _, address := range addresses {
		asking.Go(func() { _ = k.learnFrom(ctx, address, request) }) // One that is down has nothing to say.
	}
}

// AskNeighbours learns the logged trust from a few of those. Each may be as far behind as this node, so all are heard.
func (k *Keeper) AskNeighbours(ctx context.Context) {
	const few = 4
	if k.Neighbours != nil {
		near := k.Neighbours()
		k.askEach(ctx, near[:min(len(near), few)], Request{Have: k.Credentials.Logged().Digest()})
	}
}

// RefreshEvery is how often a user asks for newly logged revocations and CAs. A change that a handshake meets is learned at once.
const RefreshEvery = 30 * time.Second

// refreshPatience is how long a user's process waits for that.
const refreshPatience = 3 * time.Second

// ClaimStale reports whether a user's process that starts should call RefreshBriefly. It says so to one caller only.
func (k *Keeper) ClaimStale() bool {
	return !k.Borrowed && (!pki.AskedWithin(k.Credentials, RefreshEvery) || k.Due() || !k.keptReminder().isEmpty()) && k.Credentials.ClaimRefresh(RefreshEvery)
}

// RefreshBriefly is Refresh for a process that may end soon. A failure counts as having asked, since nodes of the
// second release give no answer, and must not cost each process the wait. Its own calls will say what is wrong.
func (k *Keeper) RefreshBriefly() {
	ctx, cancel := context.WithTimeout(context.Background(), refreshPatience)
	defer cancel()
	_ = k.Refresh(ctx)
	if !k.Borrowed {
		pki.NoteAsked(k.Credentials)
	}
}

func (k *Keeper) refresh(ctx context.Context, addresses []string, have string) error {
	_, err := firstOf(ctx, addresses, func(ctx context.Context, address string) (none struct{}, _ error) {
		return none, k.learnFrom(ctx, address, Request{Have: have})
	})
	if err != nil || k.Borrowed || k.Credentials.Logged().IsEmpty() {
		return err
	}
	// The CA file comes first, so that no crash leaves a certificate beside a file that lacks its CA.
	keepErr := k.Credentials.Keep()
	return errors.Join(keepErr, k.renewIfDue(ctx))
}

func (k *Keeper) learnFrom(ctx context.Context, address string, request Request) error {
	request.Cluster = k.Genesis.ID()
	if len(k.notes) > 0 {
		request.HaveEpoch = new(k.seen().epoch)
	}
	response, err := call(ctx, k.Dial, address, request)
	if len(response.Unlogged) > 0 && len(k.notes) > 0 {
		_, _ = k.KeepUnlogged(response.Unlogged) // They hold all the same, and come again with the next answer.
	}
	if err != nil {
		return err
	}
	rows, history, err := response.proved(k.Genesis)
	if err != nil {
		return fmt.Errorf("%s: %w", address, err)
	}
	logged, err := ParseTrust(rows)
	if err != nil {
		return err
	}
	if k.Follow(history.Membership()); k.Proved != nil {
		k.Proved(history)
	}
	if !logged.IsEmpty() {
		k.Credentials.Learn(logged)
	}
	k.note(rows)
	k.KeepProofs(response)
	return nil
}

// FindHistory asks the nodes until one proves memberships, and a certificate under them, that are as wanted.
func (k *Keeper) FindHistory(ctx context.Context, wanted func(*verify.History, verify.Certificate) bool) (*verify.History, error) {
	first, err := verify.NewHistory(k.Genesis)
	if err != nil {
		return nil, err
	}
	return firstOf(ctx, k.addresses(), func(ctx context.Context, address string) (*verify.History, error) {
		certificate, history, err := AskHistory(ctx, k.Dial, address, first)
		if err != nil {
			return nil, err
		}
		if !wanted(history, certificate) {
			return nil, fmt.Errorf("%s proves no such history", address)
		}
		return history, nil
	})
}

// CatchUp is for [transport.Config]. It asks the node with which a handshake failed for newer trust.
func (k *Keeper) CatchUp(ctx context.Context, address string) bool {
	k.seldom(address, func() {
		k.introduce(ctx, address)
		_ = k.refresh(ctx, k.addresses(address), "") // the next try shows whether it has helped
	})
	return ctx.Err() == nil
}

// seldom runs ask, unless it was begun for the same subject within catchUpGap. Then it waits for that one.
func (k *Keeper) seldom(subject string, ask func()) {
	k.mu.Lock()
	if k.asked == nil {
		k.asked = map[string]*asking{}
	}
	maps.DeleteFunc(k.asked, func(_ string, a *asking) bool { return time.Since(a.began) > catchUpGap })
	a, begun := k.asked[subject]
	if !begun {
		a = &asking{began: time.Now(), done: make(chan struct{})}
		k.asked[subject] = a
	}
	k.mu.Unlock()
	if begun {
		<-a.done
		return
	}
	defer close(a.done)
	ask()
}

// asking is one catch-up, which the handshakes that fail meanwhile share.
type asking struct {
	began time.Time
	done  chan struct{}
}
