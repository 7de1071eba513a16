package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/internal/storage/archive"
)

func (a *app) archiveCommand() *cobra.Command {
	return parent("archive", "Look after the archive of the pruned log", a.archiveInitCommand(), a.archiveGiveUpCommand())
}

func (a *app) archiveInitCommand() *cobra.Command {
	var genesisFile string
	command := &cobra.Command{
		Use:   "init LOCATION",
		Short: "Label a folder or a bucket as this cluster's archive",
		Long: `Label a place as this cluster's archive. Nodes save and prune only into a place with a label, since
a mount point with nothing mounted has none. They label a new bucket themselves, and a new folder once they have
found it from two hosts. So this is for a folder that only one host uses, and for an archive that takes a lost one's place.`,
		Example: "  tally archive init /mnt/tally-archive --genesis bank/genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			genesis, err := a.genesisFrom(genesisFile)
			if err != nil {
				return err
			}
			opened, err := archive.Open(args[0], genesis)
			if err != nil {
				return err
			}
			if err := opened.Label(command.Context()); err != nil {
				return err
			}
			return a.print(map[string]any{"archive": args[0], "cluster": genesis.ID()}, func(w io.Writer) {
				fmt.Fprintf(w, "%s is labelled as the archive of cluster %v.\n", plain(args[0]), genesis.ID())
			})
		},
	}
	command.Flags().StringVar(&genesisFile, "genesis", "", "the genesis `file` (default that of the connection settings)")
	return command
}

func (a *app) archiveGiveUpCommand() *cobra.Command {
	var genesisFile string
	var from, to uint64
	var neverRestored bool
	command := &cobra.Command{
		Use:   "give-up LOCATION --from INDEX --to INDEX",
		Short: "Say that some archived entries are lost for good",
		Long: `Say that the entries from one index up to another are gone from the archive, and that no copy can be put back.
Until then their absence stops all pruning. The alarm archive_incomplete names the range. This deletes nothing:
a node that still holds some of those entries saves them again before it drops them. Reads of the others go on failing.`,
		Example: "  tally archive give-up /mnt/tally-archive --from 0 --to 8192 --genesis bank/genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			genesis, err := a.genesisFrom(genesisFile)
			if err != nil {
				return err
			}
			opened, err := archive.Open(args[0], genesis)
			if err != nil {
				return err
			}
			giveUp := opened.GiveUp
			if neverRestored {
				giveUp = opened.GiveUpUnforked
			}
			if err := giveUp(command.Context(), from, to); err != nil {
				return err
			}
			return a.print(map[string]any{"archive": args[0], "from": from, "to": to}, func(w io.Writer) {
				fmt.Fprintf(w, "The entries from index %d up to %d are given up in %s.\n", from, to, plain(args[0]))
			})
		},
	}
	command.Flags().StringVar(&genesisFile, "genesis", "", "the genesis `file` (default that of the connection settings)")
	command.Flags().Uint64Var(&from, "from", 0, "the first `index` that is lost, a multiple of 4096")
	command.Flags().Uint64Var(&to, "to", 0, "the `index` after the last that is lost, a multiple of 4096")
	command.Flags().BoolVar(&neverRestored, "never-restored", false,
		"your word that no voter went back to a snapshot of its memory. Without notaries, a node whose log ends in the range needs it to rejoin")
	_ = command.MarkFlagRequired("from")
	_ = command.MarkFlagRequired("to")
	return command
}
