package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"tally/internal/testing/votemodel"
)

func votesCommand() *cobra.Command {
	var faults int
	var names []string
	for _, d := range votemodel.Designs {
		names = append(names, d.Name)
	}
	cmd := &cobra.Command{
		Use: "votes [DESIGN...]", Short: "Search every history of one slot, for each order of a vote's steps", ValidArgs: names, Args: cobra.OnlyValidArgs,
		Example: "  tally-sim votes tickets\n  tally-sim votes --faults 4",
		Run: func(_ *cobra.Command, chosen []string) {
			for _, d := range votemodel.Designs {
				if len(chosen) > 0 && !slices.Contains(chosen, d.Name) {
					continue
				}
				v := d.Search(faults)
				fmt.Printf("%s: %d states, %d with two certificates, %d ways to fork or stop\n", d.Name, v.States, v.Forks, len(v.Stuck))
				for _, f := range v.Stuck {
					fmt.Printf("  %v\n", f)
				}
			}
		},
	}
	cmd.Flags().IntVar(&faults, "faults", 13, "the most faults in one history; all 13 take minutes and gigabytes")
	return cmd
}
