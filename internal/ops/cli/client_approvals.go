package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/api/ledgerfields"
	"tally/internal/api/readin"
	"tally/ledger"
	"tally/verify"
)

func (a *app) approverCommand() *cobra.Command {
	var rule ledger.Approver
	var over string
	var remove bool
	command := addMinorUnitsFlag(a.ledgerCommand(&cobra.Command{
		Use:   "approver ACCOUNT [NAME]",
		Short: "Show, set or remove who must approve an account's large payments",
		Long: `Have every command that takes more than --over from your account wait for another owner.
On an issuing account the issuer sets it, and it holds for all that asset's issuing accounts and credit limits.
A change or a removal waits for the present approver, so it needs a --reference.`,
		Example: `  tally approver 1 carol --over 0
  tally approver 1
  tally approver 1 --remove --reference RULE-2 --date 2027-01-05`,
	}, cobra.RangeArgs(1, 2), func(p *arguments) ledger.Command {
		if rule.Account = p.number(0, "ACCOUNT"); remove == (len(p.args) == 2) || remove == (over != "") {
			p.err = usageError("give NAME and --over, or else --remove")
		}
		if p.err != nil || remove {
			return ledger.Approver{Account: rule.Account}
		}
		if rule.Name, rule.Threshold = p.args[1], p.amount(over, "--over", "", assetOfAccount(rule.Account)); rule.Name == "" {
			p.err = usageError("NAME cannot be empty")
		}
		return rule
	}))
	command.Flags().StringVar(&over, "over", "", "the largest `amount` that needs no approval")
	command.Flags().BoolVar(&remove, "remove", false, "end the rule")
	daysVar(command, &rule.Timeout, "for", 24*time.Hour, "how long a command waits")
	set := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if len(args) == 2 || remove || over != "" || command.Flags().Changed("for") {
			return set(command, args)
		}
		return a.showApprover(command, args[0])
	}
	return command
}

func (a *app) showApprover(command *cobra.Command, account string) error {
	number, err := parseNumber("ACCOUNT", account)
	if err != nil {
		return err
	}
	return a.read(command, new(readFlags), func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
		rule, verified, err := r.Approver(ctx, number, fresh)
		if err != nil {
			return err
		}
		fields := map[string]any{"account": number, "approver": rule.Name, "threshold": rule.Threshold, "timeout": rule.Timeout.String(), "verified": verified}
		return a.print(fields, func(w io.Writer) {
			if rule.Name == "" {
				fmt.Fprintf(w, "Account %d has no approver.\n", number)
			} else {
				fmt.Fprintf(w, "A command that takes over %d of the smallest unit from account %d waits up to %v for %s.\n", rule.Threshold, number, rule.Timeout, rule.Name)
			}
			writeVerified(w, verified)
		})
	})
}

type waitingView struct {
	Entry     uint64          `json:"entry"`
	Submitter string          `json:"submitter"`
	Approver  string          `json:"approver"`
	Expires   time.Time       `json:"expires"`
	Summary   string          `json:"summary"`
	Ledger    json.RawMessage `json:"ledger"`
	Memo      string          `json:"memo,omitempty"`
}

func (a *app) approvalsCommand() *cobra.Command {
	return &cobra.Command{
		Use: "approvals", Short: "List the commands that wait for your approval, or that you sent and that wait",
		Long:    "List the commands that you may approve or have sent, oldest first. The reader role sees all.\n--json has each command's fields, with every leg.",
		Example: "  tally approvals", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return a.withReader("", func(r *client.Reader) error {
				views := []waitingView{}
				for from, more := uint64(0), true; more; more = from != 0 {
					ctx, cancel := a.deadline(command.Context())
					page, next, err := r.Approvals(ctx, from, afterBarrier)
					if cancel(); err != nil {
						return err
					}
					for _, w := range page {
						sent := w.Approval.Command
						views = append(views, waitingView{w.Entry, w.Approval.Submitter, w.Approver, w.Expires, ledger.Describe(sent), ledgerfields.JSON(sent), w.Memo})
					}
					from = next
				}
				return a.print(map[string]any{"waiting": views}, func(w io.Writer) { writeWaiting(w, views) })
			})
		},
	}
}

