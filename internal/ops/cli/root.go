// Package cli is the tally command. Each file adds one group of commands.
//
// Every command prints text for people, or JSON with --json, on standard output. Progress and errors go to
// standard error. Text that came from the log or from another node is escaped before it reaches a terminal.
package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/base/version"
)

// Exit codes. Return one from a command with withExit; any other error exits with exitFailed.
const (
	exitFailed      = 1 // it did not work, and running it again unchanged will not help
	exitUsage       = 2 // the command line is wrong
	exitUnavailable = 3 // no node could serve it in time; it is safe to try again
	exitRefused     = 4 // the state machine refused the command, or the thing asked for does not exist
	exitUnknown     = 5 // the command may or may not be in the log: send it again under its id
	exitUnhealthy   = 6 // a check found a problem: an alarm, a node not ready, data that does not verify
)

type exitError struct {
	error
	code int
}

func (e exitError) Unwrap() error { return e.error }

// withExit makes err, unless it is nil, end the process with code.
func withExit(code int, err error) error {
	if err == nil {
		return nil
	}
	return exitError{err, code}
}

func usageError(format string, args ...any) error {
	return withExit(exitUsage, fmt.Errorf(format, args...))
}

// app is what all commands share.
type app struct {
	program        Program
	stdin          io.Reader
	stdout, stderr io.Writer

	json           bool
	connectionPath string
	timeout        time.Duration

	announced bool // a JSON object on standard error is begun, and not ended
}

// repeatGrace is how long a second signal counts as the first. GNU timeout sends two, and a submit has yet to say its id.
const repeatGrace = time.Second

// Process runs the command line of this process, and returns its exit code.
func Process() int { return ledgerProgram.Process() }

// Process is the function of that name, for any state machine.
func (p Program) Process() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { time.AfterFunc(repeatGrace, stop) }) // A later signal ends the process at once.
	return p.Main(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Main runs one command line and returns its exit code. Ending ctx asks the command to stop.
func Main(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	return ledgerProgram.Main(ctx, args, stdin, stdout, stderr)
}

// Main is the function of that name, for any state machine.
func (p Program) Main(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	a := &app{program: p, stdin: stdin, stdout: stdout, stderr: stderr}
	root := a.rootCommand()
	root.SetArgs(args)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	started := false
	walk(root, func(command *cobra.Command) {
		checkArguments(command, args)
		beforeRun(command, func() { started = true })
	})

	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		if a.announced {
			fmt.Fprintln(a.stderr, "}")
		}
		return 0
	}
	exit := exitError{err, exitFailed}
	if !errors.As(err, &exit) && !started {
		exit.code = exitUsage
	}
	a.printError(command, err, exit.code)
	return exit.code
}

// outlive keeps these signals from ending the process.
func (a *app) outlive(signals ...os.Signal) {
	if a.program.Network == nil {
		signal.Notify(make(chan os.Signal, 1), signals...)
	}
}

// beforeRun calls f when a command's own code starts. Errors before that are the command line's.
func beforeRun(command *cobra.Command, f func()) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, args []string) error {
			f()
			return run(command, args)
		}
	}
}

// announce prints a new id before its command is sent, in case the process is killed.
// In JSON it begins the object that a failure goes in, so that standard error stays one document.
func (a *app) announce(id string) {
	if a.announced = a.json; a.json {
		fmt.Fprintf(a.stderr, `{"id":%q`, id)
	} else {
		fmt.Fprintln(a.stderr, "Sending command", id)
	}
}

func (a *app) printError(command *cobra.Command, err error, code int) {
	if a.json {
		text, _ := json.Marshal(map[string]any{"error": err.Error(), "exit_code": code})
		if a.announced {
			text[0] = ','
		}
		fmt.Fprintf(a.stderr, "%s\n", text)
		return
	}
	fmt.Fprintln(a.stderr, "tally:", plainLines(err.Error()))
	if code == exitUsage {
		fmt.Fprintf(a.stderr, "See: %s --help\n", command.CommandPath())
	}
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "tally",
		Short: "A replicated command log with verified receipts",
		Long: `Tally is a replicated command log. Three voters order commands, and learners copy and verify the log.

Exit codes: 0 done, 1 failed, 2 bad command line, 3 unavailable (safe to retry),
4 refused or not found, 5 outcome unknown (run it again with the same --id), 6 a check found a problem,
7 not proved, 8 saved, but the output could not be written, 9 the whole batch was paid before,
10 it waits for an approver.`,
		Example:       "  tally dev\n  tally status",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
		PersistentPreRunE: func(*cobra.Command, []string) error {
			if a.timeout <= 0 {
				return errors.New("--timeout must be more than zero")
			}
			return nil
		},
	}
	flags := root.PersistentFlags()
	flags.BoolVar(&a.json, "json", false, "print JSON")
	flags.StringVar(&a.connectionPath, "connection", "", "connection settings: a connection.json or its folder (default $"+connectionVariable+", then what tally use saved)")
	flags.DurationVar(&a.timeout, "timeout", 10*time.Second, "how long to wait for the cluster to answer")

	root.AddCommand(
		a.devCommand(), a.voterCommand(), a.learnerCommand(), a.notaryCommand(), a.branchCommand(),
		a.initCommand(), a.credentialsCommand(), a.enrolCommand(), a.useCommand(),
		a.openCommand(), a.transferCommand(), a.submitCommand(), a.bulkCommand(), a.batchCommand(), a.idCommand(),
		a.balanceCommand(), a.accountsCommand(), a.historyCommand(), a.statementCommand(), a.followCommand(), a.findCommand(),
		a.entryCommand(), a.lookupCommand(), a.queryCommand(), a.tailCommand(), a.proveCommand(), a.verifyCommand(),
		a.statusCommand(), a.healthCommand(), a.profileCommand(), a.benchCommand(), a.replaceCommand(), a.releaseCommand(),
		a.upgradeCommand(), a.boundsCommand(), a.stateCommand(), a.successorCommand(), a.evidenceCommand(), a.moveCommand(),
		a.forgetCommand(), a.resumeCommand(), a.backupCommand(), a.restoreCommand(), a.archiveCommand(), a.auditCommand(), a.exportCommand(),
	)
	root.AddCommand(a.settleCommands()...)
	groupCommands(root)
	return root
}

// parent returns a command that only holds others. Unlike cobra's default, it fails on a misspelt subcommand.
func parent(use, short string, children ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	for _, child := range children {
		command.AddCommand(child)
		command.Example += strings.SplitAfter(child.Example+"\n", "\n")[0]
	}
	command.Example = strings.TrimSuffix(command.Example, "\n")
	return command
}
