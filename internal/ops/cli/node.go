package cli

import (
	"context"
	"errors"
	"log/slog"
	"os/signal"
	"runtime"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"tally/internal/base/logqueue"
	"tally/internal/base/tuning"
	"tally/internal/credentials/pki"
	"tally/internal/node"
	"tally/internal/node/config"
	"tally/internal/node/datafolder"
)

func (a *app) voterCommand() *cobra.Command {
	return a.nodeCommand(pki.Voter, &cobra.Command{
		Short: "Run a voter",
		Long: `Run a voter until SIGTERM or Ctrl-C. One whose name holds no seat is a candidate for tally replace.
A voter exits with an error when its disk fails a write, so run it under a supervisor that restarts it.`,
		Example: `  tally voter --config bank/nodes/a
  tally voter --config /var/lib/tally --listen :7400 --archive s3://bank-log --retain 500GiB`,
	})
}

func (a *app) learnerCommand() *cobra.Command {
	return a.nodeCommand(pki.Learner, &cobra.Command{
		Short: "Run a learner",
		Long:  "Run a learner until SIGTERM or Ctrl-C. It copies and verifies the log, answers reads, and feeds other learners.",
		Example: `  tally learner --config bank/nodes/branch-1
  tally learner --config bank/nodes/branch-2 --thin --peer branch-1.example:7400`,
	})
}

// nodeOptions are the flags of a node that are not in its settings file.
type nodeOptions struct {
	path     string
	verbose  bool
	oneClock bool
	lab      labSwitches
}

func (a *app) nodeCommand(role pki.Roles, command *cobra.Command) *cobra.Command {
	var options nodeOptions
	flags := command.Flags()
	flags.StringVar(&options.path, "config", "", "the node's folder, or its node.json; other flags override that file")
	flags.BoolVar(&options.verbose, "verbose", false, "log details too")
	flags.AddFlagSet(settingFlags(role, new(config.Node)))
	flags.BoolVar(&options.oneClock, "one-clock", false, "set by tally dev, whose voters share a clock")
	_ = flags.MarkHidden("one-clock") // It exists.
	options.lab.bind(flags)
	_ = command.MarkFlagRequired("config")

	command.Use, command.Args = role.String()+" --config NODE", cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.ReadNode(options.path)
		if err != nil {
			return err
		}
		usual := settings.Data
		if err := override(settingFlags(role, &settings), command.Flags()); err != nil {
			return err
		}
		if role == pki.Voter { // Its signing keys show whose folder it is.
			err = datafolder.CheckNotAstray(usual, settings.Data)
		} else if settings.Data != usual {
			err = datafolder.CheckOwner(usual, settings, true)
		}
		if err != nil {
			return err
		}
		return a.runNode(command.Context(), role, settings, usual, options)
	}
	return command
}

// settingFlags binds a flag to each setting, and leaves their values alone.
func settingFlags(role pki.Roles, s *config.Node) *pflag.FlagSet {
	flags := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	flags.StringVar(&s.Data, "data", s.Data, "the data folder")
	flags.StringVar(&s.Address, "address", s.Address, "HOST:PORT at which others reach this node")
	flags.StringVar(&s.Listen, "listen", s.Listen, "HOST:PORT to bind (default: the address)")
	flags.StringVar(&s.Proxy, "proxy", s.Proxy, "socks5://HOST:PORT for every outgoing connection")
	flags.StringSliceVar(&s.Peers, "peer", s.Peers, "HOST:PORT of a node to ask first")
	flags.StringVar(&s.Probes, "probes", s.Probes, "HOST:PORT at which to answer /livez, /readyz and gRPC health checks with no TLS (default: none)")
	flags.StringVar(&s.MarkDir, "mark-dir", s.MarkDir, "memory-backed folder for the rollback marker (default /dev/shm/tally)")
	if role == pki.Notary {
		return flags
	}
	flags.Var(&s.StopDelay, "stop-delay", "after SIGTERM, go on serving for this long while not ready, so that a balancer can notice")
	flags.StringVar(&s.Archive, "archive", s.Archive, "a folder or s3://BUCKET/PREFIX that keeps the whole log")
	flags.Var(&s.Retain, "retain", "keep about this much log, such as 500GiB, and leave the rest to the archive (default: keep all)")
	flags.Var(&s.Memory, "memory", "how much memory the node may use, such as 4GiB (default: its cgroup's limit, or the host's memory)")
	if role == pki.Voter {
		flags.StringVar(&s.Notary, "notary", s.Notary, "HOST:PORT of this voter's notary")
	}
	if role == pki.Learner {
		flags.BoolVar(&s.Thin, "thin", s.Thin, "leave attachments out, and fetch them when asked")
		flags.IntVar(&s.FanOut, "fan-out", s.FanOut, "")
		_ = flags.MarkDeprecated("fan-out", "every learner now sends about 1.25 times the log") // The flag was just defined.
	}
	return flags
}

// override copies the flags that were given onto the settings.
func override(settings, given *pflag.FlagSet) (err error) {
	given.Visit(func(flag *pflag.Flag) {
		setting := settings.Lookup(flag.Name)
		if setting == nil {
			return
		}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			err = errors.Join(err, setting.Value.(pflag.SliceValue).Replace(list.GetSlice()))
		} else {
			err = errors.Join(err, setting.Value.Set(flag.Value.String()))
		}
	})
	return err
}

// notaryThreads leaves one for the network while the others sit in syncs. More would only be woken to look for work.
const notaryThreads = 4

// runNode notes in the usual data folder where the node runs, but only once its start is not refused.
func (a *app) runNode(ctx context.Context, role pki.Roles, settings config.Node, usual string, options nodeOptions) error {
	config.SetNetwork(&settings.Access, a.program.Network)
	c := node.Config{
		Settings: settings, Role: role, MachineName: a.program.MachineName, Machine: a.program.Machine,
		Logger: a.logger(options.verbose), OwnsProcess: a.program.Network == nil, OneClock: options.oneClock, ServeOutdated: a.program.ServeOutdated,
	}
	c.Accepted = func() { datafolder.NoteStart(c.Logger, usual, settings) }
	if err := options.lab.apply(&c); err != nil {
		return err
	}
	if runtime.GOOS != "linux" {
		return errors.New("a node runs only on Linux; this build is for clients, operators and auditors")
	}
	if !c.OwnsProcess {
		return node.Run(ctx, c)
	}
	limits, err := settings.Limits()
	if err != nil {
		return err
	}
	if role == pki.Notary {
		tuning.LimitThreads(notaryThreads)
	}
	tuning.Start(ctx, map[pki.Roles]tuning.Role{pki.Voter: tuning.Voter, pki.Notary: tuning.Notary}[role], limits.Memory)
	// The node's last error must not keep it from exiting, and so from being restarted.
	signal.Ignore(syscall.SIGPIPE)
	signal.Ignore(syscall.SIGHUP) // Tools send it after changing certificates, which a node reads again by itself.
	a.stderr = logqueue.Impatient(a.stderr)
	return node.Run(ctx, c)
}

func (a *app) logger(verbose bool) *slog.Logger {
	options := &slog.HandlerOptions{}
	if verbose {
		options.Level = slog.LevelDebug
	}
	if a.json {
		return slog.New(slog.NewJSONHandler(a.stderr, options))
	}
	return slog.New(slog.NewTextHandler(a.stderr, options))
}
