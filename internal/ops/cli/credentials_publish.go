package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

func (a *app) publishCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "publish",
		Short: "Log the changes that were made in the operator's folder while the cluster could not be reached",
		Long: `Log the CAs, keys and revocations of the operator's folder. Without that folder, log the revocations that
your own settings know of. A successor cluster may have lost the entries that held them.`,
		Example: `  tally credentials publish --dir bank
  tally credentials publish`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, args []string) error {
			if hasSite(command) {
				return a.withSite(a.publishFolder)(command, args)
			}
			return a.asAdmin(command.Context(), a.publishSettings)
		},
	}
}

func (a *app) publishFolder(ctx context.Context, s site.Session, dir string, _ []string) error {
	if err := s.Online(ctx, s.Publish); err != nil {
		return err
	}
	if refused := s.Refused(); len(refused) > 0 {
		return fmt.Errorf("the folder is published without its keys of %s; issue other names", strings.Join(refused, ", "))
	}
	return a.printPublished("The log holds the folder's CAs, keys and revocations.")
}

func (a *app) publishSettings(ctx context.Context, c connection, cluster *operator.Operator) error {
	if err := cluster.PublishRevocations(ctx, c.Credentials.Trust().Revoked); err != nil {
		return err
	}
	return a.printPublished("The log holds the revocations that your settings know of. For those of the operator's folder, give --dir.")
}

func (a *app) printPublished(text string) error {
	return a.print(map[string]any{"logged": true}, func(w io.Writer) { fmt.Fprintln(w, text) })
}
