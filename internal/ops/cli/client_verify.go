package cli

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/ledger"
	"tally/verify"
)

// exitUnproved means that all that was checked is right, and yet something that matters could not be checked.
const exitUnproved = 7

// maxEvidence is above the size of the longest statement of commands with memos of about 1 KB.
const maxEvidence = 2 << 30

func readEvidence(path string) (evidence client.Evidence, err error) {
	file, err := os.Open(path)
	if err != nil {
		return evidence, err
	}
	defer func() { _ = file.Close() }()
	if info, err := file.Stat(); err == nil && info.Size() > maxEvidence {
		return evidence, fmt.Errorf("%s is over the limit of %d bytes; export the statement again", path, int64(maxEvidence))
	}
	data, err := io.ReadAll(io.LimitReader(jsonfile.Text(file), maxEvidence))
	if err == nil {
		err = jsonfile.Decode(data, &evidence)
	}
	if err != nil {
		return evidence, fmt.Errorf("%s is not a receipt or a JSON statement: %w", path, err)
	}
	return evidence, nil
}

func (a *app) verifyCommand() *cobra.Command {
	var genesisPath string
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a saved receipt, JSON statement or cycle, offline",
		Long: `Check a receipt, a statement or a cycle against the genesis file alone. The file carries the membership changes that it needs.
Only what the file proves is shown.

The exit code is 6 if the file does not verify. For a ledger command it is 0 only if the result is proved and accepted,
4 if it is proved and refused, and 7 if the command is saved but its result is not proved.`,
		Example: `  tally verify invoice-17.json
  tally verify statement.json --genesis genesis.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			genesis, err := a.genesisFrom(genesisPath)
			if err != nil {
				return err
			}
			if cycle, err := readCycle(genesis, args[0]); err == nil {
				return a.printCycle(cycle)
			} else if !errors.Is(err, client.ErrNotCycle) {
				return err
			}
			if err := a.verifyStatement(genesis, args[0]); !errors.Is(err, client.ErrNotStatement) {
				return err
			}
			evidence, err := readEvidence(args[0])
			if err != nil {
				return err
			}
			records, err := evidence.Check(genesis)
			if err != nil {
				return withExit(exitUnhealthy, fmt.Errorf("%s does not verify: %w", args[0], err))
			}
			if evidence.Statement != nil {
				return a.printPagedStatement(genesis, *evidence.Statement, records)
			}
			return a.printReceipts(genesis, records)
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "the genesis `file` (default that of the connection settings)")
	return command
}

// genesisFrom needs no credential, which may have expired years ago.
func (a *app) genesisFrom(path string) (verify.Genesis, error) {
	if path == "" {
		settingsPath, err := a.findConnection()
		if err != nil {
			return verify.Genesis{}, usageError("give the cluster's genesis file with --genesis")
		}
		settings, err := config.ReadConnection(settingsPath)
		if err != nil {
			return verify.Genesis{}, err
		}
		path = settings.Genesis
	}
	return config.ReadGenesis(path)
}

// viewProved leaves out every result that is not proved, since anyone could have edited it. It also counts the commands among those.
func viewProved(genesis verify.Genesis, records []client.Record) (views []entryView, unproved int) {
	for _, r := range records {
		if r.State == nil {
			r.Result = nil
		}
		if r.State == nil && r.Entry.Kind == verify.KindCommand {
			unproved++
		}
		views = append(views, viewRecord(genesis, r))
	}
	return views, unproved
}

func (a *app) printReceipts(genesis verify.Genesis, records []client.Record) error {
	views, _ := viewProved(genesis, records)
	var refused, unproved error
	for i, v := range views {
		switch {
		case records[i].Entry.Kind != verify.KindCommand || genesis.Machine != ledger.Name:
		case !v.ResultProved:
			unproved = withExit(exitUnproved, fmt.Errorf("entry %d is saved; its result is not proved, so the ledger may have refused it. "+
				"Add the proof with: tally prove result %d --receipt FILE", v.Index, v.Index))
		case v.code == ledger.Waiting:
			refused = withExit(exitWaiting, fmt.Errorf("entry %d moved nothing, since its command had to wait for its approver. "+
				"This file does not show whether it has been approved since. Its sender can ask: tally lookup %v", v.Index, records[i].Entry.ID))
		case v.refused():
			refused = v.refusal()
		}
	}
	err := a.print(map[string]any{"cluster": genesis.ID(), "entries": views}, func(w io.Writer) {
		for i, v := range views {
			v.write(w, records[i].Certificate)
			if records[i].Entry.Kind == verify.KindCommand && !v.ResultProved {
				fmt.Fprintln(w, "Saved; result not proved.")
			}
		}
	})
	return errors.Join(refused, unproved, err)
}

// printPagedStatement shows a statement that is in the format of receipts. Its links lie in the results,
// and its balances follow only from the account's opening.
func (a *app) printPagedStatement(genesis verify.Genesis, statement client.Statement, records []client.Record) error {
	lines, err := statement.Lines(records)
	if err != nil {
		return err
	}
	views, unproved := viewProved(genesis, records)
	whole := unproved == 0 && lines[0].Step.Opened
	summary := map[string]any{"cluster": genesis.ID(), "entries": views, "opening_proved": whole}
	if whole {
		summary["statement"] = statement
	}
	err = a.print(summary, func(w io.Writer) {
		first, last := records[0].Index, records[len(records)-1].Index
		if unproved > 0 {
			fmt.Fprintf(w, "Verified: %d entries from %d to %d are saved.\n", len(records), first, last)
			return
		}
		fmt.Fprintf(w, "Verified: entries %d to %d change account %d by %+d in %d steps, and each links to the one before.\n",
			first, last, statement.Account, statement.Closing-statement.Opening, len(records))
		if whole {
			fmt.Fprintf(w, "From an opening balance of %d, that leaves %d.\n", statement.Opening, statement.Closing)
		}
	})
	switch {
	case err != nil || whole:
		return err
	case unproved > 0:
		return withExit(exitUnproved, fmt.Errorf("%d of the %d results are not proved, so neither are the amounts; export the statement again", unproved, len(records)))
	}
	return withExit(exitUnproved, errors.New("the balances are not proved, since the statement starts after the account was opened; export it again"))
}
