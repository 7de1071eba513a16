package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gate"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/owners"
	"tally/internal/api/proofpb"
	"tally/internal/replica"
	"tally/ledger"
	"tally/machine"
)

const (
	listedBytes = 160 // an account's, in memory
	listedPiece = 512 // accounts between two chances for other calls to have a turn
)

// listing is one call of ListAccounts.
type listing struct {
	reading
	request *tallyv1.ListAccountsRequest
	page    *tallyv1.ListAccountsResponse
	state   *replica.Proved
	rows    ledger.Rows // of that state
	index   *owners.Index
	read    map[string][]uint64 // the slots that the page rests on, by table
}

// ListAccounts implements LedgerService.
func (s *Server) ListAccounts(ctx context.Context, request *tallyv1.ListAccountsRequest) (_ *tallyv1.ListAccountsResponse, err error) {
	l := &listing{request: request, page: new(tallyv1.ListAccountsResponse), read: map[string][]uint64{}}
	if l.reading, err = s.beginProof(ctx, readsOwn, freshness(request.GetFreshness())); err != nil {
		return nil, err
	}
	switch numbered := len(request.GetNumbers()) > 0; {
	case !l.caller.ReadsAll && (numbered || cmp.Or(request.GetOwner(), l.caller.Name) != l.caller.Name):
		return nil, connect.Errorf(connect.CodePermissionDenied, "%q lacks the reader role, so it may list only its own accounts", l.caller.Name)
	case len(request.GetNumbers()) > proofpb.MaxListed, numbered && (request.GetOwner() != "" || request.GetStart() != 0 || request.GetAtIndex() != 0):
		return nil, connect.Errorf(connect.CodeInvalidArgument, `"numbers" has at most %d, and goes with no "owner", "start" or "atIndex"`, proofpb.MaxListed)
	case request.GetProve() && request.Asset != nil:
		return nil, connect.NewError(connect.CodeInvalidArgument, `nothing proves that no account of an "asset" is left out, so choose them yourself`)
	}
	if l.state, err = l.chooseState(ctx); err != nil {
		return nil, err
	}
	defer l.state.Release()
	l.rows, l.index = l.state.CheckedRows(), s.followed.Of(s.Replica)
	if err := l.fill(ctx); err != nil {
		return nil, failure(err)
	}
	if request.GetKeep() && request.GetAtIndex() == 0 && l.page.Next != nil {
		s.kept.keep(l.state, s.Replica.SameState(), func() uint64 { return s.Replica.View().Size })
	}
	return l.page, nil
}

func (l *listing) chooseState(ctx context.Context) (*replica.Proved, error) {
	if at := l.request.GetAtIndex(); at != 0 {
		if state := l.kept.take(at); state != nil {
			return state, nil
		}
		return nil, connect.Errorf(connect.CodeUnavailable, "this node has not kept the state at index %d, or has let it go after a pause of %v or for lack of room; list again", at, keptIdle)
	}
	least := max(l.fresh.MinSize, 1)
	if l.fresh.Barrier || l.fresh.MaxStaleness > 0 || l.request.GetWait() || !l.request.GetProve() { // These accounts are never older than an answer before them.
		least = l.view.Size
	}
	return l.awaitProved(ctx, least)
}

