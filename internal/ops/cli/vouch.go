package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"tally/internal/node/config"
)

func (a *app) vouchCommand() *cobra.Command {
	var certain bool
	command := &cobra.Command{
		Use:   "vouch ADDRESS --never-restored",
		Short: "State that a rebooted voter's disk is current, so that it resumes with one peer",
		Long: `A voter that was rebooted needs both other voters, since it cannot tell a reboot from a rolled-back disk.
If one of them cannot come back, this command lets it resume on your word.

If its disk was in fact restored, copied or rolled back, the log can fork and saved commands can be lost.`,
		Example: "  tally vouch par.example:7400 --never-restored",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			if err := config.CheckAddress(args[0]); err != nil {
				return withExit(exitUsage, err)
			}
			if !certain {
				return usageError("add --never-restored, if you are certain that this voter's disk was never restored, copied or rolled back")
			}
			o, err := a.operator()
			if err != nil {
				return err
			}
			defer o.Close()
			ctx, cancel := a.deadline(command.Context())
			defer cancel()
			if err := o.Vouch(ctx, args[0]); err != nil {
				return orUnavailable(err, exitFailed)
			}
			return a.print(map[string]any{"address": args[0], "vouched": true}, func(w io.Writer) {
				fmt.Fprintf(w, "The voter at %s now counts its disk as current.\n", args[0])
			})
		},
	}
	command.Flags().BoolVar(&certain, "never-restored", false, "your word that the disk is the one that the voter last wrote")
	return command
}
