package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tally/internal/testing/lab/scenario"
)

func overrideFlags(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.Int("learners", 0, "replace the scenario's number of full learners")
	flags.Int("clients", 0, "replace its number of clients")
	flags.Int("spares", 0, "replace the number of spares that each replace may choose from")
	flags.Duration("duration", 0, "replace its duration")
	flags.Duration("warmup", 0, "replace its warm-up")
	flags.Float64("rate", 0, "scale its load to this many commands a second at the most")
	flags.Float64("reads", 0, "replace its reads a second")
}

// overrideOf reads the flags of overrideFlags, if the command has them.
func overrideOf(flags *pflag.FlagSet) (o scenario.Override) {
	o.Clients, _ = flags.GetInt("clients")
	o.Spares, _ = flags.GetInt("spares")
	o.Rate, _ = flags.GetFloat64("rate")
	o.Learners, o.Reads = given(flags, "learners", flags.GetInt), given(flags, "reads", flags.GetFloat64)
	o.Duration, o.Warmup = given(flags, "duration", flags.GetDuration), given(flags, "warmup", flags.GetDuration)
	return o
}

func given[T any](flags *pflag.FlagSet, name string, get func(string) (T, error)) *T {
	if value, err := get(name); err == nil && flags.Changed(name) {
		return &value
	}
	return nil
}
