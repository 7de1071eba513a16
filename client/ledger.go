package client

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/ledger"
	"tally/machine"
	"tally/verify"
)

// Balance is an account at a verified index.
type Balance struct {
	ledger.Account
	Verified Verified
	// Proved is the account at the node's newest state hash. What differs from it is the node's word, and so is
	// that nothing else has happened since. It is nil if the node has no state hash under rules 2.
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

// AllProved says whether no part of the balance is the node's word.
func (b Balance) AllProved() bool { return b.Proved != nil && b.Proved.Index >= b.Verified.Index }

// Balance reads an account of the ledger without waiting for a state hash. A client may read only its own.
// It refuses an answer that contradicts the proved part, and behind a barrier a voter confirms the rest. The error for an account that is not open is
// [ErrNotFound], and the Balance then still says how far that is proved.
func (r *Reader) Balance(ctx context.Context, account uint64, fresh Freshness) (Balance, error) {
	answer, err := r.balance(ctx, account, 0, fresh)
	return answer.Balance, err
}

// ProvedBalance is Balance with nothing left to the node's word. It waits for the next state hash, which takes about a second.
// Until a cluster's upgrade is finished, the error is [ErrUnproved].
func (r *Reader) ProvedBalance(ctx context.Context, account uint64, fresh Freshness) (Balance, error) {
	answer, err := r.balance(ctx, account, asFreshAsAsked, fresh)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return Balance{}, err
	}
	p := answer.Proved
	if p == nil {
		return Balance{}, fmt.Errorf("%w: balances are proved only once tally upgrade finish has been run", ErrUnproved)
	}
	b := Balance{p.Account, Verified{Index: p.Index, LogTime: p.Time, Root: answer.state.Log()}, p}
	if !p.Open {
		return b, noAccount(account, b.Verified)
	}
	return b, nil
}

func noAccount(account uint64, verified Verified) error {
	return fmt.Errorf("%w: account %d is not open at verified index %d", ErrNotFound, account, verified.Index)
}

// balanceAnswer is a checked balance with what it was checked from.
type balanceAnswer struct {
	Balance
	certificate *verify.Certificate // nil from the second release
	state       *agreedState
	response    *tallyv1.GetBalanceResponse
}

// oldState is the error for a state hash that is older than was asked for. The second release does not wait for one, so it has not lied.
func oldState(m *tallyv1.StateProof) error {
	kind := ErrUnverified
	if m.GetLayout() == nil {
		kind = ErrUnavailable
	}
	return fmt.Errorf("%w: its state hash is older than was asked for", kind)
}

// asFreshAsAsked has balance wait for a state hash that meets the read's freshness.
const asFreshAsAsked = math.MaxUint64

// balance waits for a state hash over at least so many entries.
func (r *Reader) balance(ctx context.Context, account, least uint64, fresh Freshness) (balanceAnswer, error) {
	if err := r.requireLedger(); err != nil {
		return balanceAnswer{}, err
	}
	barrier := fresh.Barrier
	return askFresh(ctx, r, fresh, func(ctx context.Context, n *node, fresh Freshness) (balanceAnswer, error) {
		said, err := r.balanceAt(ctx, n, account, least, fresh, barrier)
		if err != nil || least > 0 || !barrier || said.AllProved() || !r.checks(n) {
			return said, err
		}
		confirmed, err := r.confirmBalance(ctx, n, said.Balance)
		return balanceAnswer{Balance: confirmed}, err
	})
}

// confirmBalance holds what a learner says of an open account to a voter's word. It gives the voter's balance if the account has moved on since.
func (r *Reader) confirmBalance(ctx context.Context, n *node, said Balance) (Balance, error) {
	known, err := askAgain(ctx, r, n, fmt.Sprintf("the newest state of account %d", said.Number), said, func(ctx context.Context, voter *node) (Balance, error) {
		answer, err := r.balanceAt(ctx, voter, said.Number, 0, Freshness{MinIndex: said.Verified.Index}, false)
		return answer.Balance, err
	})
	if err != nil || known.Last >= said.Verified.Index {
		return known, err
	}
	said.Verified.Unconfirmed = known.Verified.Unconfirmed
	return unless(said, contradiction(said.Account, said.Verified, known.Account))
}

// contradiction compares an account at a verified index with a voter's word from then or later.
func contradiction(said ledger.Account, at Verified, known ledger.Account) error {
	if known.Last >= at.Index || known == said {
		return nil
	}
	return fmt.Errorf("what it says of account %d at verified index %d contradicts a voter", said.Number, at.Index)
}

