package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/internal/node/config"
	"tally/internal/ops/operator"
)

func (a *app) replaceCommand() *cobra.Command {
	var address, notary string
	command := &cobra.Command{
		Use:   "replace SEAT --with HOST:PORT",
		Short: "Give a voter's seat to a new machine, under load",
		Long: `Give a seat to a candidate: a running voter process whose name has never held a seat. It catches up first,
then takes the seat. The outgoing voter may be dead, but both others must be voting. Clients and learners
follow by themselves. If this command is interrupted, run it again.

A candidate with too little processor time to vote at the present rate is refused, unless the outgoing voter
is down or no better.

In a cluster with notaries, a candidate that has none takes over the outgoing voter's, unless --notary names another.`,
		Example: `  tally credentials issue b2 --role voter --address lyon.example:7400 --dir bank
  tally voter --config bank/nodes/b2      # on the new machine
  tally replace b --with lyon.example:7400`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := config.CheckAddress(address); err != nil {
				return usageError("--with: %w", err)
			}
			if err := config.CheckAddress(notary); notary != "" && err != nil {
				return usageError("--notary: %w", err)
			}
			return a.replace(command.Context(), args[0], address, notary)
		},
	}
	command.Flags().StringVar(&address, "with", "", "the candidate's address")
	command.Flags().StringVar(&notary, "notary", "", "the address of a running notary for the candidate")
	_ = command.MarkFlagRequired("with")
	return command
}

func (a *app) replace(ctx context.Context, seat, address, notary string) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	bar := a.progress("catching up", 1, false)
	r := operator.Replacement{Seat: seat, Address: address, Notary: notary, Patience: a.timeout}
	r.Progress = func(verified, target uint64) {
		bar.ChangeMax64(int64(max(verified, target)) + 1)
		_ = bar.Set64(int64(verified))
	}
	r.Seated = func(done operator.Replaced) {
		_ = bar.Finish()
		if !a.json {
			fmt.Fprintf(a.stderr, "%s has the seat. The voters now check whether the disk of %s may go, which tally release can also do later.\n", plain(done.Identity), plain(done.Outgoing))
		}
		bar = a.progress("checking", 1, false)
	}
	done, err := o.Replace(ctx, r)
	_ = bar.Finish()
	if err != nil {
		return orUnavailable(err, exitFailed)
	}
	if cluster, err := o.SurveyVoters(ctx, address); err == nil {
		a.sight(ctx, o, cluster)
	}
	return a.print(done, func(w io.Writer) {
		fmt.Fprintf(w, "%s at %s holds seat %s from epoch %d (entry %d), and is voting.\n", plain(done.Identity), plain(done.Address), plain(done.Seat), done.Epoch, done.Index)
		if done.KeepDisk {
			fmt.Fprintf(w, "%[1]s is retired, but keep its disk until tally release --config, on its host, lets that go: %[2]s.\nStop it, then: tally credentials revoke %[1]s\n",
				plain(done.Outgoing), plain(done.KeepWhy))
			return
		}
		fmt.Fprintf(w, "%[1]s is retired, and its disk is no longer needed. Stop it, then: tally credentials revoke %[1]s\n", plain(done.Outgoing))
	})
}
