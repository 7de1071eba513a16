package client

import (
	"context"
	"errors"
	"fmt"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/internal/base/wire"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// idleAfter reports whether a certificate has nothing past a state but what an idle log has there.
func idleAfter(state uint64, c *verify.Certificate) bool {
	return state <= c.Size && c.Size <= state+proofpb.IdleEntries
}

// update is what a node has proved at one state hash. Its entries are still to be read.
type update struct {
	state       *agreedState
	certificate *verify.Certificate
	before      uint64 // the size of the state of the update before
	owners      []chainedOwner
	accounts    []provedRow
	links       []ledger.Link // of the chained owners, none missing; in the order of their indexes
}

type chainedOwner struct {
	ledger.Owner
	chained bool
}

// provedRow is an account, or its absence.
type provedRow struct {
	*ProvedAccount
	number, slot uint64
}

// updates checks one node's answer to Follow.
type updates struct {
	*Reader
	from    *node
	receive func() (*tallyv1.FollowResponse, error)
	part    *tallyv1.FollowResponse // the newest, less the entries that have been read

	size   uint64
	chains map[string]verify.Hash // as of size
}

// followUpdates gives take each update of one node, until the stream is finished or the node fails. take must read
// the update's entries, and say whether it has got any further. chains are those that the caller has at the request's index.
func (s *streaming) followUpdates(ctx context.Context, n *node, request *tallyv1.FollowRequest, chains map[string]verify.Hash, take func(*updates, *update) (bool, error)) error {
	watch := newSilence(ctx)
	defer watch.end()
	stream, err := n.follows.Follow(watch.ctx, request)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	from := &updates{Reader: s.Reader, from: n, size: request.GetMinIndex(), chains: chains}
	from.receive = func() (*tallyv1.FollowResponse, error) { return receive(watch, stream.Receive) }
	for pace := s.newPace(); !s.stopped; {
		u, err := from.next(ctx)
		further := false
		if err == nil && u.state != nil {
			further, err = take(from, u)
		}
		if err == nil {
			err = pace.note(u.certificate, further, u.state == nil && s.whole && idleAfter(from.size, u.certificate))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// next reads an update up to its entries. One with no state is a heartbeat.
func (s *updates) next(ctx context.Context) (_ *update, err error) {
	if s.part, err = s.receive(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, tailSilence)
	defer cancel()
	u := &update{before: s.size}
	if u.certificate, _, err = s.certify(ctx, s.from, s.part, Freshness{}); err != nil || s.part.GetState() == nil {
		return u, err
	}
	switch u.state, err = s.provedState(ctx, s.from, s.part.GetState()); {
	case err != nil:
		return nil, err
	case u.state.Rows(ledger.GapsTable) == 0:
		return nil, s.noRows()
	case u.state.Size() < s.size:
		return nil, unverified(fmt.Errorf("its state at index %d is older than that at %d", u.state.Size(), s.size))
	}
	if err := errors.Join(u.checkOwners(s.part.GetOwners()), u.checkAccounts(s.part.GetAccounts())); err != nil {
		return nil, unverified(err)
	}
	if err := s.readLinks(u); err != nil {
		return nil, unverified(err)
	}
	s.size, s.chains = u.state.Size(), map[string]verify.Hash{}
	for _, owner := range u.owners {
		s.chains[owner.Name] = owner.Chain
	}
	return u, nil
}

func (u *update) checkOwners(owners []*tallyv1.OwnerRow) error {
	for _, m := range owners {
		rows, _, err := checkRows([]*tallyv1.RowProof{m.GetRow()}, &u.state.ProvedState)
		if err != nil {
			return err
		}
		owner, err := rows.Owner(machine.Slot(m.GetRow().GetSlot()))
		if err != nil {
			return err
		}
		u.owners = append(u.owners, chainedOwner{owner, m.GetChained()})
	}
	return nil
}

func (u *update) checkAccounts(accounts []*tallyv1.AccountRows) error {
	var packer proofpb.RowPacker
	for _, m := range accounts {
		rows := packer.Unpack(m)
		account, err := checkAccountRows(m.GetAccount(), rows, &u.state.ProvedState)
		if err != nil {
			return err
		}
		u.accounts = append(u.accounts, provedRow{account, m.GetAccount(), rows[0].GetSlot()})
	}
	return nil
}

// readLinks takes the links only if they lead from each chained owner's last chain to its proved one.
func (s *updates) readLinks(u *update) (err error) {
	chains := make([]verify.Hash, len(u.owners))
	for i, owner := range u.owners {
		var known bool
		if chains[i], known = s.chains[owner.Name]; owner.chained && !known {
			return fmt.Errorf("it extends a chain of %q that it has not proved", owner.Name)
		}
	}
	for lines, last := 0, uint64(0); ; {
		for links := wire.NewReader(s.part.GetLinks()); links.Len() > 0; {
			owner, link, err := proofpb.ReadLink(links)
			if lines += len(link.Lines); err != nil || lines > proofpb.MaxUpdateLines || link.Index < last || owner >= uint32(len(chains)) || !u.owners[owner].chained {
				return fmt.Errorf("its link after that of entry %d is malformed or out of place", last)
			}
			chains[owner], u.links, last = link.Extend(chains[owner]), append(u.links, link), link.Index
		}
		if s.part.GetLinked() {
			break
		} else if len(s.part.GetLinks()) == 0 {
			return errors.New("a part of its update is empty")
		}
		if s.part, err = s.receive(); err != nil {
			return err
		}
	}
	for i, owner := range u.owners {
		if owner.chained && chains[i] != owner.Chain {
			return fmt.Errorf("its lines of %q from index %d do not lead to the proved chain at %d", owner.Name, u.before, u.state.Size())
		}
	}
	return nil
}

// reachEntry gives the list in which the update's next entry comes first. The caller takes it from there.
func reachEntry[E any](s *updates, list func(*tallyv1.FollowResponse) *[]E) (_ *[]E, err error) {
	if len(*list(s.part)) == 0 {
		if s.part, err = s.receive(); err != nil {
			return nil, err
		}
	}
	if len(*list(s.part)) == 0 {
		return nil, unverified(errors.New("it leaves out an entry"))
	}
	return list(s.part), nil
}