// balanceAt is one node's part in balance. barrier says that fresh stands for one.
func (r *Reader) balanceAt(ctx context.Context, n *node, account, least uint64, fresh Freshness, barrier bool) (a balanceAnswer, err error) {
	request := &tallyv1.GetBalanceRequest{Freshness: fresh.message(), Account: &account, Prove: true, ProvedIndex: least}
	if least == asFreshAsAsked {
		request.ProvedIndex, request.Wait = max(fresh.MinIndex, 1), fresh.MinIndex == 0 || fresh.MaxStaleness > 0
	}
	if a.response, err = n.ledger.GetBalance(ctx, request); err != nil {
		return a, err
	}
	if request.GetProvedIndex() > 0 && a.response.GetState().GetLayout() == nil || barrier && a.response.GetCertificate() == "" {
		if err := r.learnSwitch(ctx, n, account, barrier); err != nil {
			return balanceAnswer{}, err
		}
	}
	mustProve := r.trust.Switched()
	if a.response.GetCertificate() == "" && !mustProve {
		a.Verified, err = stated(a.response.GetVerified(), fresh) // The second release sends none.
	} else {
		a.certificate, a.Verified, err = r.certify(ctx, n, a.response, fresh)
	}
	if err == nil {
		a.state, err = r.optionalState(ctx, n, a.response.GetState())
	}
	if err == nil {
		err = unverified(a.fill(account, a.response, a.state))
	}
	if !a.AllProved() {
		a.Verified = r.wordOf(n, a.Verified)
	}
	current := least == asFreshAsAsked && a.Proved != nil
	if err == nil && current {
		err = fresh.admits(a.state.Time())
	}
	switch least := request.GetProvedIndex(); {
	case err != nil:
		return balanceAnswer{}, err
	case least > 0 && a.Proved == nil && r.trust.Switched(): // The answer itself may have shown that.
		return balanceAnswer{}, fmt.Errorf("%w: it has no state hash from after the switch", ErrUnproved)
	case a.Proved != nil && a.Proved.Index < least:
		return balanceAnswer{}, oldState(a.response.GetState())
	case a.response.GetAccount() == nil && (current || a.AllProved()):
		return a, noAccount(account, a.Verified)
	case a.response.GetAccount() == nil:
		return a, hearsay{error: noAccount(account, a.Verified), from: n}
	}
	return a, nil
}

func (r *Reader) optionalState(ctx context.Context, n *node, m *tallyv1.StateProof) (*agreedState, error) {
	if m == nil {
		return nil, nil //nolint:nilnil // having no state is not a failure
	}
	return r.provedState(ctx, n, m)
}

// accountAnswer is an answer about one account.
type accountAnswer interface {
	GetAccount() *tallyv1.Account
	GetRows() []*tallyv1.RowProof
}

// fill checks an answer against a state, which may be nil. It needs Verified.
func (b *Balance) fill(number uint64, answer accountAnswer, state *agreedState) (err error) {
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
	if state == nil || state.Rows(ledger.GapsTable) == 0 {
		return nil
	}
	if b.Proved, err = checkRows(number, answer.GetRows(), state.ProvedState); err != nil {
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
	return fmt.Errorf("what it says of account %d contradicts the state hash at index %d", number, p.Index)
}

func checkRows(number uint64, proofs []*tallyv1.RowProof, state verify.ProvedState) (*ProvedAccount, error) {
	if len(proofs) == 0 {
		return nil, fmt.Errorf("nothing proves account %d or its absence", number)
	}
	checked := make([][]byte, len(proofs))
	for i, m := range proofs {
		proof, err := proofpb.ToRow(m)
		if err == nil {
			checked[i], err = state.CheckRow(proof)
		}
		if err != nil {
			return nil, err
		}
	}
	rows := ledger.Rows(func(table string, at machine.Slot) ([]byte, error) {
		for i, m := range proofs {
			if m.GetTable() == table && m.GetSlot() == uint64(at) {
				return checked[i], nil
			}
		}
		return nil, fmt.Errorf("nothing proves row %d of the table %s", at, table)
	})
	p := &ProvedAccount{Open: proofs[0].GetTable() != ledger.GapsTable, Index: state.Size(), Time: time.UnixMilli(state.Time()).UTC()}
	at := machine.Slot(proofs[0].GetSlot())
	var err error
	var fits bool
	if p.Open {
		p.Account, err = rows.Account(at)
		fits = p.Number == number
	} else {
		var gap []byte
		gap, err = rows(ledger.GapsTable, at)
		fits = ledger.GapHas(gap, number)
	}
	if err == nil && !fits {
		err = fmt.Errorf("its proof is not about account %d", number)
	}
	return p, err
}
