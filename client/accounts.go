package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/base/pipeline"
	"tally/internal/credentials/pki"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// AccountsQuery asks for a list of accounts.
type AccountsQuery struct {
	// Owner, if it is empty, means all that the credential may read. Another name's accounts take the reader role.
	Owner string
	// Asset, unless it is nil, leaves out the accounts of other assets. Empty is the unnamed asset.
	Asset *string
	// Start is the Next of an earlier page.
	Start uint64
	// Limit is the most accounts to list, or zero for all.
	Limit int
}

// AccountsPage is a part of a list, with no account missing.
type AccountsPage struct {
	Accounts []ledger.Account
	// Next is where the list goes on, or nil at its end.
	Next     *uint64
	Verified Verified

	slots []uint64 // of the accounts
	end   uint64   // the number of all accounts at the verified index
	// These prove it in a file.
	state  *agreedState
	tables []*tallyv1.TableProof
}

func (p *AccountsPage) verified() *Verified { return &p.Verified }

// Accounts lists accounts in the order of their opening, all as they stood at one state hash. A page may be empty.
// It waits for one that covers all that the node has shown, which takes about a second. A list of several pages comes from one node, and is [ErrUnavailable] if that fails
// or has no room to keep the state, or if the caller pauses for 30 s. [Config].Patience limits the wait for each page.
func (r *Reader) Accounts(ctx context.Context, query AccountsQuery, fresh Freshness) iter.Seq2[AccountsPage, error] {
	return func(yield func(AccountsPage, error) bool) {
		if err := r.listAccounts(r.keepingProofs(ctx), query, fresh, yield); err != nil {
			yield(AccountsPage{}, err)
		}
	}
}

func (r *Reader) readsAll() bool { return r.transport.Identity().Roles.Has(pki.Reader | pki.Node) }

// Scope is the one owner whose accounts the credential may read. It is empty if the credential may read everything.
func (r *Reader) Scope() string {
	if r.readsAll() {
		return ""
	}
	return verify.Owner(r.transport.Identity().Name)
}

func (r *Reader) listAccounts(ctx context.Context, query AccountsQuery, fresh Freshness, yield func(AccountsPage, error) bool) error {
	if query.Limit < 0 {
		return fmt.Errorf("%w: the limit is %d", ErrInvalid, query.Limit)
	} else if err := r.requireLedger(); err != nil {
		return err
	}
	request := &tallyv1.ListAccountsRequest{Owner: cmp.Or(query.Owner, r.Scope()), Start: query.Start, Limit: proofpb.MaxListed, Wait: true}
	if countable := request.GetOwner() != "" && query.Start == 0; query.Asset == nil && query.Limit > 0 && !countable {
		request.Limit = uint32(min(query.Limit, proofpb.MaxListed))
	}
	limit := query.Limit
	first, err := r.accountsPage(ctx, request, fresh)
	if err != nil {
		return err
	} else if page, last := first.narrow(&query); last {
		yield(page, nil)
		return nil
	}
	// Many nodes are asked during the wait for a state hash, and only one should bear the cost of keeping it. So the list begins again.
	request.Keep, request.Wait, query.Limit = true, false, limit
	for page, err := range pipeline.InOrder(ctx, readsAhead, r.keptPages(ctx, request, Freshness{MinIndex: first.Verified.Index})) {
		if err != nil {
			return err
		} else if page, last := page.narrow(&query); !yield(page, nil) || last {
			break
		}
	}
	return nil
}

// readsAhead is how many pages of accounts, or batches of postings, are read and checked while the caller has one.
const readsAhead = 4

