// Command tally-lab runs a scenario on real Tally processes and judges it against Tally's promises.
// It exits 0 if they all held, 1 if one was broken, 2 if the run could not be carried out, and 3 if part of it was not judged.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

var (
	errBroken   = errors.New("a promise was broken")
	errUnjudged = errors.New("part of the run was not judged")
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	signal.Ignore(syscall.SIGPIPE) // a closed terminal must not keep the lab from deleting its data
	status := execute(ctx, os.Args[1:], os.Stdout, os.Stderr)
	stop()
	os.Exit(status)
}

func execute(ctx context.Context, args []string, stdout, stderr io.Writer) (status int) {
	root := &cobra.Command{
		Use:   "tally-lab",
		Short: "Run a scenario on real Tally processes, and judge it against Tally's promises",
		Long: `Run a scenario on real Tally processes, and judge it against Tally's promises.

The exit status is 0 if every promise but latency held and the cluster recovered,
1 if one was broken, 2 if the run could not be carried out, and 3 if none
was found broken but a machine was lost or ran out of time.`,
		SilenceUsage: true, SilenceErrors: true,
	}
	root.AddCommand(runCommand(), checkCommand(), prepareCommand(), playCommand(), judgeCommand(), calibrateCommand())
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	switch err := root.ExecuteContext(ctx); {
	case err == nil:
		return 0
	case errors.Is(err, errBroken):
		return 1
	case errors.Is(err, errUnjudged):
		return 3
	default:
		fmt.Fprintln(stderr, "tally-lab:", err)
		return 2
	}
}
