package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/node/datafolder"
	"tally/internal/notary/registry"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/internal/storage/disk"
)

func (a *app) notaryCommand() *cobra.Command {
	command := a.nodeCommand(pki.Notary, &cobra.Command{
		Short: "Run a notary, or replace or reset one",
		Long: `Run a notary until SIGTERM or Ctrl-C. It remembers how far a voter has voted, in a file of 8 KiB, so that a voter
which has gone back in time is found out. Its voter does not vote without it.

Run it on another host than its voter, in the same region. Never back up or restore its data folder: reset it instead.
A notary exits with an error when its disk fails a write, so run it under a supervisor that restarts it.`,
		Example: "  tally notary --config bank/nodes/a-notary",
	})
	command.AddCommand(a.notaryReplaceCommand(), a.notaryResetCommand())
	return command
}

func (a *app) notaryResetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reset --config NODE",
		Short: "Give a notary that has lost its data an empty data folder",
		Long: `Let a notary start again after its data was lost or damaged. It then vouches for nothing, so its voter takes a new key,
which the other two voters admit by themselves. It refuses data that is sound.

It also prepares a fresh host for a notary whose own is destroyed, under the same name. Never start the old one again.`,
		Example: "  tally notary reset --config /var/lib/tally",
		Args:    cobra.NoArgs,
	}
	path := command.Flags().String("config", "", "the stopped notary's folder, or its node.json")
	data := command.Flags().String("data", "", "the data folder, if the notary is started with this flag")
	_ = command.MarkFlagRequired("config")
	command.RunE = func(*cobra.Command, []string) error {
		settings, err := config.ReadNode(*path)
		if err != nil {
			return err
		}
		party, err := settings.Load()
		if err != nil {
			return err
		}
		usual, dir := settings.Data, cmp.Or(*data, settings.Data)
		if err := party.Credentials.Identity().Require(pki.Notary); err != nil {
			return err
		}
		settings.Data = dir
		if err := datafolder.CheckOwner(usual, settings, true); err != nil {
			return err
		}
		if err := registry.Create(disk.OS{}, dir); errors.Is(err, registry.ErrExists) {
			return withExit(exitRefused, err)
		} else if err != nil {
			return err
		}
		return a.print(map[string]string{"data": dir}, func(w io.Writer) { fmt.Fprintf(w, "%s holds an empty registry. Start the notary.\n", plain(dir)) })
	}
	return command
}

func (a *app) notaryReplaceCommand() *cobra.Command {
	var address string
	command := &cobra.Command{
		Use:   "replace SEAT --with HOST:PORT",
		Short: "Give a seat's voter another notary, or its first, under load",
		Long: `Have a seat's voter use the running notary at an address. The voter takes a new key under that notary, and votes
under the old one until the log lists it. Both other voters must be voting. The old notary may be dead, and one of the others may
then have been rebooted. If this command is interrupted, run it again.

If the log stands and this command refuses, as when two notaries are lost for good, use tally resume --notary.`,
		Example: `  tally credentials issue b-notary-2 --role notary --address par-3.example:7400 --dir bank
  tally notary --config bank/nodes/b-notary-2      # on the new machine
  tally notary replace b --with par-3.example:7400`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := config.CheckAddress(address); err != nil {
				return usageError("--with: %w", err)
			}
			return a.withOperator(command.Context(), func(ctx context.Context, o *operator.Operator) error {
				done, err := o.ReplaceNotary(ctx, args[0], address)
				if err != nil {
					return err
				}
				return a.print(done, func(w io.Writer) {
					if len(done.WaitsFor) > 0 {
						fmt.Fprintf(w, "%s at %s is the notary of %s. The log still waits for the notaries of: %s\n", plain(done.Notary), plain(done.Address), plain(done.Voter), plain(strings.Join(done.WaitsFor, ", ")))
						return
					}
					fmt.Fprintf(w, "%s at %s is the notary of %s, which is voting. Stop any earlier notary of that voter, and revoke its credential.\n", plain(done.Notary), plain(done.Address), plain(done.Voter))
				})
			})
		},
	}
	command.Flags().StringVar(&address, "with", "", "the new notary's address")
	_ = command.MarkFlagRequired("with")
	return command
}

// adviseNotaries says how to give the notaries that a command has found lacking.
func adviseNotaries(err error) error {
	if errors.Is(err, config.ErrNeedNotaries) {
		return usageError("%w; name each with --notary NAME=HOST:PORT", err)
	}
	return err
}

func parseNotaries(values []string) (site.Notaries, error) {
	nodes, err := parseNodes("notary", values)
	notaries, taken := site.Notaries{}, map[string]bool{}
	for _, node := range nodes {
		if err := config.CheckAddress(node.Address); err != nil {
			return nil, usageError("--notary: %w", err)
		}
		if notaries[node.Name] != "" || taken[node.Address] {
			return nil, usageError("--notary %s=%s: each voter has one notary, and each needs its own", node.Name, node.Address)
		}
		notaries[node.Name], taken[node.Address] = node.Address, true
	}
	return notaries, err
}
