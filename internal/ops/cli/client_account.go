package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/api/ledgerfields"
	"tally/internal/ops/standing"
	"tally/ledger"
)

// pointFlag is a place in the log, typed as an index, a date or a time.
type pointFlag struct{ point *client.Point }

func (f *pointFlag) Type() string   { return "place" }
func (f *pointFlag) String() string { return "" }

func (f *pointFlag) Set(text string) error {
	digits, marked := strings.CutPrefix(text, "index:")
	if index, err := strconv.ParseUint(digits, 10, 64); err == nil {
		if day, isDate := asBareDate(digits); isDate && !marked {
			return fmt.Errorf("that could be a date or an index; write a date as %s, or an index as index:%d", day.Format(time.DateOnly), index)
		}
		f.point = &client.Point{Index: index}
		return nil
	}
	date, err := ledgerfields.ParseDate(text)
	if err != nil || date.UnixMilli() <= 0 {
		return errors.New("give an index, a date in UTC such as 2027-01-05, or a time such as 2027-01-05T17:00:00+01:00")
	}
	f.point = &client.Point{Time: date}
	return nil
}

// asBareDate reads a year, a month or a day of our time that is written with no hyphens.
func asBareDate(digits string) (_ time.Time, isDate bool) {
	day, err := time.Parse("20060102"[:min(len(digits), 8)], digits)
	return day, err == nil && len(digits)%2 == 0 && day.Year() >= 2020 && day.Year() < 2060
}

func (a *app) balanceCommand() *cobra.Command {
	var at pointFlag
	command := &cobra.Command{
		Use:   "balance ACCOUNT",
		Short: "Show an account's proved balance",
		Long:  `Show an account, or that there is none, as two voters have agreed that it stands.`,
		Example: `  tally balance 100
  tally balance 100 --before 2027-01-01
  tally balance 100 --max-staleness 1s --json`,
	}
	command.Flags().Var(&at, "before", "the balance just before this index, date or time")
	return a.readByNumber(command, "ACCOUNT", func(account uint64) readFunc {
		return func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			if at.point != nil {
				return a.printPastBalance(ctx, r, account, *at.point)
			}
			b, err := r.Balance(ctx, account, fresh)
			if errors.Is(err, client.ErrNotFound) && b.AllProved() {
				return fmt.Errorf("%w\n%s", err, provedLine)
			} else if err != nil {
				return err
			}
			return a.printBalance(b)
		}
	})
}

func accountFields(account ledger.Account) map[string]any {
	return map[string]any{
		"account": account.Number, "owner": account.Owner, "issuing": account.Issuing, "balance": account.Balance, "last": account.Last,
		"asset": account.Asset, "held": account.Held, "credit": account.Credit, "frozen": account.Frozen, "closed": account.Closed,
	}
}

func accountStatus(account ledger.Account) string {
	switch {
	case account.Closed:
		return "closed"
	case account.Frozen:
		return "frozen"
	}
	return "open"
}

func provedFields(p *client.ProvedAccount) map[string]any {
	if p == nil {
		return nil
	}
	fields := map[string]any{}
	if p.Open {
		fields = accountFields(p.Account)
	}
	fields["open"], fields["index"], fields["time"] = p.Open, p.Index, p.Time
	return fields
}

const provedLine = "Proved: two voters have signed this state."

// writeProved is writeVerified for an answer that rows prove, unless it is a node's word or a branch's.
func writeProved(w io.Writer, v client.Verified) {
	if writeVerified(w, v); v.Branch != "" {
		writeBranchsWord(w, v.Branch)
	} else if v.Unconfirmed == "" {
		fmt.Fprintln(w, provedLine)
	}
}

func writeBranchsWord(w io.Writer, address string) {
	fmt.Fprintf(w, "Not proved: this is the word of your branch at %s\n", plain(address))
}

func (a *app) printBalance(b client.Balance) error {
	fields := accountFields(b.Account)
	fields["verified"], fields["proved"], fields["all_proved"] = b.Verified, provedFields(b.Proved), b.AllProved()
	return a.print(fields, func(w io.Writer) {
		t := newTable(w, "ACCOUNT", "OWNER", "BALANCE", "ISSUING", "LAST ENTRY", "HELD", "CREDIT", "STATUS", "ASSET")
		t.row(b.Number, b.Owner, b.Balance, b.Issuing, b.Last, b.Held, b.Credit, accountStatus(b.Account), b.Asset)
		t.flush()
		writeProved(w, b.Verified)
	})
}

