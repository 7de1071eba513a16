package cli

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/net/pki"
	"tally/internal/ops/site"
)

func (a *app) credentialsCommand() *cobra.Command {
	command := parent("credentials", "Issue, renew and revoke credentials, and rotate the CA",
		a.issueCommand(), a.listCredentialsCommand(), a.renewCommand(), a.revokeCommand(), a.rotateCommand())
	command.Long = `These commands change files in the folder that tally init made. Nodes and clients notice a replaced
credential.pem or ca.pem within a second, with no restart.`
	command.PersistentFlags().String("dir", ".", "the folder that tally init made")
	return command
}

// withSite runs a credentials subcommand on the open folder.
func withSite(run func(s *site.Site, dir string, args []string) error) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, args []string) error {
		dir := command.Flag("dir").Value.String()
		s, err := site.Open(dir)
		if err != nil {
			return fmt.Errorf("--dir: %w", err)
		}
		defer s.Close()
		return run(s, dir, args)
	}
}

func lifetimeFlag(command *cobra.Command, lifetime *time.Duration) {
	command.Flags().DurationVar(lifetime, "lifetime", pki.DefaultLifetime, "how long the certificate lasts")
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
		RunE: withSite(func(s *site.Site, _ string, args []string) (err error) {
			holder.Name = args[0]
			if holder.Roles, err = pki.ParseRoles(roles...); err != nil {
				return withExit(exitUsage, err)
			}
			folder, err := s.Issue(holder)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"name": holder.Name, "roles": holder.Roles.Names(), "folder": folder}, func(w io.Writer) {
				fmt.Fprintf(w, "Issued %s. Hand over the folder %s; it holds a private key.\n", holder.Identity, plain(folder))
			})
		}),
	}
	command.Flags().StringSliceVar(&roles, "role", nil, "voter or learner; or any of client, reader, monitor and admin")
	command.Flags().StringVar(&holder.Address, "address", "", "HOST:PORT of a voter or learner")
	command.Flags().BoolVar(&holder.SameHolder, "same-holder", false, "give a revoked client's name, and so its accounts, to this credential")
	lifetimeFlag(command, &holder.Lifetime)
	_ = command.MarkFlagRequired("role")
	return command
}

func (a *app) listCredentialsCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the certificates issued",
		Example: "  tally credentials list --dir bank",
		Args:    cobra.NoArgs,
		RunE: withSite(func(s *site.Site, _ string, _ []string) error {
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
	command := &cobra.Command{
		Use:   "renew NAME... | --all",
		Short: "Give holders a new key and certificate",
		Example: `  tally credentials renew a b c --dir bank
  tally credentials renew --all --dir bank`,
		RunE: withSite(func(s *site.Site, _ string, names []string) error {
			if all == (len(names) > 0) || lifetime <= 0 {
				return usageError("give either names or --all, and a positive lifetime")
			}
			folders, err := s.Renew(lifetime, names...)
			if err != nil {
				return err
			}
			return a.print(map[string]any{"folders": folders}, func(w io.Writer) {
				fmt.Fprintln(w, "Renewed. Copy credential.pem from each folder to its holder; nothing needs a restart.")
				for _, folder := range folders {
					fmt.Fprintln(w, " ", plain(folder))
				}
			})
		}),
	}
	command.Flags().BoolVar(&all, "all", false, "renew every credential that is not revoked")
	lifetimeFlag(command, &lifetime)
	return command
}

func (a *app) revokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "revoke NAME|SERIAL",
		Short:   "Revoke every certificate of a name, or one certificate",
		Example: "  tally credentials revoke alice --dir bank",
		Args:    cobra.ExactArgs(1),
		RunE: withSite(func(s *site.Site, dir string, args []string) error {
			revoked, err := s.Revoke(args[0])
			if err != nil {
				return err
			}
			return a.print(revoked, func(w io.Writer) {
				printIssued(w, revoked)
				fmt.Fprintf(w, "\nCopy %s to every node: each refuses these certificates from then on.\ntally status names the nodes that still have another CA file.\n", plain(filepath.Join(dir, pki.CAFile)))
			})
		}),
	}
}

func (a *app) rotateCommand() *cobra.Command {
	step := func(name, short, next string, run func(*site.Site) error) *cobra.Command {
		return &cobra.Command{
			Use:     name,
			Short:   short,
			Example: "  tally credentials rotate-ca " + name + " --dir bank",
			Args:    cobra.NoArgs,
			RunE: withSite(func(s *site.Site, dir string, _ []string) error {
				if err := run(s); err != nil {
					return err
				}
				ca := filepath.Join(dir, pki.CAFile)
				return a.print(map[string]any{"ca": ca, "next": next}, func(w io.Writer) {
					fmt.Fprintf(w, "Copy %s to every node and user. %s\n", plain(ca), next)
				})
			}),
		}
	}
	return parent("rotate-ca", "Replace the certificate authority's key, in steps that fail no request",
		step("begin", "Make a new CA key, and trust it beside the old one",
			"Once all have it, run: tally credentials renew --all", (*site.Site).BeginRotation),
		step("finish", "Stop trusting the old CA key, once every holder has its renewed credential",
			"That ends the rotation.", (*site.Site).FinishRotation))
}
