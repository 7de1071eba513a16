package cli

import (
	"math/rand/v2"
	"net"
	"slices"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/tuning"
	"tally/internal/branch"
	"tally/internal/node/config"
)

// branchThreads is all that a branch needs. Each idle one is woken for a moment's work, which costs more than the work.
const branchThreads = 2

func (a *app) branchCommand() *cobra.Command {
	var settings branch.Config
	var listen string
	var learners []string
	command := &cobra.Command{
		Use:   "branch --data FOLDER",
		Short: "Keep a verified copy of your own accounts, and answer reads from it",
		Long: `Run a branch until SIGTERM or Ctrl-C. It needs only a viewer's or a client's credential, and copies the accounts and movements
of that credential's owner. It proves each, and that none is missing. It answers tally balance, history and statement for that
owner alone, also while it is cut off.`,
		Example: `  tally branch --connection bank/users/alice --data alice-branch
  tally balance 100 --branch 127.0.0.1:7500 --stale --connection bank/users/alice`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if settings.Data == "" {
				return usageError("give --data, the folder for the branch's copy")
			}
			if settings.Cluster, err = a.branchSources(learners); err != nil {
				return err
			}
			if settings.Listener, err = new(net.ListenConfig).Listen(command.Context(), "tcp", listen); err != nil {
				return err
			}
			tuning.LimitThreads(branchThreads)
			settings.Logger = a.logger(false)
			return keepConflict(settings.Cluster.Trust, branch.Run(command.Context(), settings))
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.Data, "data", "", "the `folder` for its copy")
	flags.StringVar(&listen, "listen", "127.0.0.1:7500", "the `host:port` to bind; :7500 lets other hosts read")
	flags.StringSliceVar(&learners, "learner", nil, "the `host:port` of a node to try before those in the connection settings")
	flags.BoolVar(&settings.NoMemos, "no-memos", false, "keep only the size and hash of each memo")
	flags.BoolVar(&settings.TrustDisk, "trust-disk", false, "answer after a start without first reaching the voters; a restored folder may then show an older index")
	return command
}

// branchSources lists the given nodes, then the known learners in an order that spreads branches over them, and then the voters.
func (a *app) branchSources(first []string) (client.Config, error) {
	for _, address := range first {
		if err := config.CheckAddress(address); err != nil {
			return client.Config{}, usageError("--learner: %v", err)
		}
	}
	c, err := a.connection()
	if err != nil {
		return client.Config{}, err
	}
	known := slices.DeleteFunc(c.Settings.Learners, func(address string) bool { return slices.Contains(first, address) })
	rand.Shuffle(len(known), func(i, j int) { known[i], known[j] = known[j], known[i] })
	c.Settings.Learners = slices.Concat(first, known)
	return a.clientConfigOf(c, "")
}
