package cli

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
)

func (a *app) moveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "move SEAT=HOST:PORT...",
		Short: "List the new address of a voter that has moved",
		Long: `Put a voter's new address in the membership, where clients and learners find it. First set "address" in its
node.json and restart it. The other voters follow it by themselves. If all three have moved at once, add the
new addresses to "peers" in each node.json too, and name all three here.

All three voters must be voting. If this command is interrupted, run it again.`,
		Example: `  tally move b=lyon.example:7400
  tally move a=10.1.0.1:7400 b=10.1.0.2:7400 c=10.1.0.3:7400`,
		Args: cobra.RangeArgs(1, 3),
		RunE: func(command *cobra.Command, args []string) error {
			var seats, addresses []string
			for _, arg := range args {
				seat, address, ok := strings.Cut(arg, "=")
				if !ok {
					return usageError("%q: write SEAT=HOST:PORT", arg)
				}
				if err := config.CheckAddress(address); err != nil {
					return withExit(exitUsage, err)
				}
				seats, addresses = append(seats, seat), append(addresses, address)
			}
			return a.move(command.Context(), seats, addresses)
		},
	}
}

func (a *app) move(ctx context.Context, seats, addresses []string) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	done := make([]operator.Moved, len(seats))
	for i, seat := range seats {
		if done[i], err = o.Move(ctx, seat, addresses[i], addresses); err != nil {
			return orUnavailable(err, exitFailed)
		}
		if folder, err := a.folder(); err == nil {
			_ = o.SightAt(ctx, addresses[i], folder) // as for sight
		}
	}
	if path, err := a.findConnection(); err == nil {
		if err := site.AddVoters(path, addresses); err != nil {
			fmt.Fprintln(a.stderr, "Add the new address to the connection settings yourself:", plainLines(err.Error()))
		}
	}
	return a.print(done, func(w io.Writer) {
		for _, m := range done {
			fmt.Fprintf(w, "Seat %s is listed at %s in epoch %d, and is voting.\n", plain(m.Seat), plain(m.Address), m.Epoch)
		}
		fmt.Fprintln(w, "Give users the new address for their connection.json. On another host, a voter that has not enrolled also needs: tally credentials renew NAME")
	})
}
