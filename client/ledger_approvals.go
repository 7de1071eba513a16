package client

import (
	"cmp"
	"context"
	"errors"

	"tally/ledger"
	"tally/verify"
)

// Approver reads the rule that holds for an account. Its Name is empty if there is none. As with [Reader.Query], two voters must agree.
func (r *Reader) Approver(ctx context.Context, account uint64, fresh Freshness) (ledger.Approver, Verified, error) {
	return askLedger(ctx, r, ledger.ApproverQuery(account), fresh, ledger.ParseApprover)
}

// Waiting is a command that waits for its approver, who books it by sending Approval with the Memo.
type Waiting struct {
	ledger.Wait
	Approval ledger.Approve
	Memo     string
}

// Approvals reads a page of the commands that the reader has sent or may approve, from an entry on. With the reader role it reads all.
// Each command is proved, and two voters agree on the list. Unless next is zero, there may be more from that entry on.
func (r *Reader) Approvals(ctx context.Context, from uint64, fresh Freshness) (_ []Waiting, next uint64, _ error) {
	page, _, err := askLedger(ctx, r, ledger.WaitsQuery(from), fresh, ledger.ParseWaits)
	if err != nil {
		return nil, 0, err
	}
	var list []Waiting
	for _, w := range page.Waits {
		found, err := r.Entry(ctx, w.Entry, Freshness{MinIndex: w.Entry + 1})
		if errors.Is(err, ErrDenied) { // Its wait has just ended.
			continue
		} else if err != nil {
			return nil, 0, err
		}
		approval, err := ledger.ApprovalOf(w.Entry, found.Entry)
		if err != nil {
			return nil, 0, unverified(err)
		}
		list = append(list, Waiting{w, approval, string(found.Entry.Attachment)})
	}
	return list, page.Next, nil
}

// WaitOf gives the entry in which a command waits under a submitter's reference, or zero. An empty submitter is the caller. Two voters agree on it.
func (r *Reader) WaitOf(ctx context.Context, submitter, reference string, fresh Freshness) (entry uint64, _ Verified, _ error) {
	return AskLedger[uint64](ctx, r, ledger.WaitOfQuery(verify.Owner(cmp.Or(submitter, r.owner())), reference), fresh)
}
