package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/base/wire"
	"tally/ledger"
	"tally/verify"
)

const (
	// ownerPartBytes is about the most that the entries of one OwnerUpdate take.
	ownerPartBytes = 1 << 20
	// leastRows is how many accounts a node must prove at a time, while it owes any, to count as moving on.
	leastRows      = 64
	firstVoterStay = 2 * time.Second
)

// OwnerPosition is how far a whole copy of an owner's accounts has got. The zero value is no copy.
type OwnerPosition struct {
	Index uint64
	Chain verify.Hash
}

// OwnerQuery asks for all that happens to the accounts of the reader's owner.
type OwnerQuery struct {
	From  OwnerPosition
	Memos bool
}

// OwnerEntry is an entry that touched an owner's accounts. Entry and Result are set only if its Sight is [ledger.Shown].
type OwnerEntry struct {
	ledger.Link
	Entry  verify.Entry
	Result []byte
}

// OwnerUpdate is one step of a copy of an owner's accounts. Apply its fields in their order.
type OwnerUpdate struct {
	// Afresh says that entries have been passed over. Start a new copy: all accounts come again, in this update and the next ones.
	Afresh bool
	// Entries are the next that touched the accounts, with none missing. Those since the last state hash may come again.
	// They may open further ones, or touch some that are yet to come.
	Entries []OwnerEntry
	// Verified is zero, like the fields below, if more entries follow before the next state hash.
	Verified Verified
	// Accounts are as they stand at that index.
	Accounts []ledger.Account
	// Whole is set once all accounts have come. It is where to resume.
	Whole *OwnerPosition
}

// FollowOwner keeps a copy of all accounts of the reader's owner up to date, as "tally branch" does.
// All that it yields is proved. It moves between nodes, and ends, as [Reader.Movements] does.
func (r *Reader) FollowOwner(ctx context.Context, query OwnerQuery) iter.Seq2[OwnerUpdate, error] {
	return func(yield func(OwnerUpdate, error) bool) {
		c := &ownerCopy{streaming: newStreaming(r), name: verify.Owner(r.transport.Identity().Name), query: query, yield: yield, voterStay: firstVoterStay}
		c.whole = query.From != OwnerPosition{}
		err := r.requireLedger()
		if err == nil {
			err = c.run(ctx, c.follow)
		}
		if err != nil {
			yield(OwnerUpdate{}, err)
		}
	}
}

// ownerCopy follows what the caller of FollowOwner has.
type ownerCopy struct {
	streaming
	name  string
	query OwnerQuery // From moves on with each update
	yield func(OwnerUpdate, error) bool

	voterStay time.Duration

	// While the copy is not whole: how many accounts it lacks, and the slots that they must lie in.
	// Slots rise, so none counts twice, and an account in a later slot was opened by an entry of the chain.
	lacks, from, to uint64
}

func (c *ownerCopy) follow(ctx context.Context, n *node) error {
	request := &tallyv1.FollowRequest{MinIndex: c.query.From.Index, Resume: c.whole, Attachments: c.query.Memos}
	chains := map[string]verify.Hash{}
	if c.whole {
		chains[c.name] = c.query.From.Chain
	}
	arrived, copying := time.Now(), false
	return c.followUpdates(ctx, n, request, chains, func(from *updates, u *update) (bool, error) {
		if copying && !slices.ContainsFunc(u.owners, func(o chainedOwner) bool { return o.chained }) {
			return false, fmt.Errorf("%w: it starts the copy again before that is whole", ErrUnavailable)
		}
		further, err := c.take(from, u)
		if copying = !c.whole; err == nil && c.whole && c.mayDoBetter(n, u, time.Since(arrived)) {
			err = fmt.Errorf("%w: another node may do better", ErrUnavailable)
		}
		return further, err
	})
}

