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

	"github.com/spf13/cobra"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

// errNoAdmin marks a machine from which no cluster can be asked.
var errNoAdmin = errors.New("there are no admin's settings here")

// session joins the operator's folder to its cluster.
func (a *app) session(s *site.Site, dir string) site.Session {
	return site.Session{
		Site:    s,
		AsAdmin: func(ctx context.Context, use site.AdminCall) error { return a.asFoldersAdmin(ctx, s, dir, use) },
		OnRefused: func(name string) {
			fmt.Fprintf(a.stderr, "The log gives the name %s to another holder, so this folder's key for it was never valid, and is now revoked.\n", plain(name))
		},
	}
}

// asFoldersAdmin runs use against the cluster of the operator's folder: as the folder's own admin if that is still
// there, and otherwise by the connection settings in force.
func (a *app) asFoldersAdmin(ctx context.Context, s *site.Site, dir string, use site.AdminCall) error {
	if admin := site.UserDir(dir, site.Admin); exists(filepath.Join(admin, config.ConnectionFile)) && exists(filepath.Join(admin, config.CredentialFile)) {
		a.connectionPath = cmp.Or(a.connectionPath, admin)
	}
	if path, err := a.findConnection(); err != nil {
		return fmt.Errorf("%w: %w", errNoAdmin, err)
	} else if !exists(path) {
		return fmt.Errorf("%w: %s does not exist", errNoAdmin, path)
	}
	return a.asAdmin(ctx, func(ctx context.Context, c connection, cluster *operator.Operator) error {
		if err := s.CheckLineage(c.Credentials); err != nil {
			return fmt.Errorf("%w in %s", err, dir)
		}
		s.Suggest(c.Settings)
		return use(ctx, c.Party, cluster)
	})
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// spreading says how a change reaches everybody, given what came of telling the log.
func spreading(dir string, untold error) string {
	if untold == nil {
		return "It is logged, and reaches every node by itself. tally status names any that lacks it."
	}
	return fmt.Sprintf("It is NOT logged: %s\nSo it surely holds on a node only once %s is copied there, or after: tally credentials publish --dir %s",
		plainLines(untold.Error()), plain(filepath.Join(dir, pki.CAFile)), plain(dir))
}

func (a *app) delegateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "delegate",
		Short: "Let the voters issue and renew certificates, so that the root key can stay offline",
		Long: `Have each seated voter make an issuing CA, and sign their list with the root key. After that, inviting, renewing and
revoking need no operator's folder. Run it again after replacing voters; every enrolled holder then renews by itself.`,
		Example: "  tally credentials delegate --dir bank",
		Args:    cobra.NoArgs,
		RunE: a.withSite(func(ctx context.Context, s site.Session, dir string, _ []string) error {
			return s.Online(ctx, func(ctx context.Context, cluster *operator.Operator) error {
				generation, voters, err := s.Delegate(ctx, cluster)
				if err != nil {
					return err
				}
				if c, err := a.connection(); err == nil {
					c.Keeper.RefreshBriefly() // so that these settings can tell an old copy of the folder, even while no node answers
				}
				return a.print(map[string]any{"generation": generation, "voters": voters}, func(w io.Writer) {
					fmt.Fprintf(w, "Issuing CA %d is on %s. Invite with: tally credentials invite NAME --role ROLE\n", generation, plain(strings.Join(voters, ", ")))
				})
			})
		}),
	}
}

