package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/ops/loadtest"
)

func (a *app) benchCommand() *cobra.Command {
	var plan loadtest.Plan
	var clients int
	command := &cobra.Command{
		Use:   "bench",
		Short: "Load a running cluster, and print its rate and latency",
		Long: `Submit opaque commands of random bytes, verify each receipt, and print the rate and latency.
The state machine ignores them, but they stay in the log for good, on every node: 10 s at 40,000/s is 400 MB.`,
		Example: `  tally bench
  tally bench --rate 40000 --clients 8 --duration 30s
  tally bench --rate 0 --in-flight 4096 --clients 8`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if plan.Duration <= 0 || plan.Rate < 0 || plan.Size < 1 || plan.Size > 1<<20 || clients < 1 || clients > 1024 || plan.InFlight < 1 || plan.InFlight > 1<<20 {
				return usageError("give a positive --duration, a --rate from 0, a --size of 1 byte to 1 MiB, 1 to 1,024 --clients, and 1 to 1,048,576 --in-flight")
			}
			plan.Patience = a.timeout
			return clientExit(a.bench(command.Context(), plan, clients))
		},
	}
	flags := command.Flags()
	flags.DurationVar(&plan.Duration, "duration", 10*time.Second, "how long to submit")
	flags.IntVar(&plan.Rate, "rate", 1000, "commands a second; 0 sends as fast as receipts come")
	flags.IntVar(&plan.InFlight, "in-flight", 1024, "with --rate 0, how many commands are under way at once")
	flags.IntVar(&plan.Size, "size", 1000, "bytes in each command")
	flags.IntVar(&clients, "clients", 1, "how many clients share the load, each with its own connections")
	return command
}

func (a *app) bench(ctx context.Context, plan loadtest.Plan, count int) error {
	settings, err := a.clientConfig("")
	if err != nil {
		return err
	}
	clients := make([]*client.Client, count)
	for i := range clients {
		if clients[i], err = client.New(settings); err != nil {
			return err
		}
		defer clients[i].Close()
	}
	r, err := loadtest.Run(ctx, clients, plan)
	if err != nil {
		return err
	}
	err = a.print(r, func(w io.Writer) {
		fmt.Fprintf(w, "Saved %d commands of %d bytes in %.1f s: %.0f a second.\n", r.Saved, plan.Size, r.Seconds, r.Rate)
		fmt.Fprintf(w, "Until the verified receipt: p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms.\n", r.P50, r.P99, r.P999, r.Max)
	})
	if r.Failure != nil {
		return withExit(exitUnhealthy, fmt.Errorf("%d commands got no receipt; the first: %s", r.Failed, r.Failure.Error()))
	}
	return err
}
