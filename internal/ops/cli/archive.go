package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tally/internal/storage/archive"
	"tally/verify"
)

func (a *app) archiveCommand() *cobra.Command {
	return parent("archive", "Look after the archive of the pruned log", a.archiveInitCommand(), a.archiveMoveCommand(), a.archiveGiveUpCommand())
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
			opened, genesis, err := a.openArchive(args[0], genesisFile)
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

func (a *app) archiveMoveCommand() *cobra.Command {
	var genesisFile string
	var keep bool
	command := &cobra.Command{
		Use:   "move FROM TO",
		Short: "Move the archive to another folder or a bucket",
		Long: `Copy this cluster's objects to TO, sync them, and read them back. Only then delete them in FROM, and take its label.
A power cut at any moment loses nothing, as it can after mv. If this is interrupted, run it again.

While nodes run, first add --keep, which only copies. Then give them the new place, and run it again without --keep.
TO must exist, and may not lie in memory. Nothing is deleted in a bucket, so a move out of one needs --keep.`,
		Example: `  tally archive move /mnt/old /mnt/new --keep
  tally archive move /mnt/old 's3://bank-log/tally?region=eu-central-1' --genesis bank/genesis.json`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			from, _, err := a.openArchive(args[0], genesisFile)
			if err != nil {
				return err
			}
			to, _, err := a.openArchive(args[1], genesisFile)
			if err != nil {
				return err
			}
			bar := a.progress("moving", -1, true)
			moved, err := (&archive.Move{From: from, To: to, Keep: keep, Progress: func(n int64) { _ = bar.Add64(n) }}).Run(command.Context())
			if _ = bar.Finish(); err != nil {
				return orInterrupted(err)
			}
			return a.printMoved(moved, args[0], args[1], keep)
		},
	}
	command.Flags().StringVar(&genesisFile, "genesis", "", "the genesis `file` (default that of the connection settings)")
	command.Flags().BoolVar(&keep, "keep", false, "only copy, and leave FROM as it is")
	return command
}

func (a *app) printMoved(m archive.Moved, from, to string, keep bool) error {
	err := a.print(m, func(w io.Writer) {
		fmt.Fprintf(w, "%s objects (%s) have been read back from %s.\n", count(uint64(m.Objects)), humanize.IBytes(uint64(m.Bytes)), plain(to))
		for _, name := range m.Differing {
			fmt.Fprintf(w, "Differs: %s\n", plain(name))
		}
		switch {
		case len(m.Differing)+len(m.Left) > 0:
		case m.InMemory:
			fmt.Fprintf(w, "%s lies in memory, so it cannot take the place of %s. Delete nothing there.\n", plain(to), plain(from))
		case keep:
			fmt.Fprintf(w, "%s is unchanged. Give the nodes the new place, and then run this again for what they have saved meanwhile.\n", plain(from))
		default:
			fmt.Fprintf(w, "%s is no longer the archive. Give the new place to any node that still has the old one.\n", plain(from))
		}
	})
	switch {
	case err != nil:
		return err
	case len(m.Differing) > 0:
		return withExit(exitUnhealthy, fmt.Errorf("the two places have other bytes in %d objects, and both copies are kept; run tally audit on each, move the false ones away, and run this again", len(m.Differing)))
	case len(m.Left) > 0:
		return withExit(exitUnhealthy, fmt.Errorf("%s still has files in %s; run this again, in case a node was still writing. What stays then is no object, so look at it before you delete it", from, strings.Join(m.Left, ", ")))
	}
	return nil
}

func (a *app) openArchive(place, genesisFile string) (*archive.Archive, verify.Genesis, error) {
	genesis, err := a.genesisFrom(genesisFile)
	if err != nil {
		return nil, genesis, err
	}
	opened, err := archive.Open(place, genesis)
	return opened, genesis, err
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
			opened, _, err := a.openArchive(args[0], genesisFile)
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
