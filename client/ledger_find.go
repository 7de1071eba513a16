package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/ledger"
	"tally/verify"
)

// ErrForgotten means that the ledger has forgotten the submitter's references of that date, and cannot know whether it booked this one.
var ErrForgotten = errors.New("reference may be forgotten")

// FindReference returns the entry that booked a submitter's reference. An empty submitter is the caller, and the date may be zero.
// That it was booked is confirmed by a state hash or a voter. The entry may have the text under another date: that is a voter's word.
// With no date, that the ledger has not forgotten the booking is a node's word, and behind a barrier a voter's.
// [ErrNotFound] is a node's word, behind a barrier a voter's, and under any other freshness a voter's if one answers.
// Either is enough to send the command again, since the ledger still books it only once.
func (r *Reader) FindReference(ctx context.Context, submitter string, reference ledger.Reference, fresh Freshness) (Found, error) {
	if err := r.requireLedger(); err != nil {
		return Found{}, err
	}
	if submitter == "" {
		submitter = r.transport.Identity().Name
	}
	barrier, dated := fresh.Barrier, !reference.Date.IsZero()
	return askFresh(ctx, r, fresh, func(ctx context.Context, n *node, fresh Freshness) (Found, error) {
		said, err := r.referenceAt(ctx, n, submitter, reference, fresh)
		if err != nil || dated && said.reference().Date.UnixMilli() == reference.Date.UnixMilli() || r.seated(n) {
			return said, err
		}
		// Its proofs hold as well for a booking that the ledger has forgotten, and so do not show that this is the one that it remembers.
		said.Verified = r.wordOf(n, said.Verified)
		if !dated && (!barrier || r.alone) {
			return said, nil
		}
		return askAgain(ctx, r, n, "that the ledger remembers this booking of the reference", said, func(ctx context.Context, voter *node) (Found, error) {
			return r.referenceAt(ctx, voter, submitter, reference, Freshness{MinIndex: said.Verified.Index})
		})
	})
}

func (r *Reader) referenceAt(ctx context.Context, n *node, submitter string, reference ledger.Reference, fresh Freshness) (none Found, _ error) {
	wanted := &tallyv1.Reference{Text: reference.Text}
	if !reference.Date.IsZero() {
		wanted.Date = ledgerfields.FormatDate(reference.Date)
	}
	response, err := n.ledger.FindReference(ctx, &tallyv1.FindReferenceRequest{Freshness: fresh.message(), Submitter: submitter, Reference: wanted})
	if err != nil {
		return none, err
	}
	if response.GetEntry() == nil {
		_, verified, err := r.certify(ctx, n, response, fresh)
		if err != nil {
			return none, err
		}
		return Found{Verified: r.wordOf(n, verified)}, hearsay{error: absentReference(reference, response, verified), from: n}
	}
	found, err := r.checkEntry(ctx, n, response, response.GetEntry().GetIndex(), true, fresh)
	if errors.Is(err, ErrNotFound) {
		return none, unverified(errors.New("its entry lies past its certificate"))
	} else if err != nil {
		return none, err
	}
	state, err := r.checkState(ctx, n, response.GetState())
	if err != nil {
		return none, err
	}
	if err := errors.Join(found.proveResult(state, response.GetEntry()), found.booked(submitter, reference.Text)); err != nil {
		return none, unverified(err)
	}
	return r.confirmResult(ctx, n, found)
}

func absentReference(reference ledger.Reference, response *tallyv1.FindReferenceResponse, verified Verified) error {
	if response.GetStatus() == "not_booked" {
		return fmt.Errorf("%w: the reference %q is not booked at verified index %d", ErrNotFound, reference.Text, verified.Index)
	}
	return fmt.Errorf("%w: the ledger cannot know whether it booked %q, unless that is dated after %s", ErrForgotten,
		reference.Text, ledgerfields.FormatDate(time.UnixMilli(response.GetForgottenMs())))
}

func (r *Record) reference() ledger.Reference {
	command, _ := ledger.ParseCommand(r.Entry.Command)
	_, reference := ledger.Unwrap(command)
	return reference
}

func (r *Record) booked(submitter, text string) error {
	result, err := ledger.ResultOf(r.Entry.Command, r.Result)
	if err != nil || result.Code != ledger.OK || r.Entry.Kind != verify.KindCommand || r.reference().Text != text || r.Entry.Submitter != submitter {
		return fmt.Errorf("entry %d did not book the reference %q", r.Index, text)
	}
	return nil
}

// AskLedger puts one of the ledger's queries whose answer has a fixed size. Nothing proves the answer; see [Reader.Query].
func AskLedger[A ledger.Answers](ctx context.Context, r *Reader, query []byte, fresh Freshness) (none A, _ Verified, _ error) {
	if err := r.requireLedger(); err != nil {
		return none, Verified{}, err
	}
	raw, err := r.Query(ctx, query, fresh)
	if err != nil {
		return none, raw.Verified, err
	}
	answer, err := ledger.ParseAnswer[A](raw.Data)
	return answer, raw.Verified, unverified(err)
}

// Hold reads a hold, by a [Reader.Query]. The error is [ErrNotFound] if it has ended.
func (r *Reader) Hold(ctx context.Context, hold ledger.HoldID, fresh Freshness) (ledger.HoldState, Verified, error) {
	return AskLedger[ledger.HoldState](ctx, r, ledger.HoldQuery(hold), fresh)
}

// Mandate reads how much a name may still take from an account, by a [Reader.Query].
func (r *Reader) Mandate(ctx context.Context, account uint64, name string, fresh Freshness) (ledger.MandateState, Verified, error) {
	return AskLedger[ledger.MandateState](ctx, r, ledger.MandateQuery(account, name), fresh)
}

// Payment gives what a [ledger.Return] needs to name this movement, if it is a transfer under a reference.
func (m Movement) Payment() (ledger.Payment, bool) {
	command, reference := ledger.Unwrap(m.Step.Command)
	t, isTransfer := command.(ledger.Transfer)
	return ledger.Payment{Submitter: m.Entry.Submitter, Reference: reference, From: t.From, To: t.To, Amount: t.Amount}, isTransfer && reference.Text != ""
}
