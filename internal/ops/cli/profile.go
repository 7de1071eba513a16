package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/api/admin"
	"tally/internal/node/config"
)

type profileRequest struct {
	address, kind, out string
	length             time.Duration
}

func (a *app) profileCommand() *cobra.Command {
	var request profileRequest
	command := &cobra.Command{
		Use:   "profile ADDRESS FILE",
		Short: "Save a profile of a running node, for go tool pprof",
		Long:  "Save a profile of a running node in a new file. It takes the role admin. A node takes one profile at a time.",
		Example: `  tally profile fra.example:7400 cpu.pprof
  tally profile fra.example:7400 fra.trace --kind trace --for 2s`,
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			request.address, request.out = args[0], args[1]
			return a.profile(command.Context(), request)
		},
	}
	command.Flags().StringVar(&request.kind, "kind", "cpu", "cpu, heap, goroutine, mutex, or trace for go tool trace")
	command.Flags().DurationVar(&request.length, "for", 10*time.Second, "how long cpu, mutex and trace watch the node")
	return command
}

func (a *app) profile(ctx context.Context, r profileRequest) error {
	if err := errors.Join(config.CheckAddress(r.address), admin.CheckProfile(r.kind, r.length)); err != nil {
		return withExit(exitUsage, err)
	}
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	file, err := os.OpenFile(r.out, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600) // first, so that a bad path costs no wait
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.length+a.timeout)
	defer cancel()
	profile, err := o.Profile(ctx, r.address, r.kind, r.length)
	if err == nil {
		_, err = file.Write(profile)
	}
	if err = errors.Join(err, file.Close()); err != nil {
		return orUnavailable(errors.Join(err, os.Remove(r.out)), exitFailed)
	}
	return a.print(map[string]any{"file": r.out, "bytes": len(profile)}, func(w io.Writer) { fmt.Fprintln(w, "Wrote", r.out) })
}