func (a *app) rotateCommand() *cobra.Command {
	var force bool
	finish := &cobra.Command{
		Use:     "finish",
		Short:   "Stop trusting the old CA keys, once every holder has renewed",
		Example: "  tally credentials rotate-ca finish --dir bank",
		Args:    cobra.NoArgs,
		RunE: a.withSite(func(ctx context.Context, s site.Session, dir string, _ []string) error {
			if s.Delegated() {
				return a.finishOnline(ctx, s, dir, force)
			}
			return a.finishByFiles(ctx, s, dir, force)
		}),
	}
	finish.Flags().BoolVar(&force, "force", false, "do not wait for nodes that are away; one that has enrolled renews when it returns")
	begin := &cobra.Command{
		Use:     "begin",
		Short:   "Make new CA keys, and trust them beside the old ones",
		Example: "  tally credentials rotate-ca begin --dir bank",
		Args:    cobra.NoArgs,
		RunE:    a.withSite(a.beginRotation),
	}
	return parent("rotate-ca", "Replace the certificate authorities' keys, in steps that fail no request", begin, finish)
}

const rotationEnded = "That ends the rotation."

func (a *app) beginRotation(ctx context.Context, s site.Session, dir string, _ []string) error {
	if !s.Delegated() {
		if err := s.Tell(ctx); errors.Is(err, pki.ErrOldCopy) {
			return err
		}
	}
	if !s.Delegated() { // the log may have just said otherwise
		return a.rotateByFiles(ctx, s, dir, s.BeginRotation, "Once every node and user has it, run: tally credentials renew --all")
	}
	if err := s.Online(ctx, s.BeginOnline); err != nil {
		return err
	}
	return a.printRotated(dir, "Every holder renews by itself. Watch with tally credentials holders, then run: tally credentials rotate-ca finish", nil)
}

func (a *app) finishByFiles(ctx context.Context, s site.Session, dir string, force bool) error {
	if err := s.CheckFinish(); err != nil {
		return err
	}
	err := s.Online(ctx, func(ctx context.Context, cluster *operator.Operator) error { return s.AwaitCopies(ctx, cluster, force) })
	switch {
	case errors.Is(err, site.ErrInUse), errors.Is(err, pki.ErrOldCopy):
		return err
	case err != nil && !force:
		return fmt.Errorf("cannot see that every voter has its new credential.pem; if you know that, add --force: %w", err)
	}
	return a.rotateByFiles(ctx, s, dir, s.FinishRotation, rotationEnded)
}

func (a *app) finishOnline(ctx context.Context, s site.Session, dir string, force bool) error {
	var strays []site.Stray
	err := s.Online(ctx, func(ctx context.Context, cluster *operator.Operator) error {
		c, err := a.connection()
		if err != nil {
			return err
		}
		orphans, err := s.RevokeOrphanedNotaries(ctx, cluster)
		for _, name := range orphans {
			fmt.Fprintf(a.stderr, "The notary %s does not answer, and its voter has lost its seat. It is revoked.\n", plain(name))
		}
		if err == nil {
			strays, err = s.FinishOnline(ctx, cluster, force, c.Credentials.Status().Serial)
		}
		return err
	})
	for _, stray := range strays {
		fmt.Fprintf(a.stderr, "The old root had certified a key of %s (serial %s) that this folder did not issue. It is revoked too.\n", plain(stray.Name), plain(stray.Serial))
	}
	if err != nil {
		return err
	}
	return a.printRotated(dir, rotationEnded, strays)
}

func (a *app) rotateByFiles(ctx context.Context, s site.Session, dir string, step func() error, next string) error {
	if err := step(); err != nil {
		return err
	}
	untold := s.Tell(ctx)
	if errors.Is(untold, pki.ErrOldCopy) {
		return fmt.Errorf("copy nothing from %s to any node: %w", dir, untold)
	}
	return a.print(map[string]any{"ca": filepath.Join(dir, pki.CAFile), "logged": untold == nil, "next": next}, func(w io.Writer) {
		fmt.Fprintf(w, "The CA file has changed. %s\n%s\n", spreading(dir, untold), next)
	})
}

func (a *app) printRotated(dir, next string, revoked []site.Stray) error {
	result := map[string]any{"ca": filepath.Join(dir, pki.CAFile), "logged": true, "next": next}
	if len(revoked) > 0 {
		result["revoked"] = revoked
	}
	return a.print(result, func(w io.Writer) { fmt.Fprintln(w, next) })
}
