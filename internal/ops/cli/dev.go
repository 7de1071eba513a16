package cli

import (
	"context"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/ops/dev"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/internal/ops/statuspage"
)

const devDir = "tally-dev"

type devOptions struct {
	dir      string
	listen   netip.AddrPort
	learners int
	once     bool
}

func (a *app) devCommand() *cobra.Command {
	var options devOptions
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine, and show it saving transfers",
		Long: `Run three voters, their notaries and some learners as separate processes, save a few transfers and read them back.
The cluster runs until Ctrl-C and keeps its data for the next run. Delete its folder to start afresh.
A node that you kill is started again after three seconds.`,
		Example: `  tally dev
  tally dev --dir second --listen 127.0.0.1:7500 --learners 5`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.learners < 1 || options.learners > dev.MaxLearners {
				return usageError("--learners must be from 1 to %d", dev.MaxLearners)
			}
			created, err := dev.Create(options.dir, options.listen, options.learners)
			if err != nil {
				return err
			}
			if flags := command.Flags(); !created && (flags.Changed("listen") || flags.Changed("learners")) {
				fmt.Fprintf(a.stderr, "%s holds a cluster already, which keeps its addresses and learners.\n", plain(options.dir))
			}
			return a.dev(command.Context(), options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.dir, "dir", devDir, "the cluster's folder")
	flags.TextVar(&options.listen, "listen", netip.MustParseAddrPort("127.0.0.1:7400"), "the `IP:PORT` of a new cluster's first node; the others take the next ports")
	flags.IntVar(&options.learners, "learners", 2, "how many learners a new cluster has")
	flags.BoolVar(&options.once, "once", false, "stop after the transfers")
	return command
}

// devReport is what tally dev prints once the cluster is up.
type devReport struct {
	Nodes      []dev.Node     `json:"nodes"`
	Transfers  []dev.Transfer `json:"transfers"`
	Connection string         `json:"connection"`
	Page       string         `json:"page,omitempty"`
}

func (a *app) dev(ctx context.Context, options devOptions) (err error) {
	report := devReport{Connection: site.UserDir(options.dir, site.Admin)}
	lock, err := dev.Lock(options.dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if report.Nodes, err = dev.Nodes(options.dir); err != nil {
		return err
	}
	c, err := a.loadConnection(report.Connection)
	if err != nil {
		return err
	}
	o := c.operator()
	defer o.Close()
	exited := func(n dev.Node, _ error) {
		fmt.Fprintf(a.stderr, "Node %s exited, and will be started again. Its log is %s\n", n.Name, plain(n.Log))
	}
	return dev.Run(ctx, report.Nodes, exited, func(ctx context.Context, ready func()) error {
		starting, cancel := context.WithTimeout(ctx, max(a.timeout, 2*time.Minute))
		defer cancel()
		// Nobody restores a demonstration's disks, and this process holds their lock.
		if _, err := o.Resume(starting, operator.Resumption{OldHostOff: true, AtOnce: true, Folder: operator.Folder(report.Connection)}); err != nil {
			return fmt.Errorf("the cluster did not start: %w", err)
		}
		if err := o.AwaitSettled(starting); err != nil {
			return fmt.Errorf("the cluster did not start: %w", err)
		}
		if report.Transfers, err = demonstrate(starting, c); err != nil {
			return err
		}
		if !options.once {
			if report.Page, err = statuspage.Serve(ctx, 0, o.Survey); err != nil {
				return err
			}
		}
		ready()
		if err := a.print(report, func(w io.Writer) { a.printDev(w, report, options) }); err != nil || options.once {
			return err
		}
		<-ctx.Done()
		return nil
	})
}

func demonstrate(ctx context.Context, c connection) ([]dev.Transfer, error) {
	trust, err := client.NewTrust(c.Genesis)
	if err != nil {
		return nil, err
	}
	user, err := client.New(client.Config{Trust: trust, Credentials: c.Credentials, Nodes: c.Settings.Learners})
	if err != nil {
		return nil, err
	}
	defer user.Close()
	return dev.Demonstrate(ctx, user)
}

func (a *app) printDev(w io.Writer, report devReport, options devOptions) {
	t := newTable(w, "NODE", "ROLE", "ADDRESS", "PID", "LOG")
	for _, n := range report.Nodes {
		t.row(n.Name, n.Role, n.Address, n.PID, n.Log)
	}
	t.flush()
	fmt.Fprintln(w)
	for _, transfer := range report.Transfers {
		fmt.Fprintf(w, "Saved %d from account %d to account %d as entry %d (%s); receipt verified after %.1f ms.\n",
			transfer.Amount, transfer.From, transfer.To, transfer.Index, transfer.Result, transfer.SavedMS)
		fmt.Fprintf(w, "  Read back from a learner, with its proof: memo %q. Account %d now holds %d.\n", transfer.Memo, transfer.To, transfer.Balance)
	}
	if options.once {
		return
	}
	fmt.Fprintln(w, "\nStatus page:", report.Page)
	fmt.Fprintln(w, "\nThe cluster is running; Ctrl-C stops it. In another terminal, in this folder:")
	if found, err := a.findConnection(); err != nil || !inside(found, options.dir) {
		fmt.Fprintf(w, "  export %s=%s\n", connectionVariable, plain(report.Connection))
	}
	fmt.Fprintln(w, "  tally status")
}
