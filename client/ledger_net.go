package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/base/pipeline"
	"tally/ledger"
	"tally/verify"
)

// NetQuery asks for the members' positions in an asset, over the entries from Since up to Until.
type NetQuery struct {
	Asset string
	// Since is nil for where the asset's last settled cycle ended, and Until for now.
	Since, Until *Point
	// SettleIn, unless it is nil, is the asset in which the positions are paid. It must have the same decimal places.
	SettleIn *string
	// Accounts choose the one to settle with, for each member that has several in either asset.
	Accounts []uint64
	// Proof, unless it is nil, gets the file that [CheckCycle] verifies offline. It has every account, and every entry of the range without its memo.
	Proof io.Writer
}

// NetCycle is a cycle's proved positions.
type NetCycle struct {
	ledger.Cycle
	// The times that Since and Until stand for, if times were asked for.
	SinceTime, UntilTime time.Time
	Positions            []ledger.Position
	// SettleIn is as in the query. Unless it is nil, Legs settle the positions.
	SettleIn *string
	Legs     ledger.Legs
	// SkipEarlier lets [Client.Settle] book an asset's first cycle though it does not start at index 0. No cycle can then settle the payments before it.
	SkipEarlier bool
}

// entriesPerPart is how many one stream of the log reads. Hashing them is most of the work, so several streams run side by side.
const entriesPerPart = 1 << 16

func netWorkers() int { return min(runtime.GOMAXPROCS(0), 16) }

// Net adds up what the members paid each other. It needs the reader role, and holds the accounts of the two assets in memory.
func (r *Reader) Net(ctx context.Context, query NetQuery) (NetCycle, error) {
	return r.net(r.keepingProofs(ctx), query, entriesPerPart)
}

func (r *Reader) net(ctx context.Context, query NetQuery, stride uint64) (NetCycle, error) {
	head, err := r.cycleHead(ctx, query)
	if err != nil {
		return NetCycle{}, err
	}
	file, netting := newCycleWriter(query.Proof, r.trust), head.netting()
	if err := cmp.Or(file.head(head), r.addAccounts(ctx, netting, head.Until, file), invalid(netting.CheckChosen())); err != nil {
		return NetCycle{}, err
	}
	parts := func(yield func(pipeline.Job[cyclePart]) bool) {
		for from := head.Since; from < head.Until; from += stride {
			stretch := TailQuery{From: from, Until: new(min(from+stride, head.Until)), ReadIn: head.Cluster}
			if !yield(pipeline.Task(func() (cyclePart, error) { return r.netPart(ctx, netting, stretch, query.Proof != nil) })) {
				return
			}
		}
	}
	whole := cyclePart{sums: netting.NewSums(), from: head.Since, until: head.Since}
	for part, err := range pipeline.InOrder(ctx, netWorkers(), parts) {
		if err == nil {
			err = cmp.Or(whole.extend(part), file.write(part.saved))
		}
		if err != nil {
			return NetCycle{}, err
		}
	}
	cycle, err := head.conclude(netting, whole)
	return cycle, cmp.Or(err, file.end())
}

func invalid(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}

