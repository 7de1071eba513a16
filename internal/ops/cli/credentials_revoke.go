package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/base/wait"
	"tally/internal/credentials/pki"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

// settling is longer than a voter's view may lag behind a command that it takes. So after it, every voter refuses the holder.
const settling = time.Second

// clockPatience is how long a revocation in the folder waits to compare this host's clock with the voters'.
// Earlier releases would refuse the name's next certificate until the date of one that is far ahead.
const clockPatience = 2 * time.Second

func (a *app) revokeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "revoke NAME|SERIAL",
		Short: "Revoke every certificate of a name, or one certificate",
		Long: `Revoke through the log, which reaches every node within seconds. In the operator's folder, or with --dir, it also
goes into ca.pem, which revokes on any node that it is copied to, even while the log is stopped.
The command then fails all the same, since the holder is still served until that is done.

It succeeds only once all three seats have the revocation on a disk, the voter's or its notary's, so that a successor
keeps it. Otherwise the exit code is 3, and it says whether the revocation is in force. It is safe to run it again.`,
		Example: `  tally credentials revoke branch-7
  tally credentials revoke alice --dir bank`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if hasSite(command) {
				return withSite(a.revokeInFolder)(command, args)
			}
			var unsecured error
			err := a.asAdmin(command.Context(), func(ctx context.Context, c connection, cluster *operator.Operator) error {
				before := c.Credentials.Logged().Revoked.TimeOf(args[0])
				if err := cluster.Revoke(ctx, args[0]); err != nil {
					return err
				}
				_ = c.Keeper.LearnRevocation(ctx, args[0], before) // The seats hold it even if these settings cannot.
				wait.Sleep(command.Context(), settling)
				unsecured = secureRevocation(command.Context(), a.timeout, cluster)
				return nil
			})
			if err := cmp.Or(err, unsecured); err != nil {
				return err
			}
			return a.print(map[string]any{"revoked": args[0], "logged": true}, func(w io.Writer) {
				fmt.Fprintf(w, "Revoked %s. It reaches every node by itself. tally status names any that lacks it.\n", plain(args[0]))
			})
		},
	}
}

// secureRevocation waits until a logged revocation would outlive any two seats. It has its own timeout, since the revocation may have used one up.
func secureRevocation(ctx context.Context, timeout time.Duration, cluster *operator.Operator) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := cluster.AwaitRevocationsKept(ctx); err != nil {
		return withExit(exitUnavailable, fmt.Errorf("the revocation is logged and in force, but a successor could lose it: %w\n"+
			"Bring back that voter or its notary, or replace them, and run this again. If you must found a successor first, use these settings, and revoke again in it", err))
	}
	return nil
}

// revokeInFolder asks the log too, which knows the certificates that the folder does not, and a misspelt name.
func (a *app) revokeInFolder(ctx context.Context, s *site.Site, dir string, args []string) error {
	target := args[0]
	// Once the folder holds a revocation, nothing takes it back. Why the log cannot be asked shows below.
	var refusal error
	var before int64
	_ = a.asFoldersAdmin(ctx, s, dir, func(ctx context.Context, c connection, cluster *operator.Operator) error {
		ctx, cancel := context.WithTimeout(ctx, clockPatience)
		defer cancel()
		before = c.Credentials.Trust().Revoked.TimeOf(target)
		refusal = cmp.Or(pki.CheckNotOwn(target, c.Credentials.Certificate()), s.CheckClock(ctx, cluster))
		return nil
	})
	if refusal != nil {
		return refusal
	}
	revoked, unrecorded := s.Revoke(target)
	if unrecorded != nil && !errors.Is(unrecorded, pki.ErrNoRecord) {
		return unrecorded
	}
	asking, cancel := context.WithTimeout(ctx, maxTelling)
	defer cancel()
	untold := a.asFoldersAdmin(asking, s, dir, func(ctx context.Context, _ connection, cluster *operator.Operator) error {
		return cluster.Revoke(ctx, target)
	})
	switch unlisted := errors.Is(untold, operator.ErrNoHolder); {
	case untold == nil:
		_ = a.tell(ctx, s, dir) // the folder's next command takes over what this one does not
	case unrecorded == nil && unlisted:
		untold = a.tell(ctx, s, dir)
	case unrecorded == nil:
	case !delegated(s):
		return unrecorded
	case unlisted:
		return untold
	default:
		if err := s.RevokeUnlisted(target); err != nil {
			return err
		}
	}
	var unsecured error
	_ = a.asFoldersAdmin(ctx, s, dir, func(asking context.Context, c connection, cluster *operator.Operator) error {
		if untold != nil { // The voters that run bar the holder at once, and pass that on.
			file, _ := os.ReadFile(filepath.Join(dir, pki.CAFile)) // It has just been written.
			_, _ = c.Keeper.KeepUnlogged(file)                     // The folder has it, and the command fails anyway.
			c.Keeper.Remind(asking)
			return nil
		}
		if c.Credentials.Trust().Revoked.TimeOf(target) == before { // Settings outside the folder have not got its CA file.
			_ = c.Keeper.LearnRevocation(asking, target, before) // The folder holds it even if they cannot.
		}
		unsecured = secureRevocation(ctx, a.timeout, cluster)
		return nil
	})
	if unsecured != nil {
		return unsecured
	}
	return a.reportRevoked(ctx, dir, target, append([]pki.Issued{}, revoked...), untold)
}

// reportRevoked fails if the log should have taken the revocation and has not. Where there is no log to ask, the file is all there is.
func (a *app) reportRevoked(ctx context.Context, dir, target string, revoked []pki.Issued, untold error) error {
	text := fmt.Sprintf("Revoked %s. %s", plain(target), spreading(dir, nil))
	if untold == nil {
		wait.Sleep(ctx, settling)
	} else {
		text = fmt.Sprintf("The CA file revokes %s. %s", plain(target), spreading(dir, untold))
		if !errors.Is(untold, errNoAdmin) && !errors.Is(untold, operator.ErrCannotLog) {
			return withExit(exitUnavailable, errors.New(text))
		}
		if a.json {
			fmt.Fprintln(a.stderr, text)
		}
	}
	return a.print(revoked, func(w io.Writer) {
		if len(revoked) > 0 {
			printIssued(w, revoked)
		}
		fmt.Fprintln(w, text)
	})
}
