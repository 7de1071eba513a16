package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

func (a *app) credentialsCommand() *cobra.Command {
	command := parent("credentials", "Invite, issue, renew and revoke credentials, and rotate the CA",
		a.inviteCommand(), a.revokeCommand(), a.holdersCommand(), a.refreshCommand(), a.delegateCommand(), a.rotateCommand(),
		a.issueCommand(), a.listCredentialsCommand(), a.renewCommand(), a.publishCommand())
	command.Long = `Invite, revoke and holders work through the log, as an admin. The others but refresh take the folder that tally init made,
with its root key. Nodes and clients notice a replaced credential.pem or ca.pem within a second, with no restart.`
	command.PersistentFlags().String("dir", ".", "the folder that tally init made")
	return command
}

// hasSite reports whether a credentials subcommand was given the operator's folder, or runs in it.
func hasSite(command *cobra.Command) bool {
	return exists(pki.AuthorityFile) || command.Flag("dir").Changed
}

// withSite runs a credentials subcommand on the open folder.
func (a *app) withSite(run func(ctx context.Context, s site.Session, dir string, args []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		dir := command.Flag("dir").Value.String()
		s, err := site.Open(dir)
		if err != nil {
			return fmt.Errorf("--dir: %w", err)
		}
		defer s.Close()
		return run(command.Context(), a.session(s, dir), dir, args)
	}
}

func lifetimeFlag(command *cobra.Command, lifetime *time.Duration) {
	daysVar(command, lifetime, "lifetime", pki.DefaultLifetime, "how long the certificate lasts")
}

func (a *app) issueCommand() *cobra.Command {
	var holder site.Holder
	var roles []string
	command := &cobra.Command{
		Use:   "issue NAME --role ROLE",
		Short: "Make the folder of a new user or node",
		Example: `  tally credentials issue alice --role client --dir bank
  tally credentials issue branch-2 --role learner --address branch-2.example:7400 --dir bank`,
		Args: cobra.ExactArgs(1),
		RunE: a.withSite(func(ctx context.Context, s site.Session, dir string, args []string) (err error) {
			holder.Name = args[0]
			if holder.Roles, err = pki.ParseRoles(roles...); err != nil {
				return withExit(exitUsage, err)
			}
			issued, err := s.IssueAndList(ctx, holder)
			if err != nil {
				return err
			}
			switch {
			case issued.Untold == nil, errors.Is(issued.Untold, operator.ErrCannotLog):
			case s.Listing():
				fmt.Fprintf(a.stderr, "The log could not be asked. It lists this key at its first use, unless %s turns out to have another holder.\n", plain(holder.Name))
			default:
				fmt.Fprintf(a.stderr, "The log could not be asked whether %s is in use. Once it runs: tally credentials publish --dir %s\n", plain(holder.Name), plain(dir))
			}
			return a.print(map[string]any{"name": holder.Name, "roles": holder.Roles.Names(), "folder": issued.Folder}, func(w io.Writer) {
				fmt.Fprintf(w, "Issued %s. Hand over the folder %s; it holds a private key.\n", holder.Identity, plain(issued.Folder))
			})
		}),
	}
	holderFlags(command, &roles, &holder.Address, &holder.SameHolder)
	alsoNamedFlag(command, &holder.AlsoNamed)
	command.Flags().StringVar(&holder.Notary, "notary", "", "HOST:PORT of a voter's notary")
	lifetimeFlag(command, &holder.Lifetime)
	return command
}

func alsoNamedFlag(command *cobra.Command, hosts *[]string) {
	command.Flags().StringSliceVar(hosts, "also-named", nil, "a further `host` for a node's certificate, such as its balancer's; renewals keep it")
}

func holderFlags(command *cobra.Command, roles *[]string, address *string, sameHolder *bool) {
	command.Flags().StringSliceVar(roles, "role", nil, "voter, learner or notary; or any of client, viewer, reader, monitor and admin")
	command.Flags().StringVar(address, "address", "", "HOST:PORT of a voter, learner or notary")
	command.Flags().BoolVar(sameHolder, "same-holder", false, "give a revoked client's name, and so its accounts, to this credential")
	_ = command.MarkFlagRequired("role")
}

func (a *app) listCredentialsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the certificates issued",
		Example: "  tally credentials list --dir bank",
		Args:    cobra.NoArgs,
		RunE: a.withSite(func(_ context.Context, s site.Session, _ string, _ []string) error {
			return a.print(s.Issued(), func(w io.Writer) { printIssued(w, s.Issued()) })
		}),
	}
}

func printIssued(w io.Writer, list []pki.Issued) {
	t := newTable(w, "NAME", "ROLES", "STATE", "EXPIRES", "CA", "SERIAL")
	for _, issued := range list {
		state := "valid"
		if !issued.Revoked.IsZero() {
			state = "revoked"
		} else if issued.Expires.Before(time.Now()) {
			state = "expired"
		}
		t.row(issued.Name, strings.Join(issued.Roles, ","), state, issued.Expires.Format(time.DateOnly), issued.CA, issued.Serial)
	}
	t.flush()
}

func (a *app) renewCommand() *cobra.Command {
	var lifetime time.Duration
	var all bool
	var address string
	var hosts []string
	command := &cobra.Command{
		Use:   "renew NAME... | --all",
		Short: "Give holders a new key and certificate",
		Example: `  tally credentials renew a b c --dir bank
  tally credentials renew --all --dir bank
  tally credentials renew branch-2 --address nice.example:7400 --dir bank`,
		RunE: a.withSite(func(ctx context.Context, s site.Session, dir string, names []string) error {
			if all == (len(names) > 0) || lifetime <= 0 {
				return usageError("give either names or --all, and a positive lifetime")
			}
			if address != "" && (len(names) != 1 || config.CheckAddress(address) != nil) {
				return usageError("--address takes a HOST:PORT, and the name of one node")
			}
			// A holder whom the log has revoked is left out. If the log cannot be asked, that holder's renewal is revoked from its start.
			untold := s.Tell(ctx)
			if errors.Is(untold, pki.ErrOldCopy) {
				return untold
			}
			if address != "" {
				s.Locate(names[0], address)
			}
			s.AlsoName(hosts)
			if all && s.Delegated() {
				fmt.Fprintln(a.stderr, leftOut)
			}
			folders, err := s.Renew(lifetime, names...)
			if err != nil {
				return err
			}
			if untold == nil {
				untold = s.Tell(ctx)
			}
			if untold != nil && !errors.Is(untold, operator.ErrCannotLog) && s.Delegated() {
				fmt.Fprintf(a.stderr, "Only this folder knows of the renewal. Once the log runs: tally credentials publish --dir %s\n", plain(dir))
			}
			return a.print(map[string]any{"folders": folders}, func(w io.Writer) {
				fmt.Fprintln(w, "Renewed. Copy credential.pem from each folder to its holder; nothing needs a restart. Its first use ends the old key.")
				for _, folder := range folders {
					fmt.Fprintln(w, " ", plain(folder))
				}
			})
		}),
	}
	command.Flags().BoolVar(&all, "all", false, "renew every credential that is not revoked")
	command.Flags().StringVar(&address, "address", "", "HOST:PORT to which one node has moved, for tools that check host names")
	alsoNamedFlag(command, &hosts)
	command.MarkFlagsMutuallyExclusive("all", "also-named")
	lifetimeFlag(command, &lifetime)
	return command
}

const leftOut = `Holders that joined with a token, or went through a rotation online, are left out: they renew by themselves.
So are users other than admins, while the log cannot be asked.
For such a voter that has expired, run: tally credentials issue NAME --role voter --address HOST:PORT --same-holder`
