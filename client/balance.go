package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// Balance is an account at a verified index.
type Balance struct {
	ledger.Account
	Verified Verified
	// Proved is the same account, or its absence. It is nil if the balance is a node's word, or a branch's.
	Proved *ProvedAccount
}

// ProvedAccount is an account, or its absence, as two voters have agreed that it stood.
type ProvedAccount struct {
	ledger.Account
	Open bool
	// Index is the number of entries that it reflects, and Time that of the last.
	Index uint64
	Time  time.Time
}

// AllProved says whether no part of the balance is a node's word, or a branch's.
func (b Balance) AllProved() bool { return b.Proved != nil && b.Proved.Index >= b.Verified.Index }

func (b *Balance) verified() *Verified { return &b.Verified }

// Balance proves an account of the ledger in the newest state on which two voters agree. A client may read only its owner's.
// The error for an account that is not open is [ErrNotFound], which is proved too.
func (r *Reader) Balance(ctx context.Context, account uint64, fresh Freshness) (Balance, error) {
	if err := r.requireLedger(); err != nil {
		return Balance{}, err
	}
	return believe(ctx, r, fresh, func(ctx context.Context, n *node, d demand) (reply[Balance], error) {
		if d.unproved {
			return unprovedBalance(ctx, n, account, d)
		}
		// A node without attestations waits for a state hash instead.
		request := &tallyv1.GetBalanceRequest{Account: &account, Attest: true, ProvedIndex: d.MinIndex, Wait: d.MaxStaleness > 0}
		said, err := r.balanceAt(ctx, n, request, d.Freshness)
		if err != nil {
			return reply[Balance]{}, err
		}
		b, err := said.proved(d.Freshness)
		return b.reply(account), err
	})
}

func unprovedBalance(ctx context.Context, n *node, account uint64, d demand) (reply[Balance], error) {
	response, err := n.ledger.GetBalance(ctx, &tallyv1.GetBalanceRequest{Freshness: d.atOnce(), Account: &account})
	if err != nil {
		return reply[Balance]{}, err
	}
	var b Balance
	if b.Verified, err = stated(response.GetVerified(), d.Freshness); err == nil {
		err = unverified(b.fill(account, response, nil))
	}
	a := reply[Balance]{value: b, open: &claim{what: fmt.Sprintf("the state of account %d", account)}}
	if response.GetAccount() == nil {
		a.absent = noAccount(account, b.Verified)
	}
	return a, err
}

// reply is that of a balance which is all proved.
func (b Balance) reply(account uint64) reply[Balance] {
	if b.Proved == nil || b.Proved.Open {
		return reply[Balance]{value: b}
	}
	return reply[Balance]{value: b, absent: noAccount(account, b.Verified)}
}

// ProvedBalance is Balance by a state hash, which a statement can rest on too. It waits for the next, which takes about a second.
// With only a MinIndex it waits for none past that: a node that has moved on since its state hash proves the account as it does for Balance.
func (r *Reader) ProvedBalance(ctx context.Context, account uint64, fresh Freshness) (Balance, error) {
	said, err := r.hashedBalance(ctx, account, pastAllShown, fresh)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return Balance{}, err
	}
	b, _ := said.proved(Freshness{}) // hashedBalance has held it to the freshness.
	return b, b.reply(account).absent
}

func noAccount(account uint64, verified Verified) error {
	return fmt.Errorf("%w: account %d is not open at verified index %d", ErrNotFound, account, verified.Index)
}

// balanceAnswer is a checked balance with what it was checked from. Only its Proved part may be relied on:
// the Account may be newer, on the node's word.
type balanceAnswer struct {
	Balance
	basis
	rows        *verify.ProvedState
	certificate *verify.Certificate
	response    *tallyv1.GetBalanceResponse
}

// proved leaves only what the rows prove, if that is fresh enough.
func (a balanceAnswer) proved(fresh Freshness) (Balance, error) {
	if a.Verified.Branch != "" { // It has been held to the freshness.
		return a.Balance, nil
	}
	verified, err := provedAt(a.rows, a.certificate, fresh)
	return Balance{a.Proved.Account, verified, a.Proved}, err
}

const (
	// asFreshAsAsked has hashedBalance wait for a state hash that meets the read's freshness.
	asFreshAsAsked = math.MaxUint64
	// pastAllShown also has the proof reach the node's verified index, so that the balance is no older than any answer before it.
	pastAllShown = asFreshAsAsked - 1
)

// hashedBalance waits for a state hash over at least so many entries. The error is [ErrNotFound] if the account was not open there.
func (r *Reader) hashedBalance(ctx context.Context, account, least uint64, fresh Freshness) (balanceAnswer, error) {
	if err := r.requireLedger(); err != nil {
		return balanceAnswer{}, err
	}
	waits := least == pastAllShown && (fresh.Barrier || fresh.MaxStaleness > 0) // A barrier that has passed leaves only a MinIndex.
	return askFresh(ctx, r, fresh, func(ctx context.Context, n *node, fresh Freshness) (balanceAnswer, error) {
		request, needed := &tallyv1.GetBalanceRequest{Account: &account, ProvedIndex: least}, Freshness{MinIndex: least}
		if least >= pastAllShown {
			request.ProvedIndex, request.Wait, needed = max(fresh.MinIndex, 1), waits || fresh.MinIndex == 0 || fresh.MaxStaleness > 0, fresh
		}
		said, err := r.hashedAt(ctx, n, request, fresh)
		// A node that is cut off gets no next state hash, but has an attestation of what it has shown since the last.
		if err == nil && least == pastAllShown && !n.branch && !request.GetWait() && said.rows.Size() < said.response.GetVerified().GetIndex() {
			said, err = r.balanceAt(ctx, n, &tallyv1.GetBalanceRequest{Account: &account, Attest: true, ProvedIndex: fresh.MinIndex}, fresh)
		}
		if err != nil {
			return balanceAnswer{}, err
		}
		b, err := said.proved(needed)
		if err != nil {
			return balanceAnswer{}, err
		}
		return said, b.reply(account).absent
	})
}

