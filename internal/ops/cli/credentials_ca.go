package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/net/pki"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

// maxTelling bounds a change's way to the log where the files alone are enough, so that a stopped cluster costs little.
const maxTelling = 20 * time.Second

// online runs use against the cluster of the operator's folder: as the folder's own admin if that is still
// there, and otherwise by the connection settings in force.
func (a *app) online(ctx context.Context, s *site.Site, dir string, use func(context.Context, *operator.Operator) error) error {
	admin := site.UserDir(dir, site.Admin)
	if _, err := os.Stat(admin); err == nil {
		a.connectionPath = cmp.Or(a.connectionPath, admin)
	}
	return a.asAdmin(ctx, func(ctx context.Context, c connection, cluster *operator.Operator) error {
		if trust, err := s.Trust(); err != nil || trust.Lineage() != c.Credentials.Trust().Lineage() {
			return errors.Join(err, fmt.Errorf("the connection settings are not of the cluster in %s", dir))
		}
		if delegated(s) {
			// A rotation waits for this admin too. If the refresh fails, so does what follows, with its reason.
			c.refresh()
		}
		return use(ctx, cluster)
	})
}

// spread logs the folder's changes if it can, and says how they reach everybody.
func (a *app) spread(ctx context.Context, s *site.Site, dir string) (logged bool, how string) {
	ctx, cancel := context.WithTimeout(ctx, maxTelling)
	defer cancel()
	err := a.online(ctx, s, dir, s.Publish)
	if err == nil {
		return true, "It is logged, and reaches every node by itself. tally status names any that lacks it."
	}
	return false, fmt.Sprintf("It is NOT logged: %s\nSo it holds on a node only once %s is copied there, or after: tally credentials publish --dir %s",
		plainLines(err.Error()), plain(filepath.Join(dir, pki.CAFile)), plain(dir))
}

func (a *app) publishCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "publish",
		Short:   "Log the changes that were made in the operator's folder while the cluster could not be reached",
		Example: "  tally credentials publish --dir bank",
		Args:    cobra.NoArgs,
		RunE: withSite(func(ctx context.Context, s *site.Site, dir string, _ []string) error {
			if err := a.online(ctx, s, dir, s.Publish); err != nil {
				return err
			}
			return a.print(map[string]any{"logged": true}, func(w io.Writer) { fmt.Fprintln(w, "The log holds the folder's CAs and revocations.") })
		}),
	}
}

func (a *app) delegateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delegate",
		Short: "Let the voters issue and renew certificates, so that the root key can stay offline",
		Long: `Have each seated voter make an issuing CA, and sign their list with the root key. After that, inviting, renewing and
revoking need no operator's folder. Run it again after replacing voters; every enrolled holder then renews by itself.`,
		Example: "  tally credentials delegate --dir bank",
		Args:    cobra.NoArgs,
		RunE: withSite(func(ctx context.Context, s *site.Site, dir string, _ []string) error {
			return a.online(ctx, s, dir, func(ctx context.Context, cluster *operator.Operator) error {
				generation, voters, err := s.Delegate(ctx, cluster)
				if err != nil {
					return err
				}
				return a.print(map[string]any{"generation": generation, "voters": voters}, func(w io.Writer) {
					fmt.Fprintf(w, "Issuing CA %d is on %s. Invite with: tally credentials invite NAME --role ROLE\n", generation, plain(strings.Join(voters, ", ")))
				})
			})
		}),
	}
}

func (a *app) revokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME|SERIAL",
		Short: "Revoke every certificate of a name, or one certificate",
		Long: `Revoke through the log, which reaches every node within seconds. In the operator's folder, or with --dir, it also
goes into ca.pem, which revokes on any node that it is copied to, even while the log is stopped.`,
		Example: `  tally credentials revoke branch-7
  tally credentials revoke alice --dir bank`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if _, err := os.Stat(pki.AuthorityFile); err == nil || command.Flag("dir").Changed {
				return withSite(a.revokeInFolder)(command, args)
			}
			return a.asAdmin(command.Context(), func(ctx context.Context, _ connection, cluster *operator.Operator) error {
				if err := revokeInLog(ctx, cluster, args[0]); err != nil {
					return err
				}
				return a.print(map[string]any{"revoked": args[0], "logged": true}, func(w io.Writer) {
					fmt.Fprintf(w, "Revoked %s. It reaches every node by itself. tally status names any that lacks it.\n", plain(args[0]))
				})
			})
		},
	}
}

func revokeInLog(ctx context.Context, cluster *operator.Operator, nameOrSerial string) error {
	return cluster.AskAVoter(ctx, func(voter operator.Registrar) error {
		_, err := voter.Revoke(ctx, &tallyv1.RevokeRequest{NameOrSerial: nameOrSerial})
		return err
	})
}

