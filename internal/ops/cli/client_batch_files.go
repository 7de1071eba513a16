package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/atomicfile"
	"tally/internal/ops/bulk"
	"tally/internal/ops/bulkfile"
	"tally/ledger"
	"tally/verify"
)

// referenceName is a batch's name that a reference can begin with.
var referenceName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

func (a *app) batchReferencesCommand() *cobra.Command {
	var name, output string
	command := &cobra.Command{
		Use:   "references FILE --name NAME",
		Short: "Write a copy of a file in which every line has a reference",
		Long: `Write a copy of a file for tally bulk, with a reference on each line that has none, and with its control total.

A reference follows from NAME and the line's accounts and amount. So the same name gives the same references, however the file
is sorted, and none is paid twice. Give next month's file another name.

Make corrections in the copy, and keep its references. In the original, a line whose amount or account changes is a new payment.`,
		Example: "  tally batch references payroll.csv --total 18250.40 --name payroll-2027-02",
		Args:    cobra.ExactArgs(1),
	}
	format := addFileFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		if !referenceName.MatchString(name) || name == "NAME" {
			return usageError("--name says what this file pays, such as payroll-2027-02: 1 to 64 letters, digits and . _ -, with a letter or digit first")
		}
		if extension := filepath.Ext(args[0]); output == "" {
			output = strings.TrimSuffix(args[0], extension) + "." + name
			if strings.EqualFold(extension, ".xml") { // The copy of a pain.001 is CSV.
				extension = ".csv"
			}
			output += extension
		}
		format.KeepText = true
		var text bytes.Buffer
		if err := a.loadFile(command.Context(), format, args[0], func(file *bulkfile.File) error {
			if file.Misspelt != nil {
				return fmt.Errorf("%s %w", file.Name, file.Misspelt)
			} else if err := a.checkNotHalfPaid(command.Context(), file, name); err != nil {
				return err
			} else if err := file.WriteWithReferences(&text, name); err != nil {
				return err
			}
			format.Total, format.KeepText, format.set.Lookup("total").Changed = "", false, false // The copy has its own.
			return keepsEarlierCopy(output, text.Bytes(), format.Format)
		}); err != nil {
			return err
		}
		if err := atomicfile.Write(output, text.Bytes(), 0o600); err != nil {
			return err
		}
		return a.print(map[string]any{"file": output}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %s. Make any corrections there, and pay it with\n\n  tally bulk %s%s --batch %s\n", output, shellWord(output), format, name)
		})
	}
	command.Flags().StringVar(&name, "name", "", "the `name` that each reference begins with, such as payroll-2027-02")
	command.Flags().StringVar(&output, "output", "", "write the copy to this `file` (default: beside FILE, with the name in its own)")
	return command
}

// checkNotHalfPaid refuses a file that an earlier release has begun to pay without references, since the copy would pay those lines again.
// A file whose batch is finished or closed may be an unchanged payroll, which is owed anew.
func (a *app) checkNotHalfPaid(ctx context.Context, file *bulkfile.File, name string) error {
	if _, err := a.findConnection(); errors.Is(err, errNoConnection) || file.Unreferenced == 0 {
		return nil
	}
	return a.withReader("", func(r *client.Reader) error {
		ctx, cancel := a.deadline(ctx)
		defer cancel()
		digest := ledger.FileDigest(bulk.LineNames(file))
		state, _, err := client.AskLedger[ledger.BatchState](ctx, r, ledger.BatchQuery(name, digest), afterBarrier)
		if err != nil {
			return err
		}
		batches, err := a.openBatches(ctx, r)
		for _, b := range batches {
			if b.Began == state.Twin || b.Name == name && b.Booked > 0 && state.File == digest {
				return withExit(exitRefused, fmt.Errorf("the open batch %s has paid %d lines of %s without references, and a copy would pay them again, so nothing was written. "+
					"List the rest with tally batch unpaid, and give only that references. Only if the whole file is owed once more, close that batch first", b.Name, b.Booked, file.Name))
			}
		}
		return err
	})
}

