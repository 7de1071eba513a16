package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"tally/internal/testing/lab/packet"
	"tally/internal/testing/lab/run"
	"tally/internal/testing/lab/scenario"
)

// withScenario is the body of a command whose argument is a scenario file.
func withScenario(body func(cmd *cobra.Command, sc *scenario.Scenario) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		sc, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		if err := overrideOf(cmd.Flags()).Apply(sc); err != nil {
			return fmt.Errorf("%s with these flags: %w", args[0], err)
		}
		return body(cmd, sc)
	}
}

func runCommand() *cobra.Command {
	var options run.Options
	var reportFile string
	cmd := &cobra.Command{
		Use:   "run SCENARIO.json",
		Short: "Run a scenario on this machine",
		Example: `  tally-lab run scenarios/steady.json --report report.json
  tally-lab run scenarios/failover.json --logs logs --profiles profiles`,
		Args: cobra.ExactArgs(1),
		RunE: withScenario(func(cmd *cobra.Command, sc *scenario.Scenario) error {
			if sc.NeedsPackets() && os.Geteuid() != 0 {
				return elevated(cmd.Context())
			}
			if err := makeWayFor(reportFile); err != nil {
				return err
			}
			options.Progress = cmd.ErrOrStderr()
			report, err := run.Run(cmd.Context(), sc, options)
			if err != nil {
				return err
			}
			return publish(cmd, report, reportFile)
		}),
	}
	reportFlag(cmd, &reportFile)
	optionFlags(cmd, &options)
	overrideFlags(cmd)
	cmd.Flags().IntVar(&options.VoterCores, "voter-cores", 0, "set this many processors apart for each voter, and others for the learners")
	return cmd
}

// elevated hands the run to a copy of this program that may make network namespaces.
func elevated(ctx context.Context) error {
	switch status, err := packet.Elevate(ctx); {
	case err != nil || status == 0:
		return err
	case status == 1:
		return errBroken
	default:
		return errors.New("the run could not be carried out")
	}
}

func checkCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "check SCENARIO.json...",
		Short:   "Check scenario files without running them",
		Example: "  tally-lab check scenarios/*.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) (problems error) {
			for _, path := range paths {
				sc, err := scenario.Load(path)
				problems = errors.Join(problems, err)
				if err == nil {
					fmt.Fprintf(cmd.OutOrStdout(), "%s: %s, %d learners, %d events\n", path, sc.Duration, sc.AllLearners(), len(sc.Timeline()))
				}
			}
			return problems
		},
	}
}

func reportFlag(cmd *cobra.Command, file *string) {
	cmd.Flags().StringVar(file, "report", "", "write the report to this `file`, as JSON")
}

func optionFlags(cmd *cobra.Command, o *run.Options) {
	flags := cmd.Flags()
	flags.StringVar(&o.Tally, "tally", "", "the tally `binary` (default: the one beside tally-lab, or else a fresh build)")
	flags.BoolVar(&o.Race, "race", false, "build tally with the race detector")
	flags.BoolVar(&o.NoFastPath, "no-fast-path", false, "have the voters decide by randomized rounds alone")
	flags.BoolVar(&o.TCPOnly, "tcp-only", false, "keep the links between voters to TCP")
	flags.StringVar(&o.Dir, "dir", "", "keep the nodes' data under this `folder` (default: the temporary folder)")
	flags.BoolVar(&o.Keep, "keep", false, "do not delete the nodes' data")
	flags.StringVar(&o.Logs, "logs", "", "write the nodes' logs to this `folder` (default: keep them only after a failure)")
	flags.StringVar(&o.Profiles, "profiles", "", "write CPU profiles of the voters, a learner and the lab to this `folder`")
	flags.StringVar(&o.Archive, "archive", "", "the archive of a scenario with retain: a `folder`, or s3://bucket/prefix")
}

// makeWayFor finds out now, and not after the run, whether a result can be written.
// It leaves no older result that could be taken for this run's.
func makeWayFor(path string) error {
	if info, err := os.Lstat(path); path == "" || err == nil && !info.Mode().IsRegular() && !info.IsDir() {
		return nil // such as /dev/stdout
	}
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(path, nil, 0o644); err != nil {
		return err
	}
	return os.Remove(path)
}

func publish(cmd *cobra.Command, report *run.Report, path string) error {
	_ = report.Print(cmd.OutOrStdout()) // the file and the exit status matter more
	if path != "" {
		text, err := json.MarshalIndent(report, "", "  ")
		if err != nil {
			return err
		}
		if err := os.WriteFile(path, append(text, '\n'), 0o644); err != nil {
			return err
		}
	}
	switch {
	case report.OK:
		return nil
	case len(report.Violations) == 0:
		return errUnjudged
	default:
		return errBroken
	}
}
