package cli

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func walk(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		walk(child, visit)
	}
}

// checkArguments makes a command refuse the flags that it would misread, and name the arguments that it takes.
func checkArguments(command *cobra.Command, line []string) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		kind := flag.Value.Type()
		switch {
		case strings.Contains(kind, "int"):
			flag.Value = decimal{flag.Value}
		case kind == "string" && !slices.Contains(mayBeEmpty, flag.Name):
			what, _ := pflag.UnquoteUsage(flag)
			flag.Value = filled{flag.Value, what}
		}
	})
	if count := command.Args; !command.HasSubCommands() {
		command.Args = func(command *cobra.Command, args []string) error {
			if err := checkValues(command.Flags(), line); err != nil {
				return err
			} else if count != nil && count(command, args) != nil {
				return fmt.Errorf("the arguments %q do not fit: %s", args, command.UseLine())
			}
			return nil
		}
	}
}

// checkValues refuses a flag in the place of another's value. That is a script's variable that is unset and not quoted,
// and with --batch $MONTH --dry-run the file would be paid.
func checkValues(flags *pflag.FlagSet, line []string) error {
	for i := 0; i+1 < len(line) && line[i] != "--"; i++ {
		if flag := flagOf(flags, line[i]); flag == nil || flag.NoOptDefVal != "" || strings.Contains(line[i], "=") {
			continue
		}
		if i++; flagOf(flags, line[i]) != nil {
			return fmt.Errorf("%s has no value, since %s is a flag; if that is the value, write %[1]s=%[2]s", line[i-1], line[i])
		}
	}
	return nil
}

func flagOf(flags *pflag.FlagSet, word string) *pflag.Flag {
	word, _, _ = strings.Cut(word, "=")
	if name, long := strings.CutPrefix(word, "--"); long {
		return flags.Lookup(name)
	} else if len(word) == 2 && word[0] == '-' {
		return flags.ShorthandLookup(word[1:])
	}
	return nil
}

// decimal reads 010 as ten. Left to pflag it is octal, and a padded amount or account would be booked as another.
type decimal struct{ pflag.Value }

var wholeNumber = regexp.MustCompile(`^(-?)0*([0-9]+)$`)

func (d decimal) Set(text string) error {
	parts := wholeNumber.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("write a whole number, with digits only")
	}
	if d.Value.Set(parts[1]+parts[2]) != nil {
		return errors.New("it is out of range")
	}
	return nil
}

// filled refuses an empty value. That is a script's unset variable, and taking the default in its place would
// send a command to another cluster, book it under a new id, or skip a check.
type filled struct {
	pflag.Value
	what string
}

// mayBeEmpty are the flags for which empty has a meaning: no memo, or to cancel a field of node.json.
var mayBeEmpty = []string{"memo", "archive", "listen", "mark-dir", "proxy"}

func (f filled) Set(text string) error {
	if text == "" {
		return fmt.Errorf("give a %s, or leave the flag out", strings.Replace(f.what, "string", "value", 1))
	}
	return f.Value.Set(text)
}