// keepsEarlierCopy refuses to replace a copy with one that lacks any of its references. That line may be paid, and would be paid again in its new form.
func keepsEarlierCopy(path string, text []byte, format bulkfile.Format) error {
	next, err := bulkfile.Read("the copy", bytes.NewReader(text), format)
	if err != nil {
		return err
	}
	earlier, err := bulkfile.Load(path, format)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return fmt.Errorf("%s exists, and was left as it is, since it cannot be compared with the new copy: %w", path, err)
	}
	has := make(map[ledger.Digest]bool, next.Len())
	for place := range next.Len() {
		has[ledger.LineName(next.Line(place).Command())] = true
	}
	for place := range earlier.Len() {
		if line := earlier.Line(place); !has[ledger.LineName(line.Command())] {
			return withExit(exitRefused, fmt.Errorf("%s exists, and was left as it is, since the new copy would lack its line %d [%s]. If that is paid, a changed line would be paid on top of it. "+
				"Make the correction in that copy, and keep the line's reference. Or delete the copy, if you are sure that no changed line is paid", path, line.Row, ledger.Describe(line.Command())))
		}
	}
	return nil
}

func (a *app) batchUnpaidCommand() *cobra.Command {
	var job bulk.Job
	var output string
	command := &cobra.Command{
		Use:   "unpaid FILE --batch NAME",
		Short: "List the lines that a batch has not paid, as a file",
		Long: `Print the lines of FILE that are not booked, by its batch or in any other way, as they stand there and with their own control total.
Those of a pain.001 are printed as CSV. Correct them, and pay them with tally bulk under a new name. FILE and its flags are as the batch last had them.`,
		Example: "  tally batch unpaid suppliers.csv --batch suppliers-2027-01-05 --output rest.csv",
		Args:    cobra.ExactArgs(1),
	}
	format := addFileFlags(command)
	command.RunE = func(command *cobra.Command, args []string) error {
		if !batchName.MatchString(job.Batch) {
			return usageError("add --batch NAME, with the name that the file was sent under")
		}
		format.KeepText = true
		return a.withJob(command.Context(), &job, format, args[0], func(*verify.History) error {
			unpaid, err := job.Unpaid(command.Context())
			if err != nil {
				return bulkExit(bulk.Summary{}, err, nil)
			}
			left := unpaid.Places
			if warnOfTaken(a.stderr, unpaid.Taken); len(left) == 0 {
				return withExit(exitRefused, fmt.Errorf("the batch %s has paid all its lines, or they are booked in another way, so nothing was written", job.Batch))
			}
			if output == "" {
				return job.File.WriteLines(a.stdout, left)
			}
			var text bytes.Buffer
			if err := job.File.WriteLines(&text, left); err != nil {
				return err
			}
			return writeNew(output, text.Bytes())
		})
	}
	command.Flags().StringVar(&job.Batch, "batch", "", "the `name` that the file was sent under")
	command.Flags().StringVar(&output, "output", "", "write the lines to this new `file`")
	return command
}

// warnOfTaken names the unpaid lines that must not simply be paid elsewhere.
func warnOfTaken(w io.Writer, lines []bulk.TakenLine) {
	const most = 20
	for _, line := range lines[:min(most, len(lines))] {
		switch line.Fate {
		case ledger.FateWaiting:
			fmt.Fprintf(w, "Line %d: its reference waits for approval in entry %d, and may still be paid.\n", line.Row, line.Entry)
		case ledger.FateBooked:
			fmt.Fprintf(w, "Line %d: entry %d has booked its reference with other accounts, another amount or another date.\n", line.Row, line.Entry)
		default:
			fmt.Fprintf(w, "Line %d: the ledger cannot know whether it has booked its reference.\n", line.Row)
		}
	}
	if len(lines) > most {
		fmt.Fprintf(w, "The references of %d more lines wait, or are or may be booked.\n", len(lines)-most)
	}
}

// writeNew leaves a file that exists alone, which may be the batch's own.
func writeNew(path string, text []byte) error {
	if _, err := os.Lstat(path); err == nil {
		return usageError("%s exists; give --output a new file", path)
	}
	return atomicfile.Write(path, text, 0o600)
}
