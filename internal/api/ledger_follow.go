package api

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/gen/tallyv1/tallyv1connect"
	"tally/internal/api/owners"
	"tally/internal/api/proofpb"
	"tally/internal/net/transport"
	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
)

const (
	// followHeartbeat is a little longer than the time between state hashes, so that a busy log needs none.
	followHeartbeat = 1250 * time.Millisecond
	// rowsPerUpdate is how many accounts one update proves. It is built whole, so that no slow caller holds a state.
	rowsPerUpdate = 1024
	// linesPerRow is how many lines of other accounts cost about as much as proving one account again.
	linesPerRow = 16
	// maxResumedLines bounds the first update of a caller that was away, which must hold its links until the last.
	maxResumedLines = 1 << 16
)

// follower is one call of Follow.
type follower struct {
	reading
	request *tallyv1.FollowRequest
	index   *owners.Index
	size    uint64 // of the last update's state
	updated bool
	stood   uint64 // the log's size at the last wait for a state

	owners   []*followedOwner
	byID     map[owners.ID]*followedOwner
	accounts []followedAccount // as in the request
	turn     int               // the account whose row is looked at next
}

type followedOwner struct {
	owners.Owner
	hasChain bool // the caller has it, as of the last update
	named    int  // how many of its accounts the request names
	// If the request names none: the slots among which its accounts are yet to be sent.
	from, to machine.Slot
}

type followedAccount struct {
	owner *followedOwner // nil while it is not open
	due   bool           // the caller needs its row
}

// Follow implements LedgerService.
func (s *Server) Follow(ctx context.Context, request *tallyv1.FollowRequest, stream tallyv1connect.LedgerServiceFollowServerStream) (err error) {
	s.tails.Add(1)
	defer s.tails.Add(-1)
	f := &follower{request: request, size: request.GetMinIndex(), byID: map[owners.ID]*followedOwner{}}
	if f.reading, err = s.beginProof(ctx, readsOwn, demand{}); err != nil {
		return err
	}
	numbers := request.GetAccounts()
	if len(numbers) > proofpb.MaxFollowed || !slices.IsSorted(numbers) {
		return connect.Errorf(connect.CodeInvalidArgument, "name at most %d accounts, in rising order", proofpb.MaxFollowed)
	}
	f.accounts, f.index = make([]followedAccount, len(numbers)), s.followed.Of(s.Replica)
	transport.LetPause(ctx)
	for {
		if err := f.next(ctx, stream); err != nil {
			return failure(err)
		}
	}
}

// next sends one update, or else a heartbeat.
func (f *follower) next(ctx context.Context, stream tallyv1connect.LedgerServiceFollowServerStream) error {
	state, err := f.awaitState(ctx)
	if err != nil {
		return err
	}
	u, err := f.prepare(ctx, state)
	if state != nil {
		state.Release()
	}
	switch {
	case err != nil:
		return err
	case state == nil:
		return stream.Send(u.part)
	}
	return u.send(ctx, stream)
}

// awaitState gives nil if there is nothing to send yet.
func (f *follower) awaitState(ctx context.Context) (*replica.Proved, error) {
	least := f.size
	switch {
	case ctx.Err() != nil: // A caller that has closed its half of the connection can still be written to.
		return nil, ctx.Err()
	case least == 0:
		return f.awaitProved(ctx, 1)
	case f.updated && !f.owesRows():
		least++
	}
	gate.Rest(ctx)
	waiting, cancel := context.WithTimeout(ctx, followHeartbeat)
	defer cancel()
	// The voters' own entries prompt no state hash. A caller cannot tell many of those from entries that are held back, so a barrier prompts one.
	size := f.Replica.View().Size
	if size == f.stood && size > f.size+proofpb.IdleEntries {
		_, _ = f.Replica.Fresh(waiting, replica.Freshness{Barrier: true}) // If it fails, the heartbeat shows that the node stands still.
	}
	f.stood = size
	state, _ := f.Replica.AwaitProved(waiting, least)
	return state, nil
}

func (f *follower) owesRows() bool {
	return slices.ContainsFunc(f.accounts, func(a followedAccount) bool { return a.due }) ||
		slices.ContainsFunc(f.owners, func(o *followedOwner) bool { return o.from < o.to })
}

// prepare does all of an update that needs the state.
func (f *follower) prepare(ctx context.Context, state *replica.Proved) (_ *update, err error) {
	if f.reading, err = f.beginProof(ctx, readsOwn, demand{}); err != nil {
		return nil, err
	}
	if !f.index.Current() {
		return nil, errors.New("this node has replaced its state; call again")
	}
	if state != nil {
		if err := f.exposeState(ctx, state.Size); err != nil {
			return nil, err
		}
	}
	f.verified() // Its certificate counts as shown.
	u := &update{follower: f, part: &tallyv1.FollowResponse{Certificate: f.note()}}
	if state == nil {
		return u, nil
	}
	if u.evidence, err = f.evidenceOf(&replica.Confirmed{State: state}); err != nil {
		return nil, err
	}
	u.part.State = u.evidence.state
	switch {
	case state.Len(ledger.GapsTable) == 0: // It is from before the switch, which the caller can see.
	case len(f.accounts) == 0:
		err = u.prepareOwner(ctx, state)
	default:
		err = u.prepareAccounts(ctx, state)
	}
	f.size, f.updated = state.Size, true
	return u, err
}

