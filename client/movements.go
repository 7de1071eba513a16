package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/ledger"
	"tally/verify"
)

// Posting is what one entry did to the accounts that a stream follows.
type Posting struct {
	Index     uint64
	Movements map[uint64]Movement // by account
}

// Movements follows accounts from an index on, and yields each entry that touched any of them once a state hash proves it:
// in order, with no gap and no repeat. To resume, pass the last Index plus one. There may be up to 100,000 accounts, which need not be open yet.
// In a successor, an index past the inherited entries is [ErrInvalid]: use [Reader.ResumeMovements].
// A client may follow only its own. It leaves a node that is cut off from the voters, as [Reader.Tail] does.
// It ends with an error if no node has answered for ten seconds, if none has moved on for a minute, or if ctx ends.
// [Config].Patience changes those times.
func (r *Reader) Movements(ctx context.Context, accounts []uint64, from uint64) iter.Seq2[Posting, error] {
	return r.ResumeMovements(ctx, accounts, from, verify.ClusterID{})
}

// ResumeMovements is [Reader.Movements] from an index that was read in the given cluster, as with [TailQuery].ReadIn.
func (r *Reader) ResumeMovements(ctx context.Context, accounts []uint64, from uint64, readIn verify.ClusterID) iter.Seq2[Posting, error] {
	accounts = slices.Compact(slices.Sorted(slices.Values(accounts)))
	return func(yield func(Posting, error) bool) {
		m := &movements{streaming: newStreaming(r), numbers: accounts, accounts: make([]followed, len(accounts)), next: from, given: links{}, yield: yield}
		err := cmp.Or(r.requireLedger(), r.checkCursor(from, readIn))
		if err == nil && (len(accounts) == 0 || len(accounts) > proofpb.MaxFollowed) {
			err = fmt.Errorf("%w: a stream follows 1 to %d accounts, not %d", ErrInvalid, proofpb.MaxFollowed, len(accounts))
		}
		if err == nil {
			err = r.checkReached(ctx, from)
		}
		if err == nil {
			err = m.run(r.keepingProofs(ctx), m.follow)
		}
		if err != nil {
			yield(Posting{}, err)
		}
	}
}

// movements is one call of [Reader.ResumeMovements]. At each state hash a node proves what has become of every account: by its owner's chain,
// which brings the movements too, or else by its row. What a row shows to have moved is read from the account's history.
type movements struct {
	streaming
	numbers  []uint64   // sorted
	accounts []followed // of those
	next     uint64     // all entries before it have been given
	given    links
	yield    func(Posting, error) bool
}

// followed is what is proved of an account.
type followed struct {
	through uint64 // the size of the state at which it stood so
	open    bool
	owner   string
	last    uint64
	linked  bool // the present update's links are all of its movements that are yet to be given
}

func (m *movements) follow(ctx context.Context, n *node) error {
	request := &tallyv1.FollowRequest{Accounts: m.numbers, Attachments: true}
	for _, a := range m.accounts {
		request.MinIndex = max(request.GetMinIndex(), a.through)
	}
	err := m.followUpdates(ctx, n, request, nil, func(from *updates, u *update) (bool, error) { return m.take(ctx, from, u) })
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		n.backends.streamed.Store(nil) // A standstill is now that of the single calls.
		return m.pollRows(ctx, n)
	}
	return err
}

// proved gives the index up to which all accounts are known, and how many are known no further.
func (m *movements) proved() (until uint64, waiting int) {
	until = math.MaxUint64
	for _, a := range m.accounts {
		if a.through < until {
			until, waiting = a.through, 0
		}
		if a.through == until {
			waiting++
		}
	}
	return until, waiting
}

func (m *movements) account(number uint64) *followed {
	if i, found := slices.BinarySearch(m.numbers, number); found {
		return &m.accounts[i]
	}
	return new(followed)
}

// learn moves the accounts on to an update's state.
func (m *movements) learn(u *update) {
	chained := map[string]bool{}
	for _, owner := range u.owners {
		chained[owner.Name] = owner.chained
	}
	for i := range m.accounts {
		a := &m.accounts[i]
		if a.linked = false; a.open && a.through == u.before && chained[a.owner] {
			a.through, a.linked = u.state.Size(), m.next >= u.before
		}
	}
	for _, link := range u.links {
		for _, line := range link.Lines {
			for _, number := range line.Among(m.numbers) {
				m.account(number).last = link.Index
			}
		}
	}
	for _, row := range u.accounts {
		if a := m.account(row.number); row.Index >= a.through {
			a.through, a.open, a.owner, a.last = row.Index, row.Open, row.Owner, row.Last
		}
	}
}

