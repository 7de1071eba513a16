package cli

import (
	"bytes"
	"context"
	"encoding/csv"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/atomicfile"
	"tally/verify"
)

func (a *app) statementCommand() *cobra.Command {
	var f readFlags
	var query client.StatementQuery
	var output string
	command := f.add(&cobra.Command{
		Use:   "statement ACCOUNT",
		Short: "Export an account's history with proofs, as CSV or JSON",
		Long: `Export every entry that touched an account, oldest first, with the balance after each and its proof.
It is CSV, or JSON with --json or an --output that ends in .json. tally verify checks the JSON offline.`,
		Example: `  tally statement 100 --output statement.csv
  tally statement 100 --output statement.json && tally verify statement.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if query.Account, err = parseNumber("ACCOUNT", args[0]); err != nil {
				return err
			}
			return a.withReader(f.node, func(r *client.Reader) error {
				evidence, err := a.readStatement(command.Context(), r, query, f.freshness())
				if err != nil {
					return err
				}
				return a.writeStatement(r.Trust().History().Genesis(), evidence, output)
			})
		},
	})
	command.Flags().StringVarP(&output, "output", "o", "", "write to this `file` (default standard output)")
	command.Flags().Uint64Var(&query.Since, "since", 0, "leave out entries before this `index`")
	return command
}

// readStatement allows the timeout for each page.
func (a *app) readStatement(ctx context.Context, r *client.Reader, query client.StatementQuery, fresh client.Freshness) (client.Evidence, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(a.timeout, func() { cancel(context.DeadlineExceeded) })
	defer watchdog.Stop()
	bar := a.progress("reading entries", -1, false)
	defer func() { _ = bar.Finish() }()
	query.Progress = func(entries int) {
		watchdog.Reset(a.timeout)
		_ = bar.Set(entries)
	}
	return r.Statement(ctx, query, fresh)
}

func (a *app) writeStatement(genesis verify.Genesis, evidence client.Evidence, path string) (err error) {
	var out bytes.Buffer
	switch extension := strings.ToLower(filepath.Ext(path)); {
	case extension == ".json" || a.json && extension != ".csv":
		encoder := json.NewEncoder(&out)
		encoder.SetIndent("", " ")
		err = encoder.Encode(evidence)
	default:
		err = writeStatementCSV(&out, genesis, evidence)
	}
	if err != nil {
		return err
	}
	if path == "" {
		_, err = out.WriteTo(a.stdout)
		return err
	}
	if err := atomicfile.Write(path, out.Bytes(), 0o600); err != nil {
		return err
	}
	return a.print(map[string]any{"file": path, "statement": evidence.Statement}, func(w io.Writer) {
		fmt.Fprintf(w, "Wrote %s: account %d closes at %d\n", plain(path), evidence.Statement.Account, evidence.Statement.Closing)
	})
}

func writeStatementCSV(w io.Writer, genesis verify.Genesis, evidence client.Evidence) error {
	records, err := evidence.Check(genesis)
	if err != nil {
		return err
	}
	lines, err := evidence.Statement.Lines(records)
	if err != nil {
		return err
	}
	rows := [][]string{{"index", "id", "submitter", "command", "change", "balance", "memo", "result_proved", "leaf", "proof", "certificate"}}
	for _, line := range lines {
		v := viewRecord(genesis, line.Record)
		memo := v.Memo
		if memo == "" {
			memo = v.note()
		}
		var proof []byte
		for _, hash := range line.Proof {
			proof = append(proof, hash[:]...)
		}
		rows = append(rows, []string{
			strconv.FormatUint(v.Index, 10), v.ID.String(), cell(v.Submitter), cell(v.Summary),
			strconv.FormatInt(line.Step.Change, 10), strconv.FormatInt(line.Balance, 10), cell(memo), strconv.FormatBool(v.ResultProved),
			hex.EncodeToString(line.Entry.AppendLeaf(nil)), hex.EncodeToString(proof), hex.EncodeToString(line.Certificate.Append(nil)),
		})
	}
	return csv.NewWriter(w).WriteAll(rows)
}

// cell keeps a user's text from acting on a terminal, or being run as a formula by a spreadsheet.
func cell(text string) string {
	text = plain(text)
	if first := strings.TrimSpace(text); strings.IndexAny(first, "=+-@＝＋－＠") == 0 {
		return "'" + text
	}
	return text
}
