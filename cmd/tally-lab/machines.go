package main

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/run"
	"tally/internal/testing/lab/scenario"
)

func prepareCommand() *cobra.Command {
	var (
		plan            run.Plan
		hostsFile, site string
		hosts           []string
	)
	cmd := &cobra.Command{
		Use:   "prepare SCENARIO.json --site FOLDER (--hosts FILE | --host LINE...)",
		Short: "Across machines, step 1: make the site, a folder to be copied to every machine",
		Long: `Make the genesis, credentials and plan of one run across machines. Copy the folder to every machine.

The hosts are lines "HOST[:PORT] ROLE...", where h{0..2} stands for h0, h1 and h2. The roles are voter,
spare, notary, learner and clients. Nodes are dealt out in turn to the hosts that take their role.`,
		Example: `  tally-lab prepare scenarios/kestrel.json --site site --direct --learners 40 --host 'h{0..2} voter' \
    --host 'h3 spare' --host 'h{4..6} notary' --host 'h{7..9} clients' --host 'h{10..49} learner'`,
		Args: cobra.ExactArgs(1),
		RunE: withScenario(func(cmd *cobra.Command, sc *scenario.Scenario) (err error) {
			if plan.Scenario = sc; plan.Direct {
				sc.Network = scenario.Network{}
			}
			if plan.Layout, err = readLayout(sc, hostsFile, hosts); err != nil {
				return fmt.Errorf("%s: %w", cmp.Or(hostsFile, "--host"), err)
			}
			if err := plan.Prepare(site); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Prepared %s for %d nodes on %d machines.\n", site, len(plan.Layout.Members), plan.Layout.Machines)
			return nil
		}),
	}
	flags := cmd.Flags()
	flags.StringVar(&hostsFile, "hosts", "", "the `file` that lists the machines and their roles")
	flags.StringArrayVar(&hosts, "host", nil, "one `line` of that list, in place of the file")
	flags.BoolVar(&plan.Direct, "direct", false, "use the real links, with no proxy and without the scenario's network; each node needs a machine")
	cmd.MarkFlagsOneRequired("hosts", "host")
	cmd.MarkFlagsMutuallyExclusive("hosts", "host")
	siteFlag(cmd, &site)
	overrideFlags(cmd)
	return cmd
}

func playCommand() *cobra.Command {
	var (
		options run.Options
		part    run.Part
		start   string
	)
	cmd := &cobra.Command{
		Use:     "play --site FOLDER --place N --start TIME --record FILE",
		Short:   "Across machines, step 2: play this machine's part, faults included",
		Example: "  tally-lab play --site site --place 7 --start 2027-01-04T12:00:00Z --record 7.record",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if part.Start, err = parseStart(start); err != nil {
				return err
			}
			if err := makeWayFor(part.RecordFile); err != nil {
				return err
			}
			options.Progress = cmd.ErrOrStderr()
			return run.Play(cmd.Context(), part, options)
		},
	}
	siteFlag(cmd, &part.Site)
	flags := cmd.Flags()
	flags.IntVar(&part.Machine, "place", 0, "this machine's place among the hosts, from 0")
	flags.StringVar(&start, "start", "", "when the load begins, in RFC 3339 or Unix seconds; allow for start-up and funding")
	flags.StringVar(&part.RecordFile, "record", "", "write this machine's record to this `file`")
	flags.DurationVar(&part.Linger, "linger", 2*time.Minute, "how long after the load the nodes stay up: half for catching up, and half for the checks")
	require(cmd, "place", "start", "record")
	optionFlags(cmd, &options)
	return cmd
}

func judgeCommand() *cobra.Command {
	var site, reportFile string
	cmd := &cobra.Command{
		Use:     "judge --site FOLDER RECORDS...",
		Short:   "Across machines, step 3: judge the records, given as files or as folders with *.record under them",
		Example: "  tally-lab judge --site site records --report report.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			records, err := run.FindRecords(paths, func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), "tally-lab:", err) })
			if err != nil {
				return err
			}
			plan, err := run.LoadPlan(site)
			if err != nil {
				return err
			}
			report, err := run.Judge(plan.Scenario, plan.Layout, records)
			if err != nil {
				return err
			}
			return publish(cmd, report, reportFile)
		},
	}
	siteFlag(cmd, &site)
	reportFlag(cmd, &reportFile)
	return cmd
}

func siteFlag(cmd *cobra.Command, site *string) {
	cmd.Flags().StringVar(site, "site", "", "the `folder` of the run's genesis, credentials and plan")
	require(cmd, "site")
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func readLayout(sc *scenario.Scenario, hostsFile string, lines []string) (layout cluster.Layout, err error) {
	text := []byte(strings.Join(lines, "\n"))
	if hostsFile != "" {
		if text, err = os.ReadFile(hostsFile); err != nil {
			return layout, err
		}
	}
	hosts, err := cluster.ParseHosts(bytes.NewReader(text))
	if err != nil {
		return layout, err
	}
	return cluster.OnHosts(sc, hosts)
}

func parseStart(text string) (time.Time, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return time.Unix(seconds, 0), nil
	}
	start, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return start, fmt.Errorf("--start %q is neither Unix seconds nor a time such as 2027-01-04T12:00:00Z", text)
	}
	return start, nil
}
