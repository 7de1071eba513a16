package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/ledger"
	"tally/verify"
)

func (a *app) statementCommand() *cobra.Command {
	var f readFlags
	var since, until pointFlag
	var output, ibanTable string
	var overwrite, asCamt bool
	var readIn verify.ClusterID
	command := f.add(&cobra.Command{
		Use:   "statement ACCOUNT",
		Short: "Export an account's proved movements, as CSV, JSON or camt.053",
		Long: `Export an account's movements, oldest first, with proved opening and closing balances. A statement has what is
at or after --since and before --until, so one that starts where another ends neither repeats nor skips a line.
It is CSV, or JSON with --json or an --output that ends in .json. tally verify checks the JSON offline.
With --camt or an --output that ends in .xml, it is ISO 20022's camt.053.`,
		Example: `  tally statement 100 --since 2027-01-01 --until 2027-02-01 --output january.csv
  tally statement 100 --output statement.json && tally verify statement.json
  tally statement 100 --since 2027-01-05 --until 2027-01-06 --ibans ibans.csv --output day.xml`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			query := client.StatementQuery{Until: until.point, ReadIn: readIn}
			if query.Account, err = parseNumber("ACCOUNT", args[0]); err != nil {
				return err
			}
			if since.point != nil {
				query.Since = *since.point
			}
			extension := strings.ToLower(filepath.Ext(output))
			if err := checkStatementFlags(query, extension); err != nil {
				return err
			}
			asCamt = asCamt || extension == ".xml"
			if asCamt && (extension == ".csv" || extension == ".json" || a.json && output == "") || !asCamt && ibanTable != "" {
				return usageError("--camt and --ibans are for camt.053, which is XML; give an --output that ends in .xml")
			}
			if f.onlyShown = !asCamt && output == ""; !f.onlyShown && f.branch != "" {
				return usageError("camt.053, and a statement that goes to a file, never take a branch's word; leave --branch out")
			}
			f.onlyShown = f.onlyShown && !isRegularFile(a.stdout)
			ibans, err := loadIBANs(ibanTable)
			if err != nil {
				return err
			}
			return a.withReaderFor(&f, func(r *client.Reader) error {
				if err := cmp.Or(a.checkInLog(command.Context(), r, "--since", since.point), a.checkInLog(command.Context(), r, "--until", until.point)); err != nil {
					return err
				}
				var summary client.StatementSummary
				write := func(w io.Writer) (err error) {
					if asCamt {
						summary, err = a.writeCamt(command.Context(), r, query, f.freshness(), w, ibans)
					} else {
						summary, err = a.writeStatement(command.Context(), r, query, f.freshness(), w, extension == ".json" || a.json && extension != ".csv")
					}
					return err
				}
				if output == "" {
					err := write(a.stdout)
					if summary.Branch != "" {
						writeBranchsWord(a.stderr, summary.Branch)
					}
					return err
				}
				if err := export(output, overwrite, write); err != nil {
					return err
				}
				return a.print(map[string]any{"file": output, "statement": summary}, func(w io.Writer) {
					fmt.Fprintf(w, "Wrote %s\n", plain(output))
					writeSummary(w, summary)
				})
			})
		},
	})
	flags := command.Flags()
	flags.StringVarP(&output, "output", "o", "", "write to this `file` (default standard output)")
	flags.BoolVar(&overwrite, "overwrite", false, "replace the file if it exists")
	flags.BoolVar(&asCamt, "camt", false, "write ISO 20022's camt.053")
	flags.StringVar(&ibanTable, "ibans", "", "camt.053: name accounts by the IBANs in this CSV `file`, which has the columns iban and account")
	flags.Var(&since, "since", "start at this index, date or time (default the account's opening)")
	addReadInFlag(command, &readIn)
	flags.Var(&until, "until", "stop before this index, date or time (default now)")
	return command
}

func isRegularFile(out io.Writer) bool {
	file, isFile := out.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}

func checkStatementFlags(query client.StatementQuery, extension string) error {
	switch since := query.Since.Time; {
	case slices.Contains([]string{".xlsx", ".xls", ".ods", ".pdf"}, extension):
		return usageError("a statement is CSV, JSON or XML, and nothing would open it as %s; end its name in .csv", extension)
	case query.Until != nil && !since.IsZero() && since.Equal(query.Until.Time):
		return usageError("a statement stops before --until, so this one would be empty; for one day, give the next day as --until")
	}
	return nil
}

// checkInLog refuses a flag's index if it is past the log's end, as a Unix time may be.
func (a *app) checkInLog(ctx context.Context, r *client.Reader, flag string, at *client.Point) error {
	if at == nil || at.Index == 0 {
		return nil
	}
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	c, err := r.Certificate(ctx, client.Freshness{})
	if err == nil && at.Index > c.Size { // Only a barrier shows that it is not just past this node's end.
		c, err = r.Certificate(ctx, client.Freshness{Barrier: true})
	}
	if err == nil && at.Index > c.Size {
		return usageError("%s %d is an index past the log's end at %d; write a date as YYYY-MM-DD", flag, at.Index, c.Size)
	}
	return nil // The read itself outlasts an outage, or reports it.
}

