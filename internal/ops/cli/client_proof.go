package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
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
				fmt.Fprintf(w, "Verified: entry %d of %d has leaf hash %v\n", index, p.Verified.Index, p.Leaf)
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
				fmt.Fprintf(w, "Verified: the first %d of %d entries have root %v\n", size, p.Verified.Index, p.OldRoot)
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
					_, err = a.showRecord(r.Trust(), found.Record, &found.Verified, receipt)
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
	for start := time.Now(); ; {
		attempt, cancel := a.deadline(ctx)
		found, err := r.ProveResult(attempt, index)
		cancel()
		if !errors.Is(err, client.ErrUnproved) || time.Since(start) >= wait {
			return found, err
		}
		_ = bar.Add(1)
		select {
		case <-ctx.Done():
			return found, err
		case <-time.After(250 * time.Millisecond):
		}
	}
}

// maxEvidence is above the size of the longest statement of commands with memos of about 1 KB.
const maxEvidence = 2 << 30

func readEvidence(path string) (evidence client.Evidence, err error) {
	file, err := os.Open(path)
	if err != nil {
		return evidence, err
	}
	defer func() { _ = file.Close() }()
	if info, err := file.Stat(); err == nil && info.Size() > maxEvidence {
		return evidence, fmt.Errorf("%s is over the limit of %d bytes; export the statement in parts, with --since", path, int64(maxEvidence))
	}
	data, err := io.ReadAll(io.LimitReader(jsonfile.Text(file), maxEvidence))
	if err == nil {
		err = jsonfile.Decode(data, &evidence)
	}
	if err != nil {
		return evidence, fmt.Errorf("%s is not a receipt or a JSON statement: %w", path, err)
	}
	return evidence, nil
}

func (a *app) verifyCommand() *cobra.Command {
	var genesisPath string
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a saved receipt or JSON statement, offline",
		Long:  "Check a receipt or a statement against the genesis file alone. The file carries the membership changes that it needs.",
		Example: `  tally verify invoice-17.json
  tally verify statement.json --genesis genesis.json`,
		Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			genesis, err := a.genesisFrom(genesisPath)
			if err != nil {
				return err
			}
			evidence, err := readEvidence(args[0])
			if err != nil {
				return err
			}
			records, err := evidence.Check(genesis)
			if err != nil {
				return withExit(exitUnhealthy, fmt.Errorf("%s does not verify: %w", args[0], err))
			}
			return a.printEvidence(genesis, evidence.Statement, records)
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "", "the genesis `file` (default that of the connection settings)")
	return command
}

// genesisFrom needs no credential, which may have expired years ago.
func (a *app) genesisFrom(path string) (verify.Genesis, error) {
	if path == "" {
		settingsPath, err := a.findConnection()
		if err != nil {
			return verify.Genesis{}, usageError("give the cluster's genesis file with --genesis")
		}
		settings, err := config.ReadConnection(settingsPath)
		if err != nil {
			return verify.Genesis{}, err
		}
		path = settings.Genesis
	}
	return config.ReadGenesis(path)
}

func (a *app) printEvidence(genesis verify.Genesis, statement *client.Statement, records []client.Record) error {
	views, proved := make([]entryView, len(records)), 0
	for i, r := range records {
		if views[i] = viewRecord(genesis, r); r.State != nil {
			proved++
		}
	}
	summary := map[string]any{"cluster": genesis.ID(), "statement": statement, "entries": views}
	openingProved := false
	if statement != nil {
		lines, err := statement.Lines(records)
		if err != nil {
			return err
		}
		openingProved = lines[0].Step.Opened
		summary["opening_proved"] = openingProved
	}
	return a.print(summary, func(w io.Writer) {
		if statement == nil {
			for i, v := range views {
				v.write(w, records[i].Certificate)
			}
			return
		}
		fmt.Fprintf(w, "Verified: entries %d to %d change account %d by %+d in %d steps, and each links to the one before.\n",
			records[0].Index, records[len(records)-1].Index, statement.Account, statement.Closing-statement.Opening, len(records))
		fmt.Fprintf(w, "From an opening balance of %d, that leaves %d.\n", statement.Opening, statement.Closing)
		if !openingProved {
			fmt.Fprintln(w, "Nothing proves those two balances, since the statement starts after the account was opened.")
		}
		fmt.Fprintf(w, "A state hash proves %d of the %d results and links. Any others are one node's word.\n", proved, len(records))
	})
}
