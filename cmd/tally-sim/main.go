// Command tally-sim runs the deterministic simulator.
package main

import (
	"fmt"
	"maps"
	"os"
	"runtime/debug"
	"slices"

	"github.com/spf13/cobra"

	"tally/internal/testing/sim"
)

func main() {
	debug.SetGCPercent(1600) // a run's heap is tiny, and all garbage
	root := &cobra.Command{Use: "tally-sim", Short: "Run the consensus core, verifier and read gate through seeded faults", SilenceUsage: true}
	root.AddCommand(runCommand(), replayCommand(), plantCommand(), votesCommand())
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// model is a fault model as a flag.
type model sim.Faults

const modelUsage = "sitting: one sitting voter's loss at a time, and the cluster must recover; any: no limit, and it must not fork; " +
	"notarised-sitting, notarised-any: the same with failing notaries, and with running machines put back to snapshots"

func (m *model) String() string { return string(*m) }

func (*model) Type() string { return "model" }

func (m *model) Set(text string) error {
	if !slices.Contains(sim.Models, sim.Faults(text)) {
		return fmt.Errorf("write one of %s", sim.Models)
	}
	*m = model(text)
	return nil
}

func runCommand() *cobra.Command {
	var first, seeds uint64
	var most int
	faults := model(sim.Sitting)
	cmd := &cobra.Command{
		Use: "run", Short: "Play many seeds", Example: "  tally-sim run --seeds 1000000\n  tally-sim run --faults any --seeds 1000000", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			stats, failures := sim.RunMany(first, seeds, sim.Faults(faults), most)
			for _, what := range slices.Sorted(maps.Keys(stats)) {
				fmt.Printf("%12d %s\n", stats[what], what)
			}
			for _, f := range failures {
				fmt.Printf("broken: %s, seed %d, %s\n", f.Promise, f.Seed, f.Detail)
			}
			if len(failures) > 0 {
				return fmt.Errorf("replay with: go run ./cmd/tally-sim replay --faults %s --seed %d", faults, failures[0].Seed)
			}
			return nil
		},
	}
	cmd.Flags().Uint64Var(&first, "first", 0, "the first seed")
	cmd.Flags().Uint64Var(&seeds, "seeds", 10000, "how many seeds")
	cmd.Flags().Var(&faults, "faults", modelUsage)
	cmd.Flags().IntVar(&most, "failures", 1, "stop after this many failures")
	return cmd
}

func replayCommand() *cobra.Command {
	var seed uint64
	faults := model(sim.Sitting)
	cmd := &cobra.Command{
		Use: "replay", Short: "Tell the story of one seed", Example: "  tally-sim replay --seed 7 | less", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			if r := sim.Run(seed, sim.Faults(faults), os.Stdout); r.Promise != "" {
				return fmt.Errorf("broken: %s, %s", r.Promise, r.Detail)
			}
			return nil
		},
	}
	cmd.Flags().Var(&faults, "faults", modelUsage)
	cmd.Flags().Uint64Var(&seed, "seed", 0, "the seed")
	return cmd
}
