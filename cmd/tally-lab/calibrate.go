package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/testing/lab/calibrate"
)

func calibrateCommand() *cobra.Command {
	var length time.Duration
	cmd := &cobra.Command{
		Use:   "calibrate",
		Short: "Measure what the lab's own network adds to a round trip on this machine",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			const row = "%-7v %6v %6v %8v %7v   %8v %8v %8v %8v %6v\n"
			out := cmd.OutOrStdout()
			fmt.Fprintln(out, "Round trips to an echo server, less the nominal round trip:")
			fmt.Fprintf(out, row, "path", "rtt", "conns", "msgs/s", "bytes", "least", "p50", "p99", "p99.9", "cores")
			for _, t := range calibrate.Trials {
				r, err := t.Run(cmd.Context(), length)
				if err != nil {
					return err
				}
				ms := func(d time.Duration) string { return fmt.Sprintf("%.2fms", d.Seconds()*1000) }
				fmt.Fprintf(out, row, t.Path, t.RTT, t.Connections, t.PerSecond, t.Bytes,
					ms(r.Least), ms(r.P50), ms(r.P99), ms(r.P999), fmt.Sprintf("%.2f", r.Cores))
			}
			return nil
		},
	}
	cmd.Flags().DurationVar(&length, "each", 5*time.Second, "how long each trial lasts")
	return cmd
}