// readStatement allows the timeout for each answer of a node, and not for the whole.
func (a *app) readStatement(ctx context.Context, r *client.Reader, query client.StatementQuery, fresh client.Freshness, visit func(client.Movement) error) (client.StatementSummary, error) {
	bar := a.progress("reading entries", -1, false)
	defer func() { _ = bar.Finish() }()
	query.Patience = a.timeout
	count := 0
	return r.Statement(ctx, query, fresh, func(m client.Movement) error {
		count++
		if count%1000 == 0 {
			_ = bar.Set(count)
		}
		return visit(m)
	})
}

func (a *app) writeStatement(ctx context.Context, r *client.Reader, query client.StatementQuery, fresh client.Freshness, out io.Writer, asJSON bool) (client.StatementSummary, error) {
	if asJSON {
		query.Proof = out
		return a.readStatement(ctx, r, query, fresh, func(client.Movement) error { return nil })
	}
	rows := bufio.NewWriterSize(out, 64<<10)
	_, _ = rows.WriteString(statementHeader)
	summary, err := a.readStatement(ctx, r, query, fresh, func(m client.Movement) error { return writeStatementRow(rows, m) })
	if err != nil {
		return summary, err
	}
	return summary, rows.Flush()
}

const statementHeader = "index,id,submitter,command,change,balance,memo,result_proved,time,held,reference,counterparty\n"

func writeStatementRow(w *bufio.Writer, m client.Movement) error {
	var id, at string
	if !m.Hidden {
		id = m.ID.String()
	}
	if m.Lined {
		at = m.Time.Format("2006-01-02T15:04:05.000Z")
	}
	fmt.Fprintf(w, "%d,%s", m.Index, id)
	writeCell(w, m.Entry.Submitter)
	writeCell(w, summarizeMovement(m))
	fmt.Fprintf(w, ",%d,%d", m.Step.Change, m.Balance)
	writeCell(w, statementMemo(m))
	fmt.Fprintf(w, ",%t,%s,%d", m.Proved, at, m.Held)
	writeCell(w, ledger.ReferenceOf(m.Step.Command))
	_, err := fmt.Fprintf(w, ",%s\n", numberCell(m.Counterparty))
	return err
}

func statementMemo(m client.Movement) string {
	memo := string(m.Entry.Attachment)
	if !utf8.ValidString(memo) {
		memo = excerpt(m.Entry.Attachment)
	} else if lost := m.Entry.Withheld; lost != nil && m.Certificate == nil {
		memo = fmt.Sprintf("(%d bytes, not at this branch)", lost.Size)
	} else if lost != nil {
		memo = fmt.Sprintf("(%d bytes, lost)", lost.Size)
	}
	return memo
}

func numberCell(number *uint64) string {
	if number == nil {
		return ""
	}
	return strconv.FormatUint(*number, 10)
}

func placeInLog(index uint64, at time.Time) string {
	if at.IsZero() {
		return fmt.Sprintf("index %d", index)
	}
	return fmt.Sprintf("%s (index %d)", at.Format(timeLayout), index)
}

func writeSummary(w io.Writer, s client.StatementSummary) {
	fmt.Fprintf(w, "Account %d has %d movements from %s up to %s.\n", s.Account, s.Movements, placeInLog(s.Since, s.SinceTime), placeInLog(s.Until, s.UntilTime))
	fmt.Fprintf(w, "From an opening balance of %d, that leaves %d%s.\n", s.Opening, s.Closing, strings.TrimRight(" "+plain(s.Asset), " "))
	if s.Proved {
		fmt.Fprintf(w, "Proved: its owner is %s, both balances are right, and no movement is missing.\n", plain(s.Owner))
	} else {
		fmt.Fprintln(w, "Each movement is proved. That no later one is missing is one node's word, until tally upgrade finish has been run.")
	}
	if s.Withheld > 0 {
		fmt.Fprintf(w, "Withheld: the entries behind %d of the movements. The file proves their amounts and times, and not what they were for.\n", s.Withheld)
	}
}

// verifyStatement returns client.ErrNotStatement for a file of any other kind.
func (a *app) verifyStatement(genesis verify.Genesis, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	summary, verdict := client.CheckStatement(genesis, bufio.NewReaderSize(jsonfile.Text(file), 1<<20), nil)
	switch {
	case errors.Is(verdict, client.ErrNotStatement):
		return verdict
	case verdict != nil && !errors.Is(verdict, client.ErrUnproved):
		return withExit(exitUnhealthy, fmt.Errorf("%s does not verify: %w", path, verdict))
	case !summary.Proved && summary.Movements == 0:
		return withExit(exitUnproved, fmt.Errorf("%s has no movement, and its balances are not proved; export it again after tally upgrade finish", path))
	}
	err = a.print(map[string]any{"cluster": genesis.ID(), "statement": summary, "opening_proved": true}, func(w io.Writer) { writeSummary(w, summary) })
	return cmp.Or(err, withExit(exitUnproved, verdict))
}
