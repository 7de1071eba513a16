package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tally/internal/credentials/pki"
	"tally/internal/node/archivist"
	"tally/internal/node/config"
	"tally/internal/node/datafolder"
	"tally/internal/ops/backup"
	"tally/internal/retention"
	"tally/internal/storage/archive"
	"tally/internal/storage/disk"
	"tally/verify"
)

func (a *app) backupCommand() *cobra.Command {
	var node, data, genesisFile string
	var check bool
	var rate config.Size
	command := &cobra.Command{
		Use:   "backup FOLDER {--config NODE | --check}",
		Short: "Back up a node while it runs, or check a backup",
		Long: `Copy a node's log and snapshots into a new folder, with a voter's runs and roots, and verify them on the way.
Run it on the node's machine. A backup holds no keys, but it does hold every command.

With --check, read a backup to its end and verify it. That needs no node and no network.
The exit code is 6 if a file is damaged, and 7 if the backup lacks runs or roots.`,
		Example: `  tally backup /backups/monday --config bank/nodes/a
  tally backup /backups/monday --check --genesis bank/genesis.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if check {
				return a.checkBackup(command, args[0], genesisFile)
			}
			if rate == 0 && command.Flags().Changed("rate") {
				return usageError("--rate must be more than zero")
			}
			return a.takeBackup(command, args[0], node, data, int64(rate))
		},
	}
	flags := command.Flags()
	flags.StringVar(&node, "config", "", "the node's folder, or its node.json")
	flags.StringVar(&data, "data", "", "the data `folder`, if the node is run with that flag")
	flags.Var(&rate, "rate", "the most bytes to copy in a second (default: as many as the machine has to spare)")
	flags.BoolVar(&check, "check", false, "check the backup in FOLDER")
	flags.StringVar(&genesisFile, "genesis", "", "with --check: the genesis `file` that the backup must belong to (default that of the connection settings)")
	command.MarkFlagsOneRequired("config", "check")
	command.MarkFlagsMutuallyExclusive("config", "check")
	command.MarkFlagsMutuallyExclusive("config", "genesis")
	return command
}

// entryProgress shows how many entries a backup or restore has been through.
func (a *app) entryProgress(description string) (progress backup.Progress, finish func() error) {
	bar := a.progress(description, 0, false)
	return func(done, total uint64) {
		bar.ChangeMax64(int64(max(total, 1)))
		_ = bar.Set64(int64(done))
	}, bar.Finish
}

func (a *app) takeBackup(command *cobra.Command, dir, node, data string, rate int64) error {
	settings, genesis, err := datafolder.ReadSettings(command.Context(), node, data, false)
	if err != nil {
		return err
	}
	progress, finish := a.entryProgress("copying")
	m, err := backup.Take(command.Context(), backup.Source{FS: disk.OS{}, Data: settings.Data, Genesis: genesis, Rate: rate}, dir, progress)
	_ = finish()
	if err != nil {
		return orInterrupted(err)
	}
	if err := a.print(backupSummary(dir, m), func(w io.Writer) { fmt.Fprintf(w, "Backed up %s to %s.\n", describeBackup(m), plain(dir)) }); err != nil {
		return err
	}
	return stockError(m.Stock)
}

// stockError fails a backup whose log is sound, and whose other files are not.
func stockError(s backup.Stock) error {
	const advice = "; it can be restored, but take another, of a voter that has them"
	if len(s.Damaged) > 0 {
		return withExit(exitUnhealthy, fmt.Errorf("the backup has damaged files: %s%s", strings.Join(slices.Concat(s.Damaged, s.Gaps), "; "), advice))
	} else if len(s.Gaps) > 0 {
		return withExit(exitUnproved, fmt.Errorf("the backup is incomplete: %s%s", strings.Join(s.Gaps, "; "), advice))
	}
	return nil
}

func (a *app) checkBackup(command *cobra.Command, dir, genesisFile string) error {
	// Never the genesis inside the backup: a forger would have replaced that too.
	genesis, err := a.genesisFrom(genesisFile)
	if err != nil {
		return err
	}
	progress, finish := a.entryProgress("checking")
	m, err := backup.CheckAll(command.Context(), disk.OS{}, dir, genesis, progress)
	_ = finish()
	if err != nil {
		return backupError(err)
	} else if err := stockError(m.Stock); err != nil {
		return err
	}
	return a.print(backupSummary(dir, m), func(w io.Writer) {
		fmt.Fprintf(w, "The backup is sound: %s, taken %v from cluster %v.\n", describeBackup(m), m.Taken, m.Genesis.ID())
		for _, index := range m.Unvouched {
			fmt.Fprintf(w, "Not checked: the state in the snapshot at index %d, for which no two seats in this log vouch. Run tally audit.\n", index)
		}
	})
}

func (a *app) restoreCommand() *cobra.Command {
	var node, data string
	var risk bool
	target := backup.Target{FS: disk.OS{}}
	command := &cobra.Command{
		Use:   "restore FOLDER --config NODE",
		Short: "Put a backup into a stopped node's data folder",
		Long: `Check the backup in FOLDER, and make it the node's log. Then start the node as usual: it copies the rest
from its peers, and a voter is readmitted under a new generation. A backup of any full node will do.

A voter's log is replaced only while both other voters vote, since it may otherwise hold the only copy of a command.
Entries that the node has and the backup lacks are deleted only once the archive, or for later ones two other voters, are seen to hold them.`,
		Example: `  tally restore /backups/monday --config bank/nodes/a --overwrite --dry-run
  tally restore /backups/monday --config bank/nodes/a --overwrite`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			settings, genesis, err := datafolder.ReadSettings(command.Context(), node, data, true)
			if err != nil {
				return err
			}
			party, err := settings.Load()
			if err != nil {
				return err
			}
			target.Data, target.Thin, target.Genesis = settings.Data, settings.Thin, genesis
			target.Noted, _ = archivist.Noted(target.FS, settings.Data) // If that cannot be read, the backup names the archive.
			target.Voter, target.Archive, target.RiskLoss = party.Credentials.Identity().Roles.Has(pki.Voter), settings.Archive, risk
			target.OpenArchive = func(place string) (*archive.Archive, error) { return archive.OpenVia(place, genesis, party.Dial) }
			if !risk {
				target.MayReplace = func(ctx context.Context, m verify.Membership) error { return a.checkOtherVoters(ctx, settings, m) }
				target.HeldFrom = func(ctx context.Context, m verify.Membership, want retention.Wanted) (uint64, error) {
					return a.heldByVoters(ctx, party, settings.Peers, m, want)
				}
			}
			return a.restore(command, args[0], target, settings.Credential)
		},
	}
	command.Flags().StringVar(&node, "config", "", "the node's folder, or its node.json")
	command.Flags().StringVar(&data, "data", "", "the data `folder`, if the node is run with that flag")
	command.Flags().BoolVar(&target.Overwrite, "overwrite", false, "delete the log that the node has now")
	command.Flags().BoolVar(&risk, "risk-data-loss", false, "with --overwrite: delete the log even if it may hold the only copy of some entries")
	command.Flags().BoolVar(&target.DryRun, "dry-run", false, "make every check, say what would happen, and change nothing")
	_ = command.MarkFlagRequired("config")
	return command
}

func (a *app) restore(command *cobra.Command, dir string, target backup.Target, credential string) error {
	progress, finish := a.entryProgress("checking")
	r, err := backup.Restore(command.Context(), dir, target, progress)
	_ = finish()
	if !target.DryRun {
		err = errors.Join(err, r.HandOver(target.Data, credential))
	}
	if err != nil {
		return backupError(err)
	}
	summary := backupSummary(dir, r.Manifest)
	summary["data"], summary["replaced_bytes"], summary["dry_run"] = target.Data, r.ReplacedBytes, target.DryRun
	if r.KeptIn != "" {
		summary["kept_in"] = r.KeptIn
	}
	return a.print(summary, func(w io.Writer) {
		format := "Restored %s to %s, in place of %v. Start the node: it catches up by itself.\n"
		if target.DryRun {
			format = "Would restore %s to %s, in place of %v. Nothing was changed.\n"
		}
		fmt.Fprintf(w, format, describeBackup(r.Manifest), plain(target.Data), humanize.IBytes(uint64(r.ReplacedBytes)))
		if r.KeptIn != "" {
			fmt.Fprintf(w, "The old log is damaged, so not all of it can be compared. It goes to %s; delete that once the node has caught up, unless the log has forked.\n", plain(r.KeptIn))
		}
	})
}

func backupError(err error) error {
	switch {
	case errors.Is(err, backup.ErrNotEmpty):
		return fmt.Errorf("%w; add --overwrite to delete it", err)
	case errors.Is(err, backup.ErrLastCopy):
		return fmt.Errorf("%w\nMake the archive reachable, or use a backup that has those entries. If the log is beyond use, add --risk-data-loss", err)
	case errors.Is(err, backup.ErrDamaged):
		return withExit(exitUnhealthy, err)
	}
	return orInterrupted(err)
}

func orInterrupted(err error) error {
	if errors.Is(err, context.Canceled) {
		return withExit(exitUnavailable, fmt.Errorf("it was interrupted; run it again: %w", err))
	}
	return err
}

func backupSummary(dir string, m backup.Manifest) map[string]any {
	return map[string]any{"backup": dir, "cluster": m.Genesis.ID(), "taken": m.Taken, "first": m.First, "size": m.Size, "bytes": m.Bytes(), "unchecked_snapshots": append([]uint64{}, m.Unvouched...)}
}

func describeBackup(m backup.Manifest) string {
	return fmt.Sprintf("%d entries from index %d (%v)", m.Size-m.First, m.First, humanize.IBytes(uint64(m.Bytes())))
}