// mayDoBetter says to leave a node that lags, however steadily, or a voter, which has other work. A whole copy resumes anywhere at little cost.
func (c *ownerCopy) mayDoBetter(n *node, u *update, stayed time.Duration) bool {
	all, voters := c.candidates(), c.voters()
	switch learner := slices.IndexFunc(all, func(t target) bool { return !hasAddress(voters, t.address) }); {
	case !hasAddress(voters, n.address):
		c.voterStay = firstVoterStay
	case learner >= 0 && stayed > c.voterStay: // Trying learners that are still down may take seconds, so it does that ever more seldom.
		c.voterStay, c.goTo = min(4*c.voterStay, tailStandstill), &learner
		return true
	}
	return len(all) > 1 && stayed > tailHeldBack && time.Since(time.UnixMilli(u.state.Time())) > tailSilence
}

func (c *ownerCopy) take(from *updates, u *update) (further bool, err error) {
	if len(u.owners) != 1 || u.owners[0].Name != c.name {
		return false, unverified(fmt.Errorf("it does not prove the row of %q", c.name))
	}
	owner := u.owners[0]
	next := OwnerUpdate{Afresh: !owner.chained}
	if next.Afresh {
		c.lacks, c.from, c.to = owner.Accounts, 0, u.state.Rows(ledger.AccountsTable)
	} else if c.whole {
		c.lacks, c.to = 0, 0
	}
	accounts, err := c.count(u.accounts)
	if err != nil {
		return false, unverified(err)
	}
	size := 0
	for _, link := range u.links {
		entry, err := c.entry(from, link)
		if err != nil {
			return false, err
		}
		const overhead = 512
		next.Entries, size = append(next.Entries, entry), size+overhead+len(entry.Entry.Command)+len(entry.Entry.Attachment)
		if size >= ownerPartBytes {
			if c.stopped = !c.yield(next, nil); c.stopped {
				return true, nil
			}
			next, size = OwnerUpdate{}, 0
		}
	}
	further = u.state.Size() > u.before && c.lacks == 0 || len(accounts) > 0 && (owner.chained || c.lacks == 0 && !c.whole)
	next.Accounts, c.query.From = accounts, OwnerPosition{u.state.Size(), owner.Chain}
	next.Verified, _ = provedAt(&u.state.ProvedState, u.certificate, Freshness{}) // Nothing is asked of it.
	if c.whole = c.lacks == 0; c.whole {
		next.Whole = new(c.query.From)
	}
	c.stopped = !c.yield(next, nil)
	return further, nil
}

// count takes the next of the accounts that the copy lacks.
func (c *ownerCopy) count(rows []provedRow) (accounts []ledger.Account, _ error) {
	if uint64(len(rows)) < min(c.lacks, leastRows) {
		return nil, fmt.Errorf("it holds back %d accounts of %q", c.lacks, c.name)
	}
	for _, row := range rows {
		if !row.Open || row.Owner != c.name || row.slot < c.from || row.slot >= c.to {
			return nil, fmt.Errorf("account %d is not the next of %q", row.number, c.name)
		}
		c.lacks, c.from, accounts = c.lacks-1, row.slot+1, append(accounts, row.Account)
	}
	return accounts, nil
}

func (c *ownerCopy) entry(from *updates, link ledger.Link) (OwnerEntry, error) {
	if link.Sight != ledger.Shown {
		return OwnerEntry{Link: link}, nil
	}
	entries, err := reachEntry(from, func(part *tallyv1.FollowResponse) *[]byte { return &part.LinkedEntries })
	if err != nil {
		return OwnerEntry{}, err
	}
	r := wire.NewReader(*entries)
	e, result, err := proofpb.ReadLinkedEntry(r)
	switch *entries = r.Rest(); {
	case err != nil:
	case ledger.SourceOf(e.Leaf(), result) != link.Source:
		err = errors.New("it is not the one that its link names")
	case c.query.Memos && e.Withheld != nil && !c.trust.lost().Has(link.Index):
		err = errors.New("its attachment is missing")
	}
	if err != nil {
		return OwnerEntry{}, unverified(fmt.Errorf("entry %d: %w", link.Index, err))
	}
	return OwnerEntry{link, e, result}, nil
}
