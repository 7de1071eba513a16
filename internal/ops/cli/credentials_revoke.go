package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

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
				return a.withSite(a.revokeInFolder)(command, args)
			}
			asAdmin := func(ctx context.Context, call site.AdminCall) error {
				return a.asAdmin(ctx, func(ctx context.Context, c connection, cluster *operator.Operator) error {
					return call(ctx, c.Party, cluster)
				})
			}
			if err := site.RevokeByLog(command.Context(), asAdmin, args[0], a.timeout); err != nil {
				return revocationExit(err)
			}
			return a.print(map[string]any{"revoked": args[0], "logged": true}, func(w io.Writer) {
				fmt.Fprintf(w, "Revoked %s. It reaches every node by itself. tally status names any that lacks it.\n", plain(args[0]))
			})
		},
	}
}

func revocationExit(err error) error {
	if errors.Is(err, site.ErrUnsecured) {
		return withExit(exitUnavailable, err)
	}
	return err
}

// revokeInFolder fails if the log should have taken the revocation and has not. Where there is no log to ask, the file is all there is.
func (a *app) revokeInFolder(ctx context.Context, s site.Session, dir string, args []string) error {
	target := args[0]
	r, err := s.RevokeAndLog(ctx, target, a.timeout)
	if err != nil {
		return revocationExit(err)
	}
	text := fmt.Sprintf("Revoked %s. %s", plain(target), spreading(dir, nil))
	if untold := r.Untold; untold != nil {
		text = fmt.Sprintf("The CA file revokes %s. %s", plain(target), spreading(dir, untold))
		if !errors.Is(untold, errNoAdmin) && !errors.Is(untold, operator.ErrCannotLog) {
			return withExit(exitUnavailable, errors.New(text))
		}
		if a.json {
			fmt.Fprintln(a.stderr, text)
		}
	}
	return a.print(r.Revoked, func(w io.Writer) {
		if len(r.Revoked) > 0 {
			printIssued(w, r.Revoked)
		}
		fmt.Fprintln(w, text)
	})
}