func (l *listing) fill(ctx context.Context) error {
	basis, err := l.state.Basis()
	if err != nil {
		return err
	}
	if !l.request.GetProve() { // A later page of a kept list goes on with the answer that its first page began.
		l.shown.raise(l.state.Size)
		l.page.Verified = &tallyv1.Verified{Index: l.state.Size, LogTimeMs: l.state.Time, Root: basis.State.Log[:]}
	}
	// A caller that checks the state sees this for itself, and a kept state may be a copy without that table.
	if l.state.Len(ledger.GapsTable) == 0 && !l.request.GetProve() && l.request.GetAtIndex() == 0 {
		return connect.NewError(connect.CodeFailedPrecondition, "accounts are listed only once tally upgrade finish has been run")
	}
	slots, err := l.slots(ctx)
	for piece := range slices.Chunk(slots, listedPiece) {
		if err == nil {
			err = errors.Join(gate.Spend(ctx, listedBytes*len(piece)), l.add(piece))
		}
	}
	if err != nil || !l.request.GetProve() {
		return err
	}
	if err := l.exposeState(ctx, l.state.Size); err != nil {
		return err
	}
	l.page.Verified, l.page.Certificate, l.page.State = l.verified(), l.note(), l.bases.encode(basis)
	for _, table := range slices.Sorted(maps.Keys(l.read)) {
		slices.Sort(l.read[table])
		proof, err := l.state.ProveRows(table, slices.Compact(l.read[table]))
		if err = errors.Join(err, gate.Spend(ctx, 0)); err != nil {
			return err
		}
		l.page.Tables = append(l.page.Tables, proofpb.FromTable(proof))
	}
	return l.checkHolder()
}

func (l *listing) row(table string, at machine.Slot) ([]byte, error) {
	l.read[table] = append(l.read[table], uint64(at))
	return l.rows(table, at)
}

func (l *listing) add(slots []machine.Slot) error {
	for _, at := range slots {
		account, err := ledger.Rows(l.row).Account(at)
		if err != nil {
			return err
		}
		if !l.request.GetProve() && (l.request.Asset == nil || account.Asset == l.request.GetAsset()) {
			l.page.Accounts = append(l.page.Accounts, proofpb.FromAccount(account))
		}
	}
	return nil
}

// slots also sets the page's next.
func (l *listing) slots(ctx context.Context) (slots []machine.Slot, err error) {
	end, limit := l.state.Len(ledger.AccountsTable), int(min(cmp.Or(l.request.GetLimit(), defaultPage), proofpb.MaxListed))
	start := machine.Slot(min(l.request.GetStart(), uint64(end)))
	switch {
	case end == 0:
	case len(l.request.GetNumbers()) > 0:
		return l.numberedSlots(ctx)
	case l.request.GetOwner() != "" || !l.caller.ReadsAll:
		slots, err = l.ownersSlots(ctx, start, limit+1)
	default:
		for at := start; at < end && len(slots) <= limit; at++ {
			slots = append(slots, at)
		}
	}
	if len(slots) > limit {
		slots, l.page.Next = slots[:limit], new(uint64(slots[limit]))
	}
	return slots, err
}

// numberedSlots takes its hints from the newest state, which nobody has confirmed. So for a caller that checks no proof, the rows must bear them out.
func (l *listing) numberedSlots(ctx context.Context) (slots []machine.Slot, _ error) {
	numbers, end := l.request.GetNumbers(), l.state.Len(ledger.AccountsTable)
	places, err := l.index.Locate(numbers)
	for i := 0; i < len(places) && err == nil; i++ {
		now := ledger.Location{Open: places[i].Open, Slot: places[i].Row}
		if now.Open && now.Slot < end {
			slots = append(slots, now.Slot)
		}
		if !l.request.GetProve() {
			rows := rowReader{rows: l.state.Rows()}
			_, err = rows.account(numbers[i], now, l.Replica)
			err = errors.Join(err, gate.Spend(ctx, 0))
		}
	}
	return slots, err
}

func (l *listing) ownersSlots(ctx context.Context, start machine.Slot, most int) ([]machine.Slot, error) {
	owner, found, err := l.index.Named(l.state, cmp.Or(l.request.GetOwner(), l.caller.Name))
	if err != nil || !found {
		return nil, err
	}
	at, found, err := l.index.Row(l.state, owner.ID)
	if err == nil && found {
		_, err = l.row(ledger.OwnersTable, at)
	}
	if err != nil {
		return nil, err
	}
	return l.index.Accounts(l.state, owner.ID, start, l.state.Len(ledger.AccountsTable), most, pause(ctx))
}