// hashedAt is balanceAt for a request that only a state hash may answer.
func (r *Reader) hashedAt(ctx context.Context, n *node, request *tallyv1.GetBalanceRequest, fresh Freshness) (balanceAnswer, error) {
	said, err := r.balanceAt(ctx, n, request, fresh)
	if err == nil && said.attested != nil {
		err = unverified(errors.New("it gives an attestation in place of a state hash"))
	}
	return said, err
}

// balanceAt asks one node for an account with its proof.
func (r *Reader) balanceAt(ctx context.Context, n *node, request *tallyv1.GetBalanceRequest, fresh Freshness) (a balanceAnswer, _ error) {
	request.Freshness, request.Prove = demand{Freshness: fresh}.atOnce(), true
	response, err := n.ledger.GetBalance(ctx, request)
	if err == nil && response.GetState() == nil && request.GetProvedIndex() == 0 && !n.branch { // It has just started, and has not waited.
		request.ProvedIndex = 1
		response, err = n.ledger.GetBalance(ctx, request)
	}
	if err != nil {
		return a, err
	}
	if a, err = r.checkAccount(ctx, n, request.GetAccount(), response, fresh); err == nil && a.Proved == nil && !n.branch {
		err = r.noRows()
	}
	a.response = response
	return a, err
}

// noRows is the error for an answer that should have proved an account, and has no state that could.
func (r *Reader) noRows() error {
	if r.trust.Switched() {
		return fmt.Errorf("%w: it has no state hash that proves accounts", ErrUnproved)
	}
	return fmt.Errorf("%w: accounts are proved only once tally upgrade finish has been run", ErrUnproved)
}

// checkAccount checks an answer's certificate and basis, and the account under them.
func (r *Reader) checkAccount(ctx context.Context, n *node, account uint64, response provedAccountAnswer, fresh Freshness) (a balanceAnswer, err error) {
	if n.branch {
		return vouchedAccount(ctx, n, account, response, fresh)
	}
	if a.certificate, a.Verified, err = r.certify(ctx, n, response, fresh); err != nil {
		return a, err
	}
	if a.basis, err = r.basisOf(ctx, n, response); err != nil {
		return a, err
	}
	if a.rows, err = a.basis.rows(); err == nil {
		err = a.fill(account, response, a.rows)
	}
	return a, unverified(err)
}

type provedAccountAnswer interface {
	certified
	basedAnswer
	accountAnswer
	GetVerified() *tallyv1.Verified
}

// accountAnswer is an answer about one account.
type accountAnswer interface {
	GetAccount() *tallyv1.Account
	GetRows() []*tallyv1.RowProof
}

// fill checks an answer against a state, which may be nil. It needs Verified.
func (b *Balance) fill(number uint64, answer accountAnswer, state *verify.ProvedState) (err error) {
	a := answer.GetAccount()
	if a != nil {
		b.Account = ledger.Account{
			Number: a.GetNumber(), Owner: a.GetOwner(), Issuing: a.GetIssuing(), Balance: a.GetBalance(), Last: a.GetLast(),
			Asset: a.GetAsset(), Held: a.GetHeld(), Credit: a.GetCredit(), Frozen: a.GetFrozen(), Closed: a.GetClosed(),
		}
		if b.Number != number || b.Last >= b.Verified.Index {
			return fmt.Errorf("it is not account %d at verified index %d", number, b.Verified.Index)
		}
	}
	if state == nil {
		return nil
	}
	if b.Proved, err = checkAccountRows(number, answer.GetRows(), state); err != nil {
		return err
	}
	p := b.Proved
	changedSince := a != nil && b.Last >= p.Index
	sameTerms := p.Owner == b.Owner && p.Asset == b.Asset && p.Issuing == b.Issuing
	switch {
	case p.Index > b.Verified.Index:
	case changedSince && (!p.Open || sameTerms), !changedSince && p.Open == (a != nil) && p.Account == b.Account:
		return nil
	}
	return fmt.Errorf("what it says of account %d contradicts the proved state at index %d", number, p.Index)
}

func checkAccountRows(number uint64, proofs []*tallyv1.RowProof, state *verify.ProvedState) (*ProvedAccount, error) {
	if len(proofs) == 0 {
		return nil, fmt.Errorf("nothing proves account %d or its absence", number)
	}
	rows, allRead, err := checkRows(proofs, state)
	if err != nil {
		return nil, err
	}
	p := &ProvedAccount{Open: proofs[0].GetTable() == ledger.AccountsTable, Index: state.Size(), Time: time.UnixMilli(state.Time()).UTC()}
	at := machine.Slot(proofs[0].GetSlot())
	var fits bool
	if p.Open {
		p.Account, err = rows.Account(at)
		fits = p.Number == number
	} else {
		var gap []byte
		gap, err = rows(proofs[0].GetTable(), at)
		fits = ledger.ShowsAbsent(proofs[0].GetTable(), gap, number)
	}
	if err == nil && (!fits || !allRead()) { // A statement saves the rows, and any text passes for the name of an empty table.
		err = fmt.Errorf("its proof is not about account %d alone", number)
	}
	return p, err
}
