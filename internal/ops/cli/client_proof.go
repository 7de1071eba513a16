package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/verify"
)

func (a *app) proveCommand() *cobra.Command {
	return parent("prove", "Fetch and check a proof", a.proveInclusionCommand(), a.proveConsistencyCommand(), a.proveResultCommand())
}

func writeProof(w io.Writer, proof []verify.Hash, c *verify.Certificate) {
	fmt.Fprintln(w, "\nProof:")
	for _, hash := range proof {
		fmt.Fprintln(w, hash)
	}
	fmt.Fprintf(w, "\nCertificate:\n%s", c.Note())
}

func (a *app) proveInclusionCommand() *cobra.Command {
	return a.readByNumber(&cobra.Command{
		Use:     "inclusion INDEX",
		Short:   "Prove which leaf hash the log has at an index",
		Example: "  tally prove inclusion 7",
	}, "INDEX", func(index uint64) readFunc {
		return func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			p, err := r.ProveInclusion(ctx, index, fresh)
			if err != nil {
				return err
			}
			return a.print(p, func(w io.Writer) {
				fmt.Fprintf(w, "Verified: entry %d of %d has leaf hash %v\n", index, p.Certificate.Size, p.Leaf)
				writeProof(w, p.Proof, p.Certificate)
			})
		}
	})
}

func (a *app) proveConsistencyCommand() *cobra.Command {
	var root string
	command := a.readByNumber(&cobra.Command{
		Use:   "consistency SIZE",
		Short: "Prove that the log still starts with an earlier log of SIZE entries",
		Example: `  tally prove consistency 5
  tally prove consistency 5 --root 47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=`,
	}, "SIZE", func(size uint64) readFunc {
		return func(ctx context.Context, r *client.Reader, fresh client.Freshness) error {
			var held verify.Hash
			if err := held.UnmarshalText([]byte(root)); root != "" && err != nil {
				return usageError("--root: %v", err)
			}
			p, err := r.ProveConsistency(ctx, size, fresh)
			if err != nil {
				return err
			}
			if root != "" && held != p.OldRoot {
				return withExit(exitUnhealthy, fmt.Errorf("the log's first %d entries have root %v, not %v", size, p.OldRoot, held))
			}
			return a.print(p, func(w io.Writer) {
				fmt.Fprintf(w, "Verified: the first %d of %d entries have root %v\n", size, p.Certificate.Size, p.OldRoot)
				writeProof(w, p.Proof, p.Certificate)
			})
		}
	})
	command.Flags().StringVar(&root, "root", "", "fail unless the earlier log had this root `hash`")
	return command
}

func (a *app) proveResultCommand() *cobra.Command {
	var f readFlags
	var receipt string
	var wait time.Duration
	command := &cobra.Command{
		Use:     "result INDEX",
		Short:   "Prove an entry's result by a state hash that two voters logged",
		Example: "  tally prove result 7 --receipt entry-7.json",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			index, err := parseNumber("INDEX", args[0])
			if err != nil {
				return err
			}
			return a.withReader(f.node, func(r *client.Reader) error {
				found, err := a.awaitResult(command.Context(), r, index, wait)
				if err == nil {
					_, err = a.showRecord(command.Context(), r, found.Record, &found.Verified, receipt)
				}
				return err
			})
		},
	}
	f.addNode(command)
	addReceiptFlag(command, &receipt)
	command.Flags().DurationVar(&wait, "wait", 2*time.Minute, "how long to wait for the next state hash")
	return command
}

func (a *app) awaitResult(ctx context.Context, r *client.Reader, index uint64, wait time.Duration) (client.Found, error) {
	bar := a.progress("waiting for a state hash", -1, false)
	defer func() { _ = bar.Finish() }()
	ctx, cancel := context.WithTimeout(ctx, max(wait, a.timeout))
	defer cancel()
	if wait == 0 {
		return r.ProveResult(ctx, index)
	}
	return r.AwaitResult(ctx, index)
}