func (m *movements) take(ctx context.Context, from *updates, u *update) (further bool, _ error) {
	before, waited := m.proved()
	m.learn(u)
	until, waiting := m.proved()
	further, m.whole = until > before || waiting <= waited-leastRows, until == u.state.Size()
	moved := map[uint64]uint64{}
	for i, a := range m.accounts {
		if a.open && !a.linked && a.last >= m.next && m.next < until {
			moved[m.numbers[i]] = a.last
		}
	}
	past, err := m.openBacklog(ctx, moved, span{m.next, until}, backlogOptions{bytes: 24 << 20, proofs: true, memos: true})
	if err != nil {
		m.give(Posting{}, err)
		return further, nil
	}
	defer past.close()
	for rest := u.links; !m.stopped; {
		index, any := past.oldest()
		if len(rest) > 0 && (!any || rest[0].Index < index) {
			index = rest[0].Index
		} else if !any {
			break
		}
		n := 0
		for n < len(rest) && rest[n].Index == index {
			n++
		}
		posting := Posting{index, map[uint64]Movement{}}
		if err := m.fill(posting, from, u, rest[:n]); err != nil {
			return false, unverified(err)
		}
		rest = rest[n:]
		if err := past.fill(posting); err != nil || len(posting.Movements) > 0 && m.next <= index && index < until {
			m.give(posting, err)
		}
	}
	m.next = max(m.next, until)
	return further, nil
}

// give yields a posting, or else an error that no other node would mend, and which so ends the stream.
func (m *movements) give(posting Posting, err error) {
	if m.next = posting.Index + 1; err == nil {
		posting, err = m.given.extend(posting)
	} else {
		posting = Posting{}
	}
	m.stopped = !m.yield(posting, err) || err != nil
}

// fill adds the movements in the links of a posting's entry, and reads that entry if the node owes it.
func (m *movements) fill(posting Posting, from *updates, u *update, links []ledger.Link) (err error) {
	var record *Record
	for _, link := range links {
		hidden := link.Sight.Hides(m.readsAll())
		for _, line := range link.Lines {
			for _, number := range line.Among(m.numbers) {
				v := Movement{Hidden: hidden, Lined: true, Proved: true, Time: time.UnixMilli(link.Time).UTC(), Balance: line.Balance, Held: line.Held}
				if !hidden && record == nil {
					if record, err = m.record(from, u, link.Index); err != nil {
						return err
					}
				}
				if v.Index, v.expiry = link.Index, link.Sight == ledger.Expiry; !hidden {
					v.Record = *record
				}
				if v.Step, err = ledger.FollowLine(number, link.Index, line, v.Entry.Command); err != nil {
					return err
				}
				if v.Counterparty = ledger.Counterparty(number, v.Step.Command, v.Result); m.account(number).linked {
					posting.Movements[number] = v
				}
			}
		}
	}
	return nil
}

func (m *movements) record(from *updates, u *update, index uint64) (*Record, error) {
	entries, err := reachEntry(from, func(part *tallyv1.FollowResponse) *[]*tallyv1.Entry { return &part.Entries })
	if err != nil {
		return nil, err
	}
	entry := (*entries)[0]
	if *entries = (*entries)[1:]; entry.GetIndex() != index {
		return nil, fmt.Errorf("it leaves out entry %d", index)
	}
	record, err := pageChecker{memos: true, lost: m.trust.lost(), certificate: u.certificate, basis: basis{hashed: u.state}}.record(entry)
	return &record, err
}

// links holds the last movement that a stream has given of each account.
type links map[uint64]link

type link struct {
	index   uint64
	balance int64
}

// extend refuses a posting that does not follow those. Each is proved, so it is then of another history.
func (l links) extend(p Posting) (Posting, error) {
	for account, m := range p.Movements {
		if last, known := l[account]; known && (m.Step.Opened || m.Step.Previous != last.index || m.Balance-m.Step.Change != last.balance) {
			return Posting{}, fmt.Errorf("%w: entry %d of account %d does not follow entry %d, which this stream has given", ErrConflict, m.Index, account, last.index)
		}
		l[account] = link{m.Index, m.Balance}
	}
	return p, nil
}
