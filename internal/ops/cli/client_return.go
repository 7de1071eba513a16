package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/api/readin"
	"tally/ledger"
	"tally/verify"
)

// maxSearched bounds the movements that tally return reads to find a reference. Only a payment's submitter may look that up.
const maxSearched = 200_000

func (a *app) returnCommand() *cobra.Command {
	var submitter string
	var byIndex bool
	var back ledger.Return
	var readIn verify.ClusterID
	command := &cobra.Command{
		Use:   "return ACCOUNT PAYMENT AMOUNT",
		Short: "Pay back all or part of a payment",
		Long: `Pay back a transfer that was booked under a reference. ACCOUNT is your end of it.
PAYMENT is its reference, with --submitter, or its index in tally history, with --by-index.
The payee may return any payment, and the payer one that the payee collected under a mandate.`,
		Example: "  tally return 101 INV-17 2.50 --submitter alice",
	}
	command.Flags().StringVar(&submitter, "submitter", "", "the `name` that booked the payment under the reference PAYMENT")
	command.Flags().BoolVar(&byIndex, "by-index", false, "PAYMENT is the index of the payment's entry")
	addReadInFlag(command, &readIn)
	command.MarkFlagsMutuallyExclusive("submitter", "by-index")
	command.MarkFlagsMutuallyExclusive("submitter", "read-in")
	return a.ledgerCommand(addAmountFlags(command, &back.Asset), cobra.ExactArgs(3), func(p *arguments) ledger.Command {
		account := p.number(0, "ACCOUNT")
		back.Amount = p.amount(p.args[2], "AMOUNT", back.Asset, assetOfAccount(account))
		var entry uint64
		if byIndex {
			entry = p.number(1, "PAYMENT")
		} else if submitter == "" {
			p.err = cmp.Or(p.err, usageError("two names may use the reference %q, so say who booked the payment with --submitter. For an entry's index, add --by-index", p.args[1]))
		}
		if p.err != nil {
			return back
		}
		p.err = a.withReader("", func(r *client.Reader) (err error) {
			if submitter != "" {
				back.Payment, err = a.paymentUnder(command.Context(), r, account, submitter, p.args[1])
			} else if err = checkPaymentIndex(r.Trust().History(), entry, readIn); err == nil {
				back.Payment, err = a.paymentAt(command.Context(), r, account, entry)
			}
			return err
		})
		return back
	})
}

// checkPaymentIndex refuses an index that a successor may have given to another payment than the one that was read.
func checkPaymentIndex(history *verify.History, entry uint64, readIn verify.ClusterID) error {
	if !readin.Shared(history, max(entry, entry+1), readIn) {
		return fmt.Errorf("%w: entry %d may be another payment here than where you read it. Give its reference and --submitter. "+
			"Or, if you read the index in this cluster, add --read-in %v", client.ErrInvalid, entry, history.Cluster())
	}
	return nil
}

func (a *app) paymentAt(ctx context.Context, r *client.Reader, account, entry uint64) (ledger.Payment, error) {
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	page, err := r.History(ctx, client.HistoryQuery{Account: account, Start: &entry, Limit: 1}, client.Freshness{Barrier: true})
	if err != nil {
		return ledger.Payment{}, err
	}
	payment, returnable := page.Movements[0].Payment()
	if !returnable {
		err = withExit(exitRefused, fmt.Errorf("entry %d is not a transfer under a reference, so the ledger does not remember it; pay it back with tally transfer", entry))
	}
	return payment, err
}

// paymentUnder gives the account's newest payment under a reference, since the ledger has forgotten any older one.
func (a *app) paymentUnder(ctx context.Context, r *client.Reader, account uint64, submitter, text string) (none ledger.Payment, _ error) {
	query, fresh := client.HistoryQuery{Account: account, Limit: 1000, SkipArchive: true, Patience: a.timeout}, client.Freshness{Barrier: true}
	for searched := 0; searched < maxSearched; {
		page, err := r.History(ctx, query, fresh)
		if errors.Is(err, client.ErrPruned) && query.SkipArchive {
			query.SkipArchive = false
			continue
		}
		if err != nil {
			return none, err
		}
		for _, m := range page.Movements {
			if payment, returnable := m.Payment(); returnable && payment.Submitter == verify.Owner(submitter) && payment.Reference.Text == text {
				return payment, nil
			}
		}
		if page.Next == nil {
			return none, withExit(exitRefused, fmt.Errorf("account %d has no transfer that %s booked under the reference %q", account, submitter, text))
		}
		query.Start, fresh, searched = page.Next, client.Freshness{}, searched+len(page.Movements)
	}
	return none, fmt.Errorf("the last %d movements of account %d have no transfer that %s booked under the reference %q; "+
		"if it is older, give --by-index and its index, which tally find reference tells its submitter", maxSearched, account, submitter, text)
}
