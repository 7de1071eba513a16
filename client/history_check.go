package client

import (
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/proofpb"
	"tally/ledger"
	"tally/verify"
)

// pageChecker checks a page under a certificate and a basis that have been checked.
type pageChecker struct {
	account     uint64
	memos       bool
	lost        verify.Lost
	certificate *verify.Certificate
	basis       basis
	branch      string // the address of the branch that sent it, with no proofs
}

// check takes the page's account as it has been checked.
func (c pageChecker) check(balance Balance, response *tallyv1.GetHistoryResponse, start *uint64) (History, error) {
	h := History{Account: balance.Account, Verified: balance.Verified, Proved: balance.Proved, Next: start}
	if response.GetAccount() == nil {
		return h, nil
	}
	if len(response.GetEntries()) == 0 {
		return h, errors.New("a page of history is empty")
	}
	if n := len(response.GetMovements()); n != 0 && n != len(response.GetEntries()) {
		return h, errors.New("a page of history has not one movement for each entry")
	}
	if start == nil {
		h.Next = new(h.Account.Last)
	}
	h.Movements = make([]Movement, 0, len(response.GetEntries()))
	var proof, resultProof [][]byte
	for i, entry := range response.GetEntries() {
		var m *tallyv1.Movement // A statement from before the switch may have none.
		if i < len(response.GetMovements()) {
			m = response.GetMovements()[i]
		}
		proof, resultProof = withShared(entry.GetProof(), m.GetSharedProof(), proof), withShared(entry.GetResultProof(), m.GetSharedResultProof(), resultProof)
		movement, err := c.movement(entry, m, proof, resultProof)
		if err == nil && m != nil && m.Counterparty != nil { // or a saved statement could carry a false one
			err = errors.New("it names a counterparty, which was not asked for")
		}
		if movement.Counterparty = ledger.Counterparty(c.account, movement.Step.Command, movement.Result); err == nil {
			err = h.extend(movement)
		}
		if err != nil {
			return h, fmt.Errorf("entry %d in the history of account %d: %w", entry.GetIndex(), c.account, err)
		}
	}
	return h, nil
}

// withShared adds to a path the last hashes of the one before.
func withShared(own [][]byte, shared uint32, before [][]byte) [][]byte {
	return append(own[:len(own):len(own)], before[len(before)-int(min(uint64(shared), uint64(len(before)))):]...)
}

func (c pageChecker) movement(entry *tallyv1.Entry, m *tallyv1.Movement, proof, resultProof [][]byte) (v Movement, err error) {
	// The answer stays as it came, since a statement saves it.
	ownProof, ownResultProof := entry.GetProof(), entry.GetResultProof()
	entry.Proof, entry.ResultProof = proof, resultProof
	defer func() { entry.Proof, entry.ResultProof = ownProof, ownResultProof }()

	v.Index, v.Hidden, v.Lined = entry.GetIndex(), m.GetHidden(), m.GetProof() != nil
	state := c.basis.over(v.Index)
	v.Proved, v.branch = state != nil, c.branch
	if v.Hidden && (!v.Lined || !proto.Equal(entry, &tallyv1.Entry{Index: v.Index, Proof: proof, ResultProof: resultProof})) {
		return v, errors.New("it is hidden, and yet says more than its line")
	}
	if !v.Hidden {
		if v.Record, err = c.record(entry); err != nil {
			return v, err
		}
	}
	if !v.Lined && (v.Stamp != nil && v.Stamp.Lines > 0 || len(m.GetResultSalt()) > 0) {
		return v, errors.New("its line is missing")
	}
	if !v.Lined {
		v.Step, err = ledger.Follow(c.account, v.Entry.Command, v.Result)
		return v, err
	}
	line := proofpb.ToLine(m.GetProof().GetLine())
	if state != nil {
		if v.expiry, err = checkLine(state, v.Index, m, resultProof); err != nil {
			return v, err
		}
	}
	v.Time, v.Balance, v.Held = time.UnixMilli(m.GetProof().GetTimeMs()).UTC(), line.Balance, line.Held
	v.Step, err = ledger.FollowLine(c.account, v.Index, line, v.Entry.Command)
	return v, err
}

func (c pageChecker) record(entry *tallyv1.Entry) (Record, error) {
	if c.branch != "" {
		return decodeRecord(entry, false)
	}
	record, err := toRecord(entry, c.certificate, c.memos && !c.lost.Has(entry.GetIndex()))
	if err == nil {
		err = record.proveResult(c.basis, entry)
	}
	if err != nil {
		return record, err
	}
	if result, err := ledger.ParseResult(record.Result); err != nil || result.Code != ledger.OK || record.Entry.Kind != verify.KindCommand || len(record.Entry.Command) == 0 {
		return record, errors.New("it is not a command that the ledger booked")
	}
	return record, nil
}

// checkLine also reports whether the line is shown to be that of holds that expired.
func checkLine(state *verify.ProvedState, index uint64, m *tallyv1.Movement, path [][]byte) (expiry bool, _ error) {
	proof, err := proofpb.ToLineProof(m.GetProof())
	if len(m.GetProof().GetPath()) > 0 {
		return false, errors.New("its line has a second path")
	}
	if err == nil {
		proof.Path, err = toHashes(path)
	}
	if err == nil {
		_, err = state.CheckLine(index, proof)
	}
	salt := m.GetResultSalt()
	if err == nil && len(salt) > 0 && (len(salt) != len(verify.Salt{}) || !proof.OfFacts(verify.Salt(salt))) {
		err = errors.New("it is not the expiry that it is said to be")
	}
	return len(salt) > 0, err
}

// extend adds the movement that Next names, if it fits the account and the newer movements.
func (h *History) extend(m Movement) error {
	if h.Next == nil || m.Index != *h.Next || m.Index > h.Account.Last || !m.Step.Opened && m.Step.Previous >= m.Index {
		return errors.New("it is not the next")
	}
	if m.Index == h.Account.Last && m.Lined && (m.Balance != h.Account.Balance || m.Held != h.Account.Held) {
		return errors.New("it does not leave the account's balance")
	}
	if n := len(h.Movements); n > 0 && m.Lined && h.Movements[n-1].Balance-h.Movements[n-1].Step.Change != m.Balance {
		return errors.New("the next entry does not start from its balance")
	}
	// Where the node's word meets the proved state, it must lead to exactly that.
	if p := h.Proved; p != nil && !m.Proved && (m.Step.Opened || m.Step.Previous < p.Index) {
		if m.Step.Opened == p.Open || m.Step.Previous != p.Last || m.Balance-m.Step.Change != p.Balance {
			return fmt.Errorf("it does not follow from the proved state at index %d", p.Index)
		}
	}
	h.Movements, h.Next = append(h.Movements, m), new(m.Step.Previous)
	if m.Step.Opened {
		h.Next = nil
	}
	return nil
}