// cycleHead fixes a query's range.
func (r *Reader) cycleHead(ctx context.Context, query NetQuery) (head cycleHead, err error) {
	head = cycleHead{Cluster: r.trust.History().Cluster(), Asset: query.Asset, SettleIn: query.SettleIn, Accounts: query.Accounts}
	if !r.readsAll() {
		return head, fmt.Errorf("%w: netting reads every member's payments, and takes the reader role", ErrDenied)
	}
	var now Verified
	last, err := patiently(ctx, r, r.patience, func(ctx context.Context) (last ledger.CycleState, err error) {
		if err = r.checkAssets(ctx, query.Asset, query.SettleIn); err == nil {
			last, now, err = AskLedger[ledger.CycleState](ctx, r, ledger.CycleQuery(query.Asset), Freshness{Barrier: true})
		}
		return last, err
	})
	places := statementReader{Reader: r, patience: r.patience}
	if err == nil {
		head.Since, head.SinceTime, err = places.resolve(ctx, *cmp.Or(query.Since, &Point{Index: last.Until}))
	}
	if err == nil {
		head.Until, head.UntilTime, err = places.resolve(ctx, *cmp.Or(query.Until, &Point{Index: now.Index}))
	}
	switch {
	case err != nil:
	case head.Until > now.Index && head.UntilTime == nil:
		err = fmt.Errorf("%w: the index %d is past the log's end at %d", ErrInvalid, head.Until, now.Index)
	case head.Until < head.Since:
		err = fmt.Errorf("%w: the cycle would end at index %d, before it starts at %d", ErrInvalid, head.Until, head.Since)
	}
	return head, err
}

// checkAssets refuses two in which the same number is another sum of money.
func (r *Reader) checkAssets(ctx context.Context, code string, settleIn *string) error {
	var assets []ledger.Asset
	for _, code := range []string{code, *cmp.Or(settleIn, &code)} {
		asset, _, err := r.Asset(ctx, code, Freshness{Barrier: true})
		if err != nil {
			return err
		} else if !asset.Used {
			return fmt.Errorf("%w: no account holds %s", ErrInvalid, cmp.Or(code, "the unnamed asset"))
		}
		assets = append(assets, asset)
	}
	switch {
	case settleIn != nil && *settleIn == code:
		return fmt.Errorf("%w: payments have already moved their own asset, so a cycle is settled in another", ErrInvalid)
	case assets[0].Decimals != assets[1].Decimals:
		return fmt.Errorf("%w: %s has %d decimal places and %s has %d, so one cannot settle the other", ErrInvalid, code, assets[0].Decimals, *settleIn, assets[1].Decimals)
	}
	return nil
}

// addAccounts reads each page at an index of its own. That will do, since an account never changes its slot, owner or asset.
func (r *Reader) addAccounts(ctx context.Context, netting *ledger.Netting, until uint64, file *cycleWriter) error {
	read := func(start uint64) (AccountsPage, error) {
		return r.accountsPage(ctx, &tallyv1.ListAccountsRequest{Start: start, Limit: proofpb.MaxListed, Wait: start == 0}, Freshness{MinIndex: until})
	}
	first, err := read(0)
	if err != nil {
		return err
	}
	pages := func(yield func(pipeline.Job[AccountsPage]) bool) {
		more := yield(pipeline.Task(func() (AccountsPage, error) { return first, nil }))
		for start := uint64(proofpb.MaxListed); more && start < first.end; start += proofpb.MaxListed {
			more = yield(pipeline.Task(func() (AccountsPage, error) { return read(start) }))
		}
	}
	for page, err := range pipeline.InOrder(ctx, readsAhead, pages) {
		if err == nil {
			err = file.accounts(page)
		}
		if err != nil {
			return err
		}
		for _, a := range page.Accounts {
			netting.Add(a)
		}
	}
	return nil
}

// cyclePart is the payments of consecutive entries, between two roots of the log.
type cyclePart struct {
	sums          ledger.Sums
	from, until   uint64
	before, after verify.Hash
	saved         []byte
}

func partOf(netting *ledger.Netting, batch Batch) cyclePart {
	part := cyclePart{sums: netting.NewSums(), from: batch.First, until: batch.First + uint64(len(batch.Outcomes)), before: batch.before, after: batch.after}
	for i, outcome := range batch.Outcomes {
		if batch.Entries.Kind(i) == verify.KindCommand {
			part.sums.Add(postedEntry(0, batch.Entries.Entry(i), verify.ParseOutcome(outcome)).Postings)
		}
	}
	return part
}

