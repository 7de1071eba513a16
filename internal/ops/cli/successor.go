package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/ops/site"
	"tally/internal/ops/successor"
	"tally/internal/replica"
	"tally/verify"
)

func (a *app) successorCommand() *cobra.Command {
	command := parent("successor", "Found a new cluster after two voters are lost for good",
		a.fenceCommand(), a.foundCommand(), a.joinCommand())
	command.Long = `Found a new cluster on the longest certified log that survives. First make sure that the lost voters cannot
come back, and stop every node. Then fence each survivor, found the successor, and join each survivor to it.`
	return command
}

// stoppedNodeFlags adds the flags that find a node's files, and returns what reads its settings.
func stoppedNodeFlags(command *cobra.Command) func() (config.Node, error) {
	flags := command.Flags()
	path := flags.String("config", "", "the stopped node's folder, or its node.json")
	flags.String("data", "", "the data folder, if the node is started with this flag")
	flags.String("mark-dir", "", "the folder of the continuity mark, if the node is started with this flag")
	_ = command.MarkFlagRequired("config")
	return func() (config.Node, error) {
		settings, err := config.ReadNode(*path)
		if err != nil {
			return settings, err
		}
		err = override(settingFlags(0, &settings), flags)
		return settings, err
	}
}

func (a *app) fenceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "fence FILE --config NODE",
		Short:   "Write down what a stopped node holds, and erase a voter's signing keys",
		Example: "  tally successor fence a.json --config bank/nodes/a",
		Args:    cobra.ExactArgs(1),
	}
	read := stoppedNodeFlags(command)
	command.Flags().String("archive", "", "the archive, if it is not where the node last used it")
	command.RunE = func(command *cobra.Command, args []string) error {
		settings, err := read()
		if err != nil {
			return err
		}
		s, err := successor.Fence(command.Context(), settings)
		if err == nil {
			err = jsonfile.Write(args[0], s, 0o644)
		}
		if err != nil {
			return err
		}
		return a.print(map[string]any{"file": args[0], "name": s.Name, "size": s.Size(), "keys_erased": s.Key != nil}, func(w io.Writer) {
			if s.Key != nil {
				fmt.Fprintln(w, "The voter's signing keys are erased.")
			}
			if problem := cmp.Or(s.Unreadable, s.Missing); problem != "" {
				fmt.Fprintf(w, "New voters cannot start from this node alone: %s.\n", plain(problem))
			}
			fmt.Fprintf(w, "%s holds %d certified entries. Take %s to the operator's folder, for tally successor found.\n", plain(s.Name), s.Size(), plain(args[0]))
		})
	}
	return command
}

func (a *app) foundCommand() *cobra.Command {
	var voters []string
	var dryRun bool
	command := &cobra.Command{
		Use:   "found DIR FILE... --voter NAME=HOST:PORT (once for each lost voter)",
		Short: "Make the successor's genesis and new voters from the survivors' files",
		Long: `Make the successor in the operator's folder DIR, on the longest log among the files that fence wrote.
A voter with a file keeps its seat. The others' credentials are revoked, and new voters take their seats.`,
		Example: "  tally successor found bank a.json branch-1.json --voter d=ams.example:7400 --voter e=zrh.example:7400",
		Args:    cobra.MinimumNArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			nodes, err := parseNodes("voter", voters)
			if err != nil {
				return err
			}
			survivors := make([]successor.Survivor, len(args)-1)
			for i, path := range args[1:] {
				if err := jsonfile.Read(path, &survivors[i]); err != nil {
					return err
				}
			}
			f, err := successor.Found(args[0], survivors, nodes, dryRun)
			if err != nil {
				return err
			}
			return a.print(f, func(w io.Writer) { describeSuccessor(w, args[0], f, nodes, dryRun) })
		},
	}
	command.Flags().StringSliceVar(&voters, "voter", nil, "a new voter, as NAME=HOST:PORT")
	command.Flags().BoolVar(&dryRun, "dry-run", false, "make every check, say what would happen, and change nothing")
	return command
}

