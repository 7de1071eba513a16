package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/api/admin"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
)

type healthCheck struct {
	address, node string
	live, wait    bool
	maxStaleness  time.Duration
}

func (a *app) healthCommand() *cobra.Command {
	var check healthCheck
	command := &cobra.Command{
		Use:   "health ADDRESS | --config NODE",
		Short: "Check that one node is ready for traffic, or alive",
		Long:  "Check one node. The exit code is 0 if it is ready, 6 if it runs but is not, and 3 if it does not answer.",
		Example: `  tally health fra.example:7400
  tally health --config /etc/tally --live`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if len(args) == 1 {
				check.address = args[0]
			}
			if command.Flags().Changed("max-staleness") && check.maxStaleness < admin.LeastStaleness {
				return usageError("--max-staleness is at least %v", admin.LeastStaleness)
			}
			return a.health(command.Context(), check)
		},
	}
	command.Flags().StringVar(&check.node, "config", "", "a node's folder: check that node, with its own credential")
	command.Flags().BoolVar(&check.live, "live", false, "only check that the node's own work is not stuck")
	command.Flags().BoolVar(&check.wait, "wait", false, "keep checking, up to --timeout")
	command.Flags().DurationVar(&check.maxStaleness, "max-staleness", 0, "also fail if the node's log is older than this")
	command.MarkFlagsMutuallyExclusive("live", "max-staleness")
	return command
}

func (a *app) health(ctx context.Context, check healthCheck) error {
	c, address, err := a.healthTarget(check)
	if err != nil {
		return err
	}
	o := c.operator()
	defer o.Close()
	probe, verdict := operator.Ready, "ready"
	if check.live {
		probe, verdict = operator.Live, "alive"
	} else if check.maxStaleness != 0 {
		probe += "?max_staleness=" + check.maxStaleness.String()
	}
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	err = o.Probe(ctx, address, probe)
	if err != nil && check.wait {
		err = operator.Await(ctx, func() error { return o.Probe(ctx, address, probe) })
	}
	if err != nil {
		return orUnavailable(err, exitUnhealthy)
	}
	return a.print(map[string]any{"address": address, verdict: true}, func(w io.Writer) { fmt.Fprintln(w, address, "is", verdict) })
}

func (a *app) healthTarget(check healthCheck) (c connection, address string, err error) {
	if check.node == "" {
		if err := config.CheckAddress(check.address); err != nil {
			return c, "", withExit(exitUsage, errors.Join(errors.New("give a node's address, or --config"), err))
		}
		c, err = a.connection()
		return c, check.address, err
	}
	node, err := config.ReadNode(check.node)
	if err != nil {
		return c, "", err
	}
	node.Proxy = "" // the node is on this host
	config.SetNetwork(&node.Access, a.program.Network)
	c.Party, err = node.Load()
	return c, cmp.Or(check.address, node.Local()), err
}