func (p *cyclePart) extend(next cyclePart) error {
	if p.from == p.until {
		p.before, p.after = next.before, next.before
	}
	if next.from != p.until || next.before != p.after {
		return unverified(fmt.Errorf("the entries from %d on do not follow those up to %d", next.from, p.until))
	}
	p.sums.Merge(next.sums)
	p.until, p.after = next.until, next.after
	return nil
}

func (r *Reader) netPart(ctx context.Context, netting *ledger.Netting, query TailQuery, saving bool) (cyclePart, error) {
	part := cyclePart{sums: netting.NewSums(), from: query.From, until: query.From}
	for batch, err := range r.Tail(ctx, query) {
		if err == nil {
			err = part.extend(partOf(netting, batch))
		}
		if err == nil && saving {
			part.saved, err = appendEntries(part.saved, batch)
		}
		if err != nil {
			return part, err
		}
	}
	return part, nil
}

// ErrSettled means that a cycle does not start where its asset's last one ended. Some of it is settled, or it would skip payments.
var ErrSettled = errors.New("the cycle is out of turn")

// ErrSkips means that an asset's first cycle would leave the earlier payments unsettled for good. See [NetCycle].SkipEarlier.
var ErrSkips = errors.New("the cycle would skip earlier payments")

func (c *Client) checkFirst(ctx context.Context, cycle NetCycle) error {
	if cycle.Since == 0 || cycle.SkipEarlier {
		return nil
	}
	last, _, err := AskLedger[ledger.CycleState](ctx, c.Reader, ledger.CycleQuery(cycle.Asset), Freshness{Barrier: true})
	if err == nil && last.Entry == 0 {
		return fmt.Errorf("%w: it would be its asset's first and starts at index %d, so no cycle could settle those before it", ErrSkips, cycle.Since)
	}
	return err
}

// Settle books a cycle's legs under a reference, as the issuer. It is safe to call again, also after [ErrUnknown]: the ledger settles a cycle once.
// If that was done before, the code is [ledger.Duplicate], and the Booking has only that and its Outcome.Entry.
// After a refusal, give that Booking's Index as after.
func (c *Client) Settle(ctx context.Context, cycle NetCycle, reference ledger.Reference, after uint64, memo string) (Booking, error) {
	unknown := Booking{Outcome: ledger.Result{Code: ledger.Unknown}}
	prepare := ledger.Prepare{Cycle: cycle.Cycle, Legs: ledger.PaymentsOf(cycle.Legs)}
	if cycle.SettleIn == nil {
		return unknown, fmt.Errorf("%w: the cycle was netted with no asset to settle in", ErrInvalid)
	}
	if err := cmp.Or(invalid(reference.Check()), c.checkAssets(ctx, cycle.Asset, cycle.SettleIn), c.checkFirst(ctx, cycle)); err != nil {
		return unknown, err
	}
	booking, err := c.Book(ctx, prepare, "")
	if err == nil && booking.Outcome.Code == ledger.OK {
		settle := ledger.Settle{Cycle: cycle.Cycle, Prepared: booking.Index}
		booking, err = c.Book(ctx, ledger.Referenced{Reference: reference, Command: settle, After: after}, memo)
	}
	if code := booking.Outcome.Code; err != nil || code != ledger.WrongCycle && code != ledger.ReferenceReused {
		return booking, err
	}
	// An earlier try may have been booked, even between this one's two commands.
	switch last, _, err := AskLedger[ledger.CycleState](ctx, c.Reader, ledger.CycleQuery(cycle.Asset), Freshness{MinIndex: booking.Index + 1}); {
	case err != nil:
		return unknown, err
	case last.Since == cycle.Since && last.Until == cycle.Until:
		return Booking{Outcome: ledger.Result{Code: ledger.Duplicate, Entry: last.Entry}}, nil
	case last.Entry != 0 && last.Until != cycle.Since:
		return booking, fmt.Errorf("%w: it starts at index %d, and entry %d has settled up to %d", ErrSettled, cycle.Since, last.Entry, last.Until)
	}
	return booking, nil
}
