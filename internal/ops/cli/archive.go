package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/internal/storage/archive"
)

func (a *app) archiveCommand() *cobra.Command {
	return parent("archive", "Look after the archive of the pruned log", a.archiveInitCommand())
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