func describeSuccessor(w io.Writer, dir string, f successor.Founded, voters []site.Node, dryRun bool) {
	fmt.Fprintf(w, "The successor inherits the %d entries of %s. A receipt for any later index is void.\n", f.Genesis.Inherited(), plain(f.Source))
	if len(f.Lost) > 0 {
		fmt.Fprintf(w, "It revokes the credentials of: %s.\n", plain(strings.Join(f.Lost, ", ")))
	}
	if len(f.Ahead) > 0 {
		fmt.Fprintf(w, "These thin learners hold more, and join only with --override: %s.\n", plain(strings.Join(f.Ahead, ", ")))
	}
	if dryRun {
		fmt.Fprintln(w, "Nothing was changed.")
		return
	}
	genesis := plain(filepath.Join(dir, config.GenesisFile))
	fmt.Fprintf(w, "\nMade cluster %v. Give %s and ca.pem to every node and user. On each survivor, run this and start it:\n", f.Cluster, genesis)
	fmt.Fprintf(w, "  tally successor join %s --config NODE\n", genesis)
	for _, v := range voters {
		fmt.Fprintf(w, "Move the folder of %s to its host, and run:\n  tally voter --config %s\n", plain(v.Name), plain(site.NodeDir(dir, v.Name)))
	}
}

func (a *app) joinCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "join GENESIS --config NODE",
		Short: "Make a successor's genesis the trust anchor of a stopped node",
		Long: `Make a successor's genesis the node's own, if its continuity mark shows that the successor keeps every entry
that the node has served. If it does not, or a reboot has taken the mark, only --override joins it.`,
		Example: "  tally successor join bank/genesis.json --config bank/nodes/branch-1",
		Args:    cobra.ExactArgs(1),
	}
	read := stoppedNodeFlags(command)
	command.Flags().BoolVar(&force, "override", false, "join although answers that the node has given may be taken back")
	command.RunE = func(_ *cobra.Command, args []string) error {
		settings, err := read()
		if err != nil {
			return err
		}
		genesis, err := config.ReadGenesis(args[0])
		if err != nil {
			return err
		}
		j, err := successor.Join(settings, genesis, force)
		if errors.Is(err, replica.ErrDropsExposed) {
			return withExit(exitRefused, err)
		} else if err != nil {
			return err
		}
		return a.print(j, func(w io.Writer) {
			if j.Abandoned != "" {
				fmt.Fprintf(w, "The node's log runs past the successor's, and has been moved to %s.\n", plain(j.Abandoned))
			}
			fmt.Fprintf(w, "The node now follows cluster %v. Start it.\n", j.Cluster)
		})
	}
	return command
}

func (a *app) evidenceCommand() *cobra.Command {
	var genesisFile string
	command := &cobra.Command{
		Use:   "evidence FILE",
		Short: "Check a node's evidence that two histories were certified",
		Long: `Check the file that a node keeps when it has seen two valid certificates that cannot both be of one log.
It needs only the genesis file. It exits with 0 if the evidence holds, and with 6 if it does not.`,
		Example: "  tally evidence bank/nodes/branch-1/data/evidence/conflict.json --genesis bank/genesis.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			genesis, err := a.genesisFrom(genesisFile)
			if err != nil {
				return err
			}
			var c verify.Conflict
			if err := jsonfile.Read(args[0], &c); err != nil {
				return err
			}
			if err := c.Check(genesis); err != nil {
				return withExit(exitUnhealthy, fmt.Errorf("the file proves no conflict: %w", err))
			}
			return a.print(map[string]any{"size": c.Shorter.Size, "certificates": []verify.Certificate{c.Shorter, c.Longer}}, func(w io.Writer) {
				fmt.Fprintf(w, "The evidence holds: these certificates disagree on the first %d entries.\n\n%s\n%s", c.Shorter.Size, c.Shorter.Note(), c.Longer.Note())
			})
		},
	}
	command.Flags().StringVar(&genesisFile, "genesis", "", "the genesis `file` (default that of the connection settings)")
	return command
}
