package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/internal/ops/operator"
)

func (a *app) forgetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "forget LEARNER",
		Short: "Take a learner that is gone for good out of the roster",
		Long: `A learner that has stopped stays in tally status, as unreachable, for a week. This ends that at once.
One that still runs, or starts again, joins again by itself. To keep it out, revoke its credential.`,
		Example: `  tally forget branch-17`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			return a.withOperator(command.Context(), func(ctx context.Context, o *operator.Operator) error {
				if folder, err := a.folder(); err == nil {
					_ = folder.Forget(o.ClusterID(), args[0]) // as for sight
				}
				index, err := o.ForgetLearner(ctx, args[0])
				if err != nil {
					return err
				}
				return a.print(map[string]any{"learner": args[0], "index": index}, func(w io.Writer) {
					fmt.Fprintf(w, "%s is out of the roster, from index %s.\n", plain(args[0]), count(index))
				})
			})
		},
	}
}