func (a *app) printPastBalance(ctx context.Context, r *client.Reader, account uint64, at client.Point) error {
	if err := a.checkInLog(ctx, r, "--before", &at); err != nil {
		return err
	}
	b, err := r.BalanceAt(ctx, account, at)
	if err != nil {
		return err
	}
	fields := map[string]any{"account": account, "balance": b.Balance, "held": b.Held, "index": b.Index, "all_proved": b.Branch == ""}
	if b.Branch != "" {
		fields["branch"] = b.Branch
	}
	return a.print(fields, func(w io.Writer) {
		stood := fmt.Sprintf("entry %d, account %d had a balance of %d with %d held.", b.Index, account, b.Balance, b.Held)
		if b.Branch == "" {
			fmt.Fprintln(w, "Proved: before", stood)
			return
		}
		fmt.Fprintln(w, "Before", stood)
		writeBranchsWord(w, b.Branch)
	})
}

func (a *app) findCommand() *cobra.Command {
	return parent("find", "Find a reference, a hold or a mandate", a.findReferenceCommand(), a.findHoldCommand(), a.findMandateCommand())
}

func (a *app) findReferenceCommand() *cobra.Command {
	var f readFlags
	var submitter, date, receipt string
	command := f.add(&cobra.Command{
		Use:   "reference TEXT",
		Short: "Find the entry that booked a reference",
		Long: `Find the entry that booked a reference. The exit code is 4 if none did, or none under --date. It is 5 if the
ledger has forgotten the references of that date and cannot know, and 10 if a command waits for approval under it.`,
		Example: "  tally find reference INV-17 --date 2027-01-05",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			reference := ledger.Reference{Text: args[0]}
			if date != "" {
				if reference.Date, err = ledgerfields.ParseDate(date); err != nil {
					return usageError("--date: %v", err)
				}
			}
			return a.read(command, &f, func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
				now, err := standing.Of(ctx, r, submitter, reference, fresh)
				switch {
				case errors.Is(err, client.ErrForgotten):
					return withExit(exitUnknown, err)
				case err != nil:
					return err
				case now.State == standing.Waiting:
					return errWaits(now.Entry)
				case now.State == standing.Unbooked:
					return now.Absence
				}
				found := now.Booking
				_, err = a.showRecord(ctx, r, found.Record, &found.Verified, receipt)
				booked, _ := ledger.ParseCommand(found.Entry.Command)
				if _, under := ledger.Unwrap(booked); date != "" && under.Date.UnixMilli() != reference.Date.UnixMilli() {
					return errors.Join(withExit(exitRefused, fmt.Errorf("entry %d booked that text under another date, %s", found.Index, ledgerfields.FormatDate(under.Date))), err)
				}
				return err
			})
		},
	})
	command.Flags().StringVar(&date, "date", "", "the reference's `date`, which tells \"not booked\" from \"forgotten\"")
	command.Flags().StringVar(&submitter, "submitter", "", "the `name` that sent it, for the reader role (default yours)")
	addReceiptFlag(command, &receipt)
	return command
}

func (a *app) findHoldCommand() *cobra.Command {
	var f readFlags
	command := f.add(&cobra.Command{Use: "hold HOLD", Short: "Show a hold that has not ended", Example: "  tally find hold ORDER-9", Args: cobra.ExactArgs(1)})
	readHold := addHoldFlag(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		p := arguments{args: args}
		id := readHold(&p)
		if p.err != nil {
			return p.err
		}
		return a.read(command, &f, func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			h, verified, err := r.Hold(ctx, id, fresh)
			if errors.Is(err, client.ErrNotFound) && id.Reference == "" {
				return fmt.Errorf("hold %v: %w. %s", id, err, onlyOldHolds)
			} else if err != nil {
				return fmt.Errorf("hold %v: %w", id, err)
			}
			expires := time.UnixMilli(h.Expires).UTC()
			return a.print(map[string]any{"hold": h.Entry, "from": h.From, "to": h.To, "amount": h.Amount, "expires": expires, "verified": verified}, func(w io.Writer) {
				fmt.Fprintf(w, "Hold %d reserves %d from %d for %d until %s, and longer by any outage\n", h.Entry, h.Amount, h.From, h.To, expires.Format(timeLayout))
				writeVerified(w, verified)
			})
		})
	}
	return command
}

func (a *app) findMandateCommand() *cobra.Command {
	var f readFlags
	return f.add(&cobra.Command{
		Use: "mandate ACCOUNT NAME", Short: "Show what is left of a mandate", Example: "  tally find mandate 100 house", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			account, err := parseNumber("ACCOUNT", args[0])
			if err != nil {
				return err
			}
			return a.read(command, &f, func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
				m, verified, err := r.Mandate(ctx, account, args[1], fresh)
				if err != nil {
					return fmt.Errorf("the mandate of %q on account %d: %w", args[1], account, err)
				}
				return a.print(map[string]any{"account": account, "name": args[1], "left": m.Left, "verified": verified}, func(w io.Writer) {
					fmt.Fprintf(w, "%s may still debit account %d by %d\n", plain(args[1]), account, m.Left)
					writeVerified(w, verified)
				})
			})
		},
	})
}