// keptPages reads all pages at the index of the first. Those of all accounts start at known slots, so they are read side by side.
func (r *Reader) keptPages(ctx context.Context, request *tallyv1.ListAccountsRequest, fresh Freshness) iter.Seq[pipeline.Job[AccountsPage]] {
	return func(yield func(pipeline.Job[AccountsPage]) bool) {
		var end uint64
		for end == 0 || request.GetOwner() != "" {
			page, err := r.accountsPage(ctx, request, fresh)
			if !yield(pipeline.Task(func() (AccountsPage, error) { return page, err })) || err != nil || page.Next == nil {
				return
			}
			request.Start, request.AtIndex, end = *page.Next, page.Verified.Index, page.end
		}
		for ; request.GetStart() < end; request.Start += uint64(request.GetLimit()) {
			if own := proto.CloneOf(request); !yield(pipeline.Task(func() (AccountsPage, error) { return r.accountsPage(ctx, own, fresh) })) {
				return
			}
		}
	}
}

// narrow leaves the accounts that a query asks for, and takes them off its limit.
func (p *AccountsPage) narrow(query *AccountsQuery) (_ AccountsPage, last bool) {
	kept := p.Accounts[:0]
	for i, a := range p.Accounts {
		if query.Asset != nil && a.Asset != *query.Asset {
			continue
		} else if query.Limit > 0 && len(kept) == query.Limit {
			p.Next = &p.slots[i]
			break
		}
		kept = append(kept, a)
	}
	if last = p.Next == nil; query.Limit > 0 {
		query.Limit -= len(kept)
		last = last || query.Limit == 0
	}
	return AccountsPage{Accounts: kept, Next: p.Next, Verified: p.Verified}, last
}

var errLeftOut = fmt.Errorf("%w: it leaves out an account that two voters list", ErrUnverified)

// leftOutError is errLeftOut with the node that did so.
type leftOutError struct{ by *node }

func (e leftOutError) Error() string { return fmt.Sprintf("node %s: %v", e.by.address, errLeftOut) }
func (e leftOutError) Unwrap() error { return errLeftOut }

func (r *Reader) accountsPage(ctx context.Context, request *tallyv1.ListAccountsRequest, fresh Freshness) (AccountsPage, error) {
	request = proto.CloneOf(request) // A node that has lost the race may still be reading it.
	return patiently(ctx, r, r.patience, func(ctx context.Context) (page AccountsPage, err error) {
		var caught sync.Map // An honest node waits for a state hash, so one that was caught would win the race again.
		for range r.candidates() {
			page, err = believe(ctx, r, fresh, func(ctx context.Context, n *node, d demand) (reply[AccountsPage], error) {
				if _, lied := caught.Load(n); lied {
					return reply[AccountsPage]{}, errLeftOut
				}
				page, whole, err := r.accountsAt(ctx, n, request, d.Freshness)
				if err != nil || whole {
					return reply[AccountsPage]{value: page}, err
				}
				return r.partOfOwner(request, page, n), nil
			})
			lie, leftOut := errors.AsType[leftOutError](err)
			if !leftOut {
				break
			}
			caught.Store(lie.by, nil)
			r.moveOn(r.arrive())
		}
		return page, err
	})
}

// partOfOwner is the answer of a page whose accounts are proved. Only the count of all that an owner has shows
// that none is missing, so two voters must list the same. An account never changes its slot or its owner.
func (r *Reader) partOfOwner(request *tallyv1.ListAccountsRequest, page AccountsPage, from *node) reply[AccountsPage] {
	claimOf := func(slots []uint64) *claim {
		return &claim{what: fmt.Sprintf("that no account of %q is left out", request.GetOwner()), text: fmt.Sprint(slots), at: page.Verified, lasting: true}
	}
	return reply[AccountsPage]{value: page, open: claimOf(page.slots), ofVoters: func(ctx context.Context, voter *node, _ demand) (reply[AccountsPage], error) {
		same := &tallyv1.ListAccountsRequest{Owner: request.GetOwner(), Start: request.GetStart(), Limit: request.GetLimit()}
		theirs, _, err := r.accountsAt(ctx, voter, same, Freshness{MinIndex: page.Verified.Index})
		slots := append(theirs.slots, *cmp.Or(theirs.Next, &theirs.end)) //nolint:gocritic // theirs is not used again
		before, _ := slices.BinarySearch(slots, *cmp.Or(page.Next, &page.end))
		a := reply[AccountsPage]{value: page, open: claimOf(slots[:before])}
		if !slices.Equal(slots[:before], page.slots) {
			a.absent = leftOutError{from}
		}
		return a, err
	}}
}

