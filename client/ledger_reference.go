package client

import (
	"cmp"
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
// A booking under the very date that is asked for is proved. No proof covers the rest, so it takes two voters: that the ledger
// remembers a booking of the text under another date, [ErrNotFound] and [ErrForgotten].
// ErrNotFound does not settle a try that ended with [ErrUnknown]. Only its id does: see [Client.BookAs] and [Reader.Lookup].
func (r *Reader) FindReference(ctx context.Context, submitter string, reference ledger.Reference, fresh Freshness) (Found, error) {
	if err := r.requireLedger(); err != nil {
		return Found{}, err
	}
	if err := reference.Check(); err != nil { // Any payment with no reference would pass for that of an empty one.
		return Found{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	owner, wanted := verify.Owner(cmp.Or(submitter, r.owner())), &tallyv1.Reference{Text: reference.Text}
	if !reference.Date.IsZero() {
		wanted.Date = ledgerfields.FormatDate(reference.Date)
	}
	return confirmed(believe(ctx, r, fresh, func(ctx context.Context, n *node, d demand) (a reply[Found], _ error) {
		response, err := n.ledger.FindReference(ctx, &tallyv1.FindReferenceRequest{Freshness: d.atOnce(), Submitter: owner, Reference: wanted, Attest: !d.unproved})
		if err != nil {
			return a, err
		}
		if response.GetEntry() == nil {
			_, a.value.Verified, err = r.certifyPrefix(ctx, n, response, d.Freshness)
			a.absent = absentReference(reference, response, a.value.Verified)
			a.open = &claim{what: "that the reference is not found", text: response.GetStatus(), at: a.value.Verified, lasting: true}
			return a, err
		}
		found, err := r.checkFound(ctx, n, response, true, d.Freshness)
		if err == nil {
			err = unverified(found.booked(owner, reference.Text))
		}
		// Its proofs hold as well for a booking that the ledger has forgotten, and so do not show that this is the one that it remembers.
		if a = found.reply(); err == nil && a.open == nil && found.reference().Date.UnixMilli() != reference.Date.UnixMilli() {
			found.Confirmed = false
			a.open = found.reply().open
			a.open.what = "that the ledger remembers this booking of the reference"
		}
		return a, err
	}))
}

func absentReference(reference ledger.Reference, response *tallyv1.FindReferenceResponse, verified Verified) error {
	if response.GetStatus() == "not_booked" {
		return fmt.Errorf("%w: the reference %q is not booked at verified index %d, though a try whose outcome is unknown may still book it", ErrNotFound, reference.Text, verified.Index)
	}
	if response.GetForgottenMs() == ledger.AnyDate {
		return fmt.Errorf("%w: %q was used before, and the ledger cannot know for what or under which date", ErrForgotten, reference.Text)
	}
	return fmt.Errorf("%w: the ledger cannot know whether it booked %q, unless that is dated after %s", ErrForgotten,
		reference.Text, ledgerfields.FormatDate(time.UnixMilli(response.GetForgottenMs())))
}

func (r *Record) reference() ledger.Reference {
	command, _ := ledger.ParseCommand(r.Entry.Command)
	_, reference := ledger.Unwrap(command)
	return reference
}

func (r *Record) booked(owner, text string) error {
	result, err := ledger.ResultOf(r.Entry.Command, r.Result)
	if err != nil || result.Code != ledger.OK || r.Entry.Kind != verify.KindCommand || r.reference().Text != text || ledger.SenderOf(r.Entry) != owner {
		return fmt.Errorf("entry %d did not book the reference %q", r.Index, text)
	}
	return nil
}

// Payment gives what a [ledger.Return] needs to name this movement, if it is a transfer under a reference.
func (m Movement) Payment() (ledger.Payment, bool) {
	command, reference := ledger.Unwrap(m.Step.Command)
	t, isTransfer := command.(ledger.Transfer)
	return ledger.Payment{Submitter: ledger.SenderOf(m.Entry), Reference: reference, From: t.From, To: t.To, Amount: t.Amount}, isTransfer && reference.Text != ""
}