func (a *app) revokeInFolder(ctx context.Context, s *site.Site, dir string, args []string) error {
	revoked, err := s.Revoke(args[0])
	if errors.Is(err, pki.ErrNoRecord) && delegated(s) {
		revoked, err = []pki.Issued{}, a.revokeEnrolled(ctx, s, dir, args[0])
	}
	if err != nil {
		return err
	}
	logged, how := a.spread(ctx, s, dir)
	if a.json && !logged {
		fmt.Fprintln(a.stderr, how)
	}
	return a.print(revoked, func(w io.Writer) {
		if len(revoked) > 0 {
			printIssued(w, revoked)
		}
		fmt.Fprintf(w, "Revoked %s. %s\n", plain(args[0]), how)
	})
}

// revokeEnrolled asks the log first, which knows a misspelt name. Only a stopped log leaves it to the CA file.
func (a *app) revokeEnrolled(ctx context.Context, s *site.Site, dir, name string) error {
	ctx, cancel := context.WithTimeout(ctx, maxTelling)
	defer cancel()
	err := a.online(ctx, s, dir, func(ctx context.Context, cluster *operator.Operator) error { return revokeInLog(ctx, cluster, name) })
	if err == nil || errors.Is(err, operator.ErrNoHolder) {
		return err
	}
	return s.RevokeUnlisted(name)
}

func delegated(s *site.Site) bool {
	trust, _ := s.Trust() // opening the folder has read it
	return len(trust.Issuers) > 0
}

// reserve keeps the log from inviting a name that the folder is about to issue, and the folder from issuing one that has enrolled.
func (a *app) reserve(ctx context.Context, s *site.Site, dir string, holder site.Holder) error {
	if !delegated(s) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxTelling)
	defer cancel()
	err := a.online(ctx, s, dir, func(ctx context.Context, cluster *operator.Operator) error {
		return cluster.AskAVoter(ctx, func(voter operator.Registrar) error {
			_, err := voter.Invite(ctx, &tallyv1.InviteRequest{Name: holder.Name, Roles: holder.Roles.Names(), Address: holder.Address, SameHolder: holder.SameHolder})
			return err
		})
	})
	if err != nil && !errors.Is(err, operator.ErrNameTaken) {
		fmt.Fprintf(a.stderr, "The log could not be asked whether %s has enrolled online. Later, run: tally credentials publish --dir %s\n", plain(holder.Name), plain(dir))
		return nil
	}
	return err
}

func (a *app) rotateCommand() *cobra.Command {
	var force bool
	finish := &cobra.Command{
		Use:     "finish",
		Short:   "Stop trusting the old CA keys, once every holder has renewed",
		Example: "  tally credentials rotate-ca finish --dir bank",
		Args:    cobra.NoArgs,
		RunE: withSite(func(ctx context.Context, s *site.Site, dir string, _ []string) error {
			if !delegated(s) {
				return a.rotateByFiles(ctx, s, dir, s.FinishRotation, "That ends the rotation.")
			}
			return a.rotateOnline(ctx, s, dir, "That ends the rotation.", func(ctx context.Context, cluster *operator.Operator) error {
				return s.FinishOnline(ctx, cluster, force)
			})
		}),
	}
	finish.Flags().BoolVar(&force, "force", false, "do not wait for enrolled nodes that are away; they renew when they return")
	begin := &cobra.Command{
		Use:     "begin",
		Short:   "Make new CA keys, and trust them beside the old ones",
		Example: "  tally credentials rotate-ca begin --dir bank",
		Args:    cobra.NoArgs,
		RunE: withSite(func(ctx context.Context, s *site.Site, dir string, _ []string) error {
			if !delegated(s) {
				return a.rotateByFiles(ctx, s, dir, s.BeginRotation, "Once every node and user has it, run: tally credentials renew --all")
			}
			next := "Every holder renews by itself. Watch with tally credentials holders, then run: tally credentials rotate-ca finish"
			return a.rotateOnline(ctx, s, dir, next, func(ctx context.Context, cluster *operator.Operator) error { return s.BeginOnline(ctx, cluster) })
		}),
	}
	return parent("rotate-ca", "Replace the certificate authorities' keys, in steps that fail no request", begin, finish)
}

func (a *app) rotateByFiles(ctx context.Context, s *site.Site, dir string, step func() error, next string) error {
	if err := step(); err != nil {
		return err
	}
	logged, how := a.spread(ctx, s, dir)
	return a.print(map[string]any{"ca": filepath.Join(dir, pki.CAFile), "logged": logged, "next": next}, func(w io.Writer) {
		fmt.Fprintf(w, "The CA file has changed. %s\n%s\n", how, next)
	})
}

func (a *app) rotateOnline(ctx context.Context, s *site.Site, dir, next string, step func(context.Context, *operator.Operator) error) error {
	if err := a.online(ctx, s, dir, step); err != nil {
		return err
	}
	return a.print(map[string]any{"ca": filepath.Join(dir, pki.CAFile), "logged": true, "next": next}, func(w io.Writer) { fmt.Fprintln(w, next) })
}