func writeWaiting(w io.Writer, views []waitingView) {
	if len(views) == 0 {
		fmt.Fprintln(w, "Nothing waits.")
		return
	}
	t := newTable(w, "ENTRY", "SUBMITTER", "APPROVER", "EXPIRES", "COMMAND", "MEMO")
	for _, v := range views {
		t.row(v.Entry, v.Submitter, v.Approver, v.Expires.Format(timeLayout), v.Summary, excerpt([]byte(v.Memo)))
	}
	t.flush()
}

func (a *app) approveCommand() *cobra.Command {
	f := writeFlags{forLedger: true}
	var readIn verify.ClusterID
	approve := f.add(&cobra.Command{
		Use: "approve ENTRY", Short: "Book another owner's command that waits for you",
		Long:    "Book the command that tally approvals lists under ENTRY. It keeps its memo, unless you give another.",
		Example: "  tally approve 57 --receipt approval.json", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			index, err := parseNumber("ENTRY", args[0])
			if err != nil {
				return err
			}
			var approval ledger.Approve
			err = a.read(command, new(readFlags), func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
				if err := checkWaitingIndex(r.Trust().History(), index, readIn); err != nil {
					return err
				}
				found, err := r.Entry(ctx, index, fresh)
				if errors.Is(err, client.ErrDenied) {
					if sent, saved, unknown := savedApproval(ctx, r, f.id, index); saved || unknown != nil { // The first try may be what has ended the wait.
						approval, f.memo = sent.Approval, cmp.Or(f.memo, sent.Memo)
						return unknown
					}
					return withExit(exitRefused, fmt.Errorf("nothing was sent, since entry %d does not wait for your approval: it may have been approved or rejected, or have expired", index))
				} else if err != nil {
					return err
				}
				if f.memo == "" && f.attach == "" {
					f.memo = string(found.Entry.Attachment)
				}
				approval, err = ledger.ApprovalOf(index, found.Entry)
				return withExit(exitRefused, err)
			})
			if err != nil {
				return err
			}
			return a.submit(command, f, client.LedgerCommand(approval, ""))
		},
	})
	addReadInFlag(approve, &readIn)
	return approve
}

// savedApproval finds the reader's own approval of an entry under an id.
func savedApproval(ctx context.Context, r *client.Reader, id string, index uint64) (sent client.Waiting, saved bool, _ error) {
	if id == "" {
		return sent, false, nil
	}
	parsed, err := parseID(id)
	if err != nil {
		return sent, false, err
	}
	found, err := r.Lookup(ctx, parsed, afterBarrier)
	if err == nil {
		found, err = r.Entry(ctx, found.Index, afterBarrier) // Only that has the memo.
	}
	command, _ := ledger.ParseCommand(found.Entry.Command)
	sent.Approval, saved = command.(ledger.Approve)
	sent.Memo = string(found.Entry.Attachment)
	return sent, err == nil && saved && sent.Approval.Entry == index, unlessAbsent(err)
}

func (a *app) rejectCommand() *cobra.Command {
	var readIn verify.ClusterID
	command := a.ledgerCommand(&cobra.Command{
		Use: "reject ENTRY", Short: "End the wait of a command, as its approver or its sender", Example: `  tally reject 57 --memo "wrong account"`,
	}, cobra.ExactArgs(1), func(p *arguments) ledger.Command {
		index := p.number(0, "ENTRY")
		p.prepare = func() (string, error) {
			return "", a.withReader("", func(r *client.Reader) error { return checkWaitingIndex(r.Trust().History(), index, readIn) })
		}
		return ledger.Reject{Entry: index}
	})
	addReadInFlag(command, &readIn)
	return command
}

// checkWaitingIndex refuses an index that a successor may have given to another command than the one that was read.
func checkWaitingIndex(history *verify.History, index uint64, readIn verify.ClusterID) error {
	if !readin.Shared(history, max(index, index+1), readIn) {
		return fmt.Errorf("%w: entry %d may be another command here than where you read it. Look at it again with tally approvals, and then add --read-in %v",
			client.ErrInvalid, index, history.Cluster())
	}
	return nil
}
