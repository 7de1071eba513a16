package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/ops/site"
)

func (a *app) initCommand() *cobra.Command {
	var plan site.Plan
	var voters, learners, notaries []string
	var rate int
	command := &cobra.Command{
		Use:   "init DIR --voter NAME=HOST:PORT --notary NAME=HOST:PORT (three of each)",
		Short: "Make a new cluster's genesis file and credentials",
		Long: `Make a new cluster's genesis file, its certificate authority, and one folder for each node and user.
Copy DIR/nodes/NAME to that node's host. Keep DIR/authority.json to yourself: it issues credentials.

Give each voter a notary: a small process on another host in its region, which remembers how far that voter has voted.
Then no restored disk or snapshot can fork the log, and it goes on by itself after a power cut.
On loopback addresses, a notary needs only a port of its own.`,
		Example: `  tally init bank --voter a=fra.example:7400 --voter b=par.example:7400 --voter c=mil.example:7400 \
    --notary a=fra-2.example:7400 --notary b=par-2.example:7400 --notary c=mil-2.example:7400 \
    --learner branch-1=branch-1.example:7400 --client alice`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) (err error) {
			if err := checkHorizon(plan.Horizon, rate); err != nil {
				return err
			}
			if plan.Voters, err = parseNodes("voter", voters); err != nil {
				return err
			}
			if plan.Learners, err = parseNodes("learner", learners); err != nil {
				return err
			}
			if plan.Notaries, err = parseNotaries(notaries); err != nil {
				return err
			}
			return adviseNotaries(a.initialize(args[0], plan))
		},
	}
	flags := command.Flags()
	flags.StringSliceVar(&voters, "voter", nil, "a voter, as NAME=HOST:PORT; give three")
	flags.StringSliceVar(&notaries, "notary", nil, "a voter's notary, as `VOTER=HOST:PORT`; give three")
	flags.StringSliceVar(&learners, "learner", nil, "a learner, as NAME=HOST:PORT; more can be added later")
	flags.StringSliceVar(&plan.Clients, "client", nil, "the name of a client; more can be added later")
	flags.StringVar(&plan.Issuer, "issuer", site.Admin, "the one client that may open issuing accounts; it cannot be changed")
	flags.StringVar(&plan.Machine, "machine", a.program.MachineName, "the state machine's name, for servers that you build yourself")
	flags.DurationVar(&plan.Horizon, "horizon", site.DefaultHorizon, "how long a resent command is still recognized; it cannot be changed")
	flags.IntVar(&rate, "rate", targetRate, "the most commands a second that --horizon must allow for")
	bindLabPlan(flags, &plan)
	_ = command.MarkFlagRequired("voter")
	return command
}

func parseNodes(flag string, values []string) ([]site.Node, error) {
	var nodes []site.Node
	for _, value := range values {
		name, address, ok := strings.Cut(value, "=")
		if !ok {
			return nil, usageError("--%s %q: write NAME=HOST:PORT", flag, value)
		}
		nodes = append(nodes, site.Node{Name: name, Address: address})
	}
	return nodes, nil
}

func (a *app) initialize(dir string, plan site.Plan) error {
	genesis, err := site.Init(dir, plan)
	if err != nil {
		return err
	}
	admin := site.UserDir(dir, site.Admin)
	return a.print(map[string]any{"cluster": genesis.ID(), "dir": dir, "connection": admin}, func(w io.Writer) {
		fmt.Fprintf(w, "Made cluster %s in %s.\n\nMove each node's folder to its host and start it there.\n", genesis.ID(), plain(dir))
		for _, node := range plan.Voters {
			fmt.Fprintf(w, "  tally notary --config %s\n", plain(site.NodeDir(dir, site.NotaryName(node.Name))))
			fmt.Fprintf(w, "  tally voter --config %s\n", plain(site.NodeDir(dir, node.Name)))
		}
		for _, node := range plan.Learners {
			fmt.Fprintf(w, "  tally learner --config %s\n", plain(site.NodeDir(dir, node.Name)))
		}
		fmt.Fprintf(w, "\nThen:\n  tally use %s\n", plain(admin))
		fmt.Fprintln(w, "  tally status")
	})
}
