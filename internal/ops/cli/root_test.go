package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"tally/internal/ops/bulk"

	"github.com/spf13/cobra"
)

func TestEveryCommandHasExamplesWithRealFlags(t *testing.T) {
	root := new(app).rootCommand()
	walk(root, func(command *cobra.Command) {
		if command.Short == "" || !strings.Contains(command.Example, command.CommandPath()) {
			t.Errorf("%s lacks a summary or an example of itself", command.CommandPath())
		}
		for _, example := range regexp.MustCompile(`[ (]tally `).Split(command.Example, -1)[1:] {
			words := strings.Fields(example)
			target, _, err := root.Find(words)
			if err != nil || strings.Contains(example, `)"`) { // the rest of the line belongs to an outer command
				continue
			}
			for _, word := range words {
				if name, isFlag := strings.CutPrefix(word, "--"); isFlag && target.Flag(name) == nil {
					t.Errorf("an example of %s uses %s, which %s lacks", command.CommandPath(), word, target.CommandPath())
				}
			}
		}
	})
}

func TestMistakesOnTheCommandLineAreExplained(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("XDG_CONFIG_HOME", t.TempDir())
	t.Setenv(connectionVariable, "") // so that it is put back afterwards
	if err := os.Unsetenv(connectionVariable); err != nil {
		t.Fatal(err)
	}
	const voters = " --voter a=h:1,b=h:2,c=h:3"
	for _, c := range []struct {
		line string
		code int
		want string
	}{
		{"stauts", exitUsage, "Did you mean this?"},
		{"status --jsno", exitUsage, "unknown flag"},
		{"status", exitUsage, "tally dev"},
		{"status --connection nowhere", exitFailed, "nowhere"},
		{"credentials isue", exitUsage, `unknown command "isue"`},
		{"replace b --with lyon", exitUsage, "HOST:PORT"},
		{"transfer 1 2", exitUsage, "tally transfer FROM TO AMOUNT"},
		{"transfer 1 2 3 --connection=", exitUsage, "leave the flag out"},
		{"prove consistency 5 --root=", exitUsage, "give a hash"},
		{"open 1 --amount 0x10 --from 2", exitUsage, "digits only"},
		{"open 1 --count 4294967296", exitUsage, "out of range"},
		{"status --timeout 0", exitUsage, "more than zero"},
		{"audit x --thin", exitUsage, "--node"},
		{"backup x --check", exitUsage, "--genesis"},
		{"init x --horizon 0" + voters, exitUsage, "more than zero"},
		{"voter", exitUsage, `"config" not set`},
		{"init x --voter h:1", exitUsage, "NAME=HOST:PORT"},
		{"init x --voter a=h:1,b=h:2,c=h:3", exitUsage, "each voter needs a notary"},
		{"init x --voter a=127.0.0.1:1,b=127.0.0.1:2,c=127.0.0.1:3", exitUsage, "each voter needs a notary"},
		{"init x --voter a=h:1,b=h:2,c=h:3 --notary a=n:1", exitFailed, "voter b has no notary"},
		{"init x --voter a=h:1,b=h:2,c=h:3 --notary a=n:1,b=n:2,d=n:3", exitFailed, "no new voter has that name"},
		{"init x --voter a=h:1,b=h:2,c=h:3 --notary a=n:1,b=n:1,c=n:3", exitUsage, "each needs its own"},
		{"init x --voter a=h:1,b=h:2,c=h:3 --notary a=n:1,b=n:2,c=H:4", exitFailed, "on the voter's own host"},
		{"init x --voter a=h:1,b=h:2,c=h:3 --notary a=n", exitUsage, "HOST:PORT"},
		{"init x --voter a=h:1", exitFailed, "exactly 3 voters"},
		{"init x --voter a=h:1,b=h:1,c=h:3 --notary a=n:1,b=n:2,c=n:3", exitFailed, "h:1 is used twice"},
		{"init x --client ../y" + voters + " --notary a=n:1,b=n:2,c=n:3", exitFailed, "invalid name"},
		{"init x" + voters + " --notary a=n:1,b=n:2,c=n:3", 0, filepath.Join("x", "nodes", "a")},
		{"init x" + voters + " --notary a=n:1,b=n:2,c=n:3", exitFailed, "is not empty"},
		{"credentials list", exitFailed, "the folder that tally init made"},
		{"credentials issue admin --role client --dir x", exitFailed, "already has a credential"},
		{"credentials issue y --role root --dir x", exitUsage, `unknown role "root"`},
		{"credentials issue y --role learner --dir x", exitFailed, "HOST:PORT"},
		{"credentials issue y --role voter,admin --address h:4 --dir x", exitFailed, "holds no other role"},
		{"credentials renew --dir x", exitUsage, "--all"},
		{"credentials rotate-ca finish --dir x", exitFailed, "no rotation"},
	} {
		var out strings.Builder
		if code := Main(t.Context(), strings.Fields(c.line), nil, &out, &out); code != c.code || !strings.Contains(out.String(), c.want) {
			t.Errorf("tally %s: exit code %d, want %d and %q in:\n%s", c.line, code, c.code, c.want, out.String())
		}
	}
}

func TestAFailureIsJSONWhenJSONWasAskedFor(t *testing.T) {
	var stdout, stderr strings.Builder
	code := Main(t.Context(), []string{"use", t.TempDir(), "--json"}, nil, &stdout, &stderr)
	var failure struct {
		Error string
		Code  int `json:"exit_code"`
	}
	if err := json.Unmarshal([]byte(stderr.String()), &failure); err != nil || failure.Code != code || !strings.Contains(failure.Error, "connection.json") || stdout.Len() > 0 {
		t.Errorf("exit code %d, output %q, errors %q", code, stdout.String(), stderr.String())
	}
}

func TestTextCannotActOnTheTerminal(t *testing.T) {
	for text, want := range map[string]string{
		"Zoë \"paid\" 5 €": `Zoë "paid" 5 €`,
		"\x1b[2J\r\n\t":    `\x1b[2J\r\n\t`,
		"a\u202eb\u009b":   `a\u202eb\u009b`,
		"\xff\ufffd":       "\\xff\ufffd",
	} {
		if got := plain(text); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}

func TestAnInterruptedBulkRunMayBeRetried(t *testing.T) {
	err := bulkExit(bulk.Summary{Commands: 2, Done: 1}, fmt.Errorf("line 2: %w", context.Canceled), nil)
	if exit, _ := errors.AsType[exitError](err); exit.code != exitUnavailable {
		t.Errorf("exit code %d: %v", exit.code, err)
	}
}