// prepareOwner is for a caller that follows all that it owns.
func (u *update) prepareOwner(ctx context.Context, state *replica.Proved) error {
	most := proofpb.MaxUpdateLines
	if len(u.owners) == 0 {
		owner, found, err := u.index.Named(state, u.caller.Name)
		if err != nil || !found {
			return errors.Join(err, connect.Errorf(connect.CodeUnavailable, "%q owns no account at verified index %d", u.caller.Name, state.Size))
		}
		u.follow(owner).hasChain, most = u.request.GetResume(), maxResumedLines
	}
	o := u.owners[0]
	chained, err := u.addChain(ctx, state, o, most)
	switch {
	case err != nil:
		return err
	case !o.hasChain:
		return errors.New("an owner can be followed only once tally upgrade finish has been run")
	case !chained:
		o.from, o.to = 0, state.Len(ledger.AccountsTable)
	}
	if o.from == o.to {
		return nil
	}
	slots, err := u.index.Accounts(state, o.ID, o.from, o.to, rowsPerUpdate, pause(ctx))
	if o.from = o.to; len(slots) == rowsPerUpdate {
		o.from = slots[len(slots)-1] + 1
	}
	for i := 0; i < len(slots) && err == nil; i++ {
		rows := rowReader{rows: state.Rows(), prove: true}
		var account ledger.Account
		if account, err = ledger.Rows(rows.read).Account(slots[i]); err == nil {
			err = u.addRows(ctx, account.Number, rows.proofs)
		}
	}
	return err
}

// prepareAccounts is for a caller that has named accounts. It gets an owner's chain unless its accounts' rows cost less.
func (u *update) prepareAccounts(ctx context.Context, state *replica.Proved) error {
	chained := map[*followedOwner]bool{}
	for _, o := range u.owners {
		var err error
		if chained[o], err = u.addChain(ctx, state, o, min(rowsPerUpdate+linesPerRow*o.named, proofpb.MaxUpdateLines-len(u.lines))); err != nil {
			return err
		}
	}
	for i, a := range u.accounts {
		u.accounts[i].due = a.due || !chained[a.owner] && (!u.updated || state.Size > u.size)
	}
	var places []int
	var numbers []uint64
	for looked := 0; looked < len(u.accounts) && len(places) < rowsPerUpdate; looked++ {
		if u.accounts[u.turn].due {
			places, numbers = append(places, u.turn), append(numbers, u.request.GetAccounts()[u.turn])
		}
		u.turn = (u.turn + 1) % len(u.accounts)
	}
	slots, err := u.index.Locate(numbers)
	for i := 0; i < len(slots) && err == nil; i++ {
		err = u.addAccount(ctx, state, &u.accounts[places[i]], numbers[i], slots[i])
	}
	return err
}

func (u *update) addAccount(ctx context.Context, state *replica.Proved, a *followedAccount, number uint64, now ledger.Slots) error {
	rows := rowReader{rows: state.Rows(), prove: true}
	account, err := rows.account(number, ledger.Location{Open: now.Open, Slot: now.Row}, u.Replica)
	if err != nil {
		return err
	}
	if a.due = false; account != nil && a.owner == nil {
		if !u.caller.ReadsAll && account.GetOwner() != u.caller.Name {
			return connect.Errorf(connect.CodePermissionDenied, "account %d has another owner", number)
		}
		owner, err := u.index.OfTerms(state, now.Terms)
		if a.owner = u.byID[owner.ID]; err == nil && a.owner == nil {
			a.owner = u.follow(owner)
			_, err = u.addChain(ctx, state, a.owner, 0)
		}
		if err != nil {
			return err
		}
		a.owner.named++
	}
	return u.addRows(ctx, number, rows.proofs)
}

func (f *follower) follow(owner owners.Owner) *followedOwner {
	o := &followedOwner{Owner: owner}
	f.owners, f.byID[owner.ID] = append(f.owners, o), o
	return o
}

// addChain adds an owner's row, if it has one. It also adds its lines since the last update, if the caller can check them and they are at most so many.
func (u *update) addChain(ctx context.Context, state *replica.Proved, o *followedOwner, most int) (chained bool, _ error) {
	slot, found, err := u.index.Row(state, o.ID)
	if err != nil || !found {
		return false, err
	}
	var places []owners.Place
	if o.hasChain {
		if places, chained, err = u.index.Lines(state, o.ID, u.size, most, pause(ctx)); err != nil {
			return false, err
		}
	}
	u.lines = slices.Grow(u.lines, len(places))
	for _, place := range places {
		u.lines = append(u.lines, ownedLine{place, uint32(len(u.names))})
	}
	proof, err := state.Prove(ledger.OwnersTable, slot)
	o.hasChain, u.names = true, append(u.names, o.Name)
	u.part.Owners = append(u.part.Owners, &tallyv1.OwnerRow{Row: proofpb.FromRow(proof), Chained: chained})
	return chained, errors.Join(err, gate.Spend(ctx, provedEntryBytes+ownedLineBytes*len(places)))
}

// pause lets other calls have their turn.
func pause(ctx context.Context) func() error { return func() error { return gate.Spend(ctx, 0) } }
