package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/node/datafolder"
	"tally/internal/ops/operator"
)

func (a *app) releaseCommand() *cobra.Command {
	var node, data string
	command := &cobra.Command{
		Use:   "release NODE | --config NODE",
		Short: "Check that a node's disk holds no last copy, before you wipe it",
		Long: `Have a node compare its log, and all that it has set aside, with the other copies. Each entry must be read back from
the disks of two other voters, or from the archive, which must not lie on this node's disk. For a seated voter, both
others must be voting. Nothing is deleted, and a running node saves again what it cannot read in the archive.

Name a running node, or give its address. For a stopped one, run this on its host with --config.
The exit code is 0 only if the disk may go, and 6 if some of it must be kept.`,
		Example: `  tally release b
  tally release --config bank/nodes/b`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if (len(args) == 1) == (node != "") || data != "" && node == "" || len(args) == 1 && args[0] == "" {
				return usageError("name a running node, or give a stopped one's folder with --config")
			}
			progress, finish := a.entryProgress("comparing")
			r := operator.Release{Patience: a.timeout, Progress: progress}
			var done operator.Released
			if node != "" {
				done, err = a.releaseStopped(command.Context(), r, node, data)
			} else {
				r.Node = args[0]
				done, err = a.releaseRunning(command.Context(), r)
			}
			_ = finish()
			if err != nil {
				return orUnavailable(err, exitFailed)
			}
			return a.printReleased(done)
		},
	}
	command.Flags().StringVar(&node, "config", "", "a stopped node's folder, or its node.json")
	command.Flags().StringVar(&data, "data", "", "with --config: the data `folder`, if the node is run with that flag")
	return command
}

func (a *app) releaseRunning(ctx context.Context, r operator.Release) (operator.Released, error) {
	o, err := a.operator()
	if err != nil {
		return operator.Released{}, err
	}
	defer o.Close()
	return o.Release(ctx, r)
}

func (a *app) releaseStopped(ctx context.Context, r operator.Release, node, data string) (none operator.Released, _ error) {
	settings, genesis, err := datafolder.ReadSettings(ctx, node, data, false)
	if err != nil {
		return none, err
	}
	stopped, err := datafolder.OpenStopped(settings, genesis)
	if errors.Is(err, datafolder.ErrArchiveUnknown) {
		return none, withExit(exitUnhealthy, err)
	} else if err != nil {
		return none, err
	}
	defer stopped.Close()
	r.Node = stopped.Name
	// The voters refuse a retired voter's credential, so the user's own comes first.
	via, err := a.connection()
	if err != nil || via.Genesis.ID() != genesis.ID() {
		party, err := settings.Load()
		if err != nil {
			return none, fmt.Errorf("the voters cannot be asked with the node's credential, so name a user's folder with --connection: %w", err)
		}
		via = connection{Party: party}
	}
	o := via.operator()
	defer o.Close()
	return o.ReleaseStopped(ctx, r, stopped.Holder, stopped.Membership)
}

func (a *app) printReleased(done operator.Released) error {
	err := a.print(done, func(w io.Writer) {
		if len(done.Keep) == 0 && len(done.SharedWith) > 0 {
			fmt.Fprintf(w, "The data folder of %s may go: two other voters or the archive have all that it holds now. Keep the rest of its disk, which has the archive and the data of %s.\n",
				plain(done.Node), plain(strings.Join(done.SharedWith, " and ")))
		} else if len(done.Keep) == 0 && done.UnseenArchive != "" {
			fmt.Fprintf(w, "The data folder of %s may go: two voters have all that it holds now. Keep the rest of its disk unless you know that the archive lies elsewhere, since this host does not find it at %s.\n",
				plain(done.Node), plain(done.UnseenArchive))
		} else if len(done.Keep) == 0 {
			fmt.Fprintf(w, "The disk of %s may go: two other voters or the archive have all that it holds now.\n", plain(done.Node))
		}
		for _, kept := range done.Keep {
			fmt.Fprintf(w, "%s: %s.\n", plain(done.Node), plain(kept.Error()))
		}
	})
	if err == nil && len(done.Keep) > 0 {
		return withExit(exitUnhealthy, fmt.Errorf("keep the disk of %s. While a node runs and may write there, it saves what the archive lacks; then run this again", done.Node))
	}
	return err
}
