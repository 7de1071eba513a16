package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tally/internal/ops/bulkfile"
)

// fileFlags say how to read a file of commands.
type fileFlags struct {
	bulkfile.Format
	set      *pflag.FlagSet
	decimals int
	ibans    string
}

func addFileFlags(command *cobra.Command) *fileFlags {
	f := &fileFlags{set: pflag.NewFlagSet("file", pflag.ContinueOnError)}
	f.set.StringVar(&f.Total, "total", "", "the `sum` that the amounts must add up to, written as they are; needed unless the file ends with its total")
	f.set.IntVar(&f.decimals, "decimals", 0, "CSV: amounts have this many decimal places, so that with 2, 12.50 is 1250 in the ledger (default: as their asset has)")
	f.set.StringVar(&f.DecimalMark, "decimal-mark", "", "CSV: the `sign` before the decimal places, . or ,")
	f.set.StringVar(&f.DateOrder, "date-order", "", "CSV: the `order` in dates such as 01/02/2027, dmy or mdy")
	f.set.StringArrayVar(&f.Ignore, "ignore-column", nil, "CSV: leave out the column of this `name`; may be repeated")
	f.set.StringVar(&f.ibans, "ibans", "", "pain.001: the CSV `file` with the columns iban and account")
	command.Flags().AddFlagSet(f.set)
	return f
}

func (f *fileFlags) load(path string) (_ *bulkfile.File, err error) {
	if f.set.Changed("decimals") {
		f.Decimals = &f.decimals
	}
	if f.decimals < 0 || f.decimals > 18 || !slices.Contains([]string{"", ".", ","}, f.DecimalMark) || !slices.Contains([]string{"", "dmy", "mdy"}, f.DateOrder) {
		return nil, usageError("--decimals is 0 to 18, --decimal-mark a point or a comma, and --date-order dmy or mdy")
	}
	if f.IBANs, err = loadIBANs(f.ibans); err != nil {
		return nil, err
	}
	return bulkfile.Load(path, f.Format)
}

// loadIBANs gives an empty table for no path.
func loadIBANs(path string) (none *bulkfile.IBANs, _ error) {
	if path == "" {
		return none, nil
	}
	return bulkfile.LoadIBANs(path)
}

// String gives the flags that were set, as a shell takes them, each after a space.
func (f *fileFlags) String() string {
	var typed strings.Builder
	f.set.VisitAll(func(flag *pflag.Flag) {
		values := []string{flag.Value.String()}
		if several, is := flag.Value.(pflag.SliceValue); is {
			values = several.GetSlice()
		}
		for i := 0; flag.Changed && i < len(values); i++ {
			fmt.Fprintf(&typed, " --%s %s", flag.Name, shellWord(values[i]))
		}
	})
	return typed.String()
}

var plainWord = regexp.MustCompile(`^[\w.,/:+-]+$`)

func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// adviseReferences adds to a refusal for a missing reference the command that mends it. That does not take the batch's name for
// its own: a file that was sent again under another batch would then get other references, and be paid twice.
func (f *fileFlags) adviseReferences(path string, err error) error {
	if !errors.Is(err, bulkfile.ErrNoReference) {
		return err
	}
	flags := f.String()
	if errors.Is(err, bulkfile.ErrNoTotal) {
		flags += " --total SUM"
	}
	return fmt.Errorf("%w\nNothing was sent. A reference keeps its line from being paid twice. Give each line its invoice number, or write a copy that has references with\n\n"+
		"  tally batch references %s%s --name NAME\n\nwhere NAME says what this file pays, such as payroll-2027-02. "+
		"If an earlier release has paid part of the file, copy only what tally batch unpaid lists", err, shellWord(path), flags)
}
