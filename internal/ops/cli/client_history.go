package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// movementView is a movement as commands print it.
type movementView struct {
	entryView
	Account      uint64  `json:"account"`
	Change       int64   `json:"change"`
	Counterparty *uint64 `json:"counterparty,omitempty"`
	// These are left out for an entry from before the switch.
	Balance *int64 `json:"balance,omitempty"`
	Held    *int64 `json:"held,omitempty"`
	Hidden  bool   `json:"hidden,omitempty"`
	// Unconfirmed is the node on whose word alone it is hidden.
	Unconfirmed string `json:"unconfirmed,omitempty"`
}

// hiddenSummary stands for an entry of which the account's owner sees only its own line. An expiry changes no balance.
func hiddenSummary(m client.Movement) string {
	switch {
	case m.Expired():
		return "holds expired"
	case m.Step.Change != 0:
		return "another name's legs"
	}
	return "another name's legs, or holds that expired"
}

func viewMovement(genesis verify.Genesis, account uint64, m client.Movement) movementView {
	v := movementView{entryView: entryView{Index: m.Index}, Account: account, Change: m.Step.Change, Counterparty: m.Counterparty, Hidden: m.Hidden, Unconfirmed: m.Unconfirmed}
	if m.Hidden {
		v.Summary = summarizeMovement(m)
	} else {
		v.entryView = viewRecord(genesis, m.Record)
	}
	v.ResultProved, v.ResultConfirmed, v.Time = m.Proved, m.Proved, m.Time
	if m.Lined {
		v.Balance, v.Held = &m.Balance, &m.Held
	}
	return v
}

func summarizeMovement(m client.Movement) string {
	if m.Unconfirmed != "" {
		return hiddenSummary(m) + " (not proved: the word of " + m.Unconfirmed + ")"
	}
	if m.Hidden {
		return hiddenSummary(m)
	}
	return ledger.Describe(m.Step.Command)
}

func (a *app) historyCommand() *cobra.Command {
	query := client.HistoryQuery{Memos: true}
	var start uint64
	command := &cobra.Command{
		Use:   "history ACCOUNT",
		Short: "List the entries that touched an account, newest first",
		Example: `  tally history 100
  tally history 100 --limit 500 --json`,
	}
	command.Flags().IntVar(&query.Limit, "limit", 20, "the most entries to list, up to 1000")
	command.Flags().Uint64Var(&start, "start", 0, "the `index` to start at, as the page before gives it")
	return a.readByNumber(command, "ACCOUNT", func(account uint64) readFunc {
		return func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			query.Account = account
			if command.Flags().Changed("start") {
				query.Start = &start
			}
			page, err := r.History(ctx, query, fresh)
			if err != nil {
				return err
			}
			return a.printHistory(r.Trust().History().Genesis(), page)
		}
	})
}

func (a *app) printHistory(genesis verify.Genesis, page client.History) error {
	movements := make([]movementView, len(page.Movements))
	for i, m := range page.Movements {
		movements[i] = viewMovement(genesis, page.Account.Number, m)
	}
	return a.print(map[string]any{
		"account": page.Account.Number, "balance": page.Account.Balance, "entries": movements, "next": page.Next,
		"verified": page.Verified, "proved": provedFields(page.Proved),
	}, func(w io.Writer) {
		t := newTable(w, "INDEX", "CHANGE", "COMMAND", "SUBMITTER", "PROVED", "MEMO")
		for _, m := range movements {
			t.row(m.Index, fmt.Sprintf("%+d", m.Change), m.Summary, m.Submitter, m.ResultProved, m.note())
		}
		t.flush()
		writeProved(w, page.Verified)
		if page.Next != nil {
			fmt.Fprintf(w, "Older entries: tally history %d --start %d\n", page.Account.Number, *page.Next)
		}
	})
}

func (a *app) followCommand() *cobra.Command {
	var f readFlags
	var from uint64
	var readIn verify.ClusterID
	command := &cobra.Command{
		Use:   "follow ACCOUNT...",
		Short: "Follow your accounts' movements, verifying each",
		Long: `Print each movement of the accounts on a line, as text or as JSON Lines, once a state hash proves it.
None is missing or repeated. To resume later, give --from the last index plus one.
In a successor, an index past the inherited entries also needs --read-in.`,
		Example: "  tally follow 100 101 --from 5000 --json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			p, accounts := arguments{args: args}, make([]uint64, len(args))
			for i := range args {
				accounts[i] = p.number(i, "ACCOUNT")
			}
			if p.err != nil {
				return p.err
			}
			return a.withReaderFor(&f, func(r *client.Reader) error { return a.follow(command.Context(), r, accounts, from, readIn) })
		},
	}
	f.addNode(command)
	f.addUnproved(command)
	command.Flags().Uint64Var(&from, "from", 0, "the first `index`")
	addReadInFlag(command, &readIn)
	return command
}

func (a *app) follow(ctx context.Context, r *client.Reader, accounts []uint64, from uint64, readIn verify.ClusterID) error {
	genesis := r.Trust().History().Genesis()
	for posting, err := range r.ResumeMovements(ctx, accounts, from, readIn) {
		if ctx.Err() != nil {
			break // being interrupted is how it ends
		}
		if err != nil {
			return cutShort(err, resumeFlags(genesis, from, readIn))
		}
		// An entry's lines go out in one write, so that a reader that resumes after the last index misses none.
		var lines bytes.Buffer
		for _, account := range slices.Sorted(maps.Keys(posting.Movements)) {
			v := viewMovement(genesis, account, posting.Movements[account])
			if a.json {
				err = jsonEncoder(&lines).Encode(v)
			} else {
				_, err = fmt.Fprintln(&lines, plain(fmt.Sprintf("%d  %d  %+d  %d  %s  %s", v.Index, account, v.Change, posting.Movements[account].Balance, v.Summary, v.note())))
			}
			if err != nil {
				return err
			}
		}
		if written, err := lines.WriteTo(a.stdout); err != nil {
			advice := "carry on with " + resumeFlags(genesis, posting.Index, r.Trust().History().Cluster())
			if written > 0 && !takeBack(a.stdout, written) {
				advice = "drop what was written of it, and " + advice
			}
			return fmt.Errorf("write entry %d: %w; %s", posting.Index, err, advice)
		}
		from, readIn = posting.Index+1, r.Trust().History().Cluster()
	}
	return nil
}

// takeBack cuts off the bytes that were last written, if they are the end of a file.
func takeBack(out io.Writer, written int64) bool {
	file, isFile := out.(*os.File)
	if !isFile {
		return false
	}
	start, err := file.Seek(-written, io.SeekCurrent)
	if err != nil {
		return false
	}
	if info, err := file.Stat(); err == nil && info.Size() == start+written && file.Truncate(start) == nil {
		return true
	}
	_, _ = file.Seek(written, io.SeekCurrent) // Standard error may share the position.
	return false
}