// accountsAt checks one node's page. whole says that it is also proved to lack nothing.
func (r *Reader) accountsAt(ctx context.Context, n *node, request *tallyv1.ListAccountsRequest, fresh Freshness) (page AccountsPage, whole bool, _ error) {
	request = proto.CloneOf(request)
	request.Freshness, request.Prove = fresh.message(), true
	response, err := n.ledger.ListAccounts(ctx, request)
	if err != nil {
		return page, false, n.orLacking(err)
	}
	certificate, _, err := r.certify(ctx, n, response, fresh)
	if err != nil {
		return page, false, err
	}
	state, err := r.provedState(ctx, n, response.GetState())
	switch at := request.GetAtIndex(); {
	case err != nil:
	case state.Rows(ledger.GapsTable) == 0:
		err = r.noRows()
	case at != 0 && at != state.Size():
		err = unverified(fmt.Errorf("it lists the accounts at index %d, not %d", state.Size(), at))
	default:
		page.Verified, err = provedAt(&state.ProvedState, certificate, fresh)
	}
	if err != nil {
		return page, false, err
	}
	page.state, page.tables = state, response.GetTables()
	owner, err := page.fill(response.GetTables(), &state.ProvedState)
	if err == nil {
		whole, err = page.answers(request, owner, response.Next)
	}
	return page, whole, unverified(err)
}

// fill takes the accounts that tables prove, and gives the first owner that they do.
func (p *AccountsPage) fill(messages []*tallyv1.TableProof, state *verify.ProvedState) (owner ledger.Owner, err error) {
	tables := map[string]verify.TableProof{}
	for _, m := range messages {
		if tables[m.GetTable()], err = proofpb.ToTable(m); err == nil {
			err = state.CheckTable(tables[m.GetTable()])
		}
		if err != nil {
			return owner, err
		}
	}
	rows := ledger.Rows(func(table string, at machine.Slot) ([]byte, error) { return tables[table].Row(uint64(at)), nil })
	p.slots, p.end = tables[ledger.AccountsTable].Slots, state.Rows(ledger.AccountsTable)
	p.Accounts = make([]ledger.Account, len(p.slots))
	for i := 0; i < len(p.slots) && err == nil; i++ {
		p.Accounts[i], err = rows.Account(machine.Slot(p.slots[i]))
	}
	if slots := tables[ledger.OwnersTable].Slots; len(slots) > 0 && err == nil {
		return rows.Owner(machine.Slot(slots[0]))
	}
	return owner, err
}

// answers checks that proved accounts are those that were asked for, and sets Next. next is the node's word.
func (p *AccountsPage) answers(request *tallyv1.ListAccountsRequest, owner ledger.Owner, next *uint64) (whole bool, _ error) {
	start, count := min(request.GetStart(), p.end), uint64(len(p.slots))
	switch name, numbers := request.GetOwner(), request.GetNumbers(); {
	case len(numbers) > 0: // They are sorted, and known to be open.
		unasked := func(a ledger.Account) bool { _, asked := slices.BinarySearch(numbers, a.Number); return !asked }
		if len(numbers) == len(p.Accounts) && !slices.ContainsFunc(p.Accounts, unasked) {
			return true, nil
		}
	case name == "":
		if start+count < p.end {
			p.Next = new(start + count)
		}
		if count == min(uint64(request.GetLimit()), p.end-start) && (count == 0 || p.slots[0] == start && p.slots[count-1] == start+count-1) {
			return true, nil
		}
	case slices.ContainsFunc(p.Accounts, func(a ledger.Account) bool { return a.Owner != name }), count > 0 && p.slots[0] < start:
	case owner.Name == name && owner.Accounts == count:
		return true, nil
	case next == nil || count == uint64(request.GetLimit()) && p.slots[count-1] < *next && *next < p.end:
		p.Next = next
		return false, nil
	}
	return false, errors.New("it does not list the accounts that were asked for")
}
