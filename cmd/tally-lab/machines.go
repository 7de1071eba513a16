package main

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"tally/internal/testing/lab/cluster"
	"tally/internal/testing/lab/run"
	"tally/internal/testing/lab/scenario"
)

func prepareCommand() *cobra.Command {
	var hostsFile, site string
	cmd := &cobra.Command{
		Use:   "prepare SCENARIO.json --hosts FILE --site FOLDER",
		Short: "Across machines, step 1: make the genesis and credentials, to be copied to every machine",
		Long: `Make the genesis and credentials of a run across machines. Copy the folder to every machine.

The hosts file has a line "HOST[:PORT] ROLE..." for each machine. The roles are voter, spare,
learner and clients. Nodes are dealt out in turn to the hosts that take their role.`,
		Example: "  tally-lab prepare scenarios/kestrel.json --hosts hosts.txt --site site",
		Args:    cobra.ExactArgs(1),
		RunE: withScenario(func(cmd *cobra.Command, sc *scenario.Scenario, _ []string) error {
			layout, err := readLayout(sc, hostsFile)
			if err != nil {
				return err
			}
			if err := cluster.Prepare(site, layout); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Prepared %s for %d nodes on %d machines.\n", site, len(layout.Members), layout.Machines)
			return nil
		}),
	}
	siteFlags(cmd, &hostsFile, &site)
	return cmd
}

func playCommand() *cobra.Command {
	var (
		options          run.Options
		part             run.Part
		hostsFile, start string
	)
	cmd := &cobra.Command{
		Use:   "play SCENARIO.json --hosts FILE --site FOLDER --place N --start TIME --record FILE",
		Short: "Across machines, step 2: play this machine's part, faults included",
		Example: `  tally-lab play scenarios/kestrel.json --hosts hosts.txt --site site \
    --place 7 --start 2027-01-04T12:00:00Z --record 7.record`,
		Args: cobra.ExactArgs(1),
		RunE: withScenario(func(cmd *cobra.Command, sc *scenario.Scenario, _ []string) (err error) {
			if part.Layout, err = readLayout(sc, hostsFile); err != nil {
				return err
			}
			if part.Machine < 0 || part.Machine >= part.Layout.Machines {
				return fmt.Errorf("--place must be from 0 to %d, a host's place in %s", part.Layout.Machines-1, hostsFile)
			}
			if part.Start, err = parseStart(start); err != nil {
				return err
			}
			if err := makeWayFor(part.RecordFile); err != nil {
				return err
			}
			options.Progress = cmd.ErrOrStderr()
			return run.Play(cmd.Context(), sc, part, options)
		}),
	}
	siteFlags(cmd, &hostsFile, &part.Site)
	flags := cmd.Flags()
	flags.IntVar(&part.Machine, "place", 0, "this machine's place among the hosts, from 0")
	flags.StringVar(&start, "start", "", "when the load begins, in RFC 3339 or Unix seconds; allow for start-up and funding")
	flags.StringVar(&part.RecordFile, "record", "", "write this machine's record to this `file`")
	flags.DurationVar(&part.Linger, "linger", 90*time.Second, "how long after the load the nodes stay up for other machines' checks")
	flags.BoolVar(&options.Direct, "direct", false, "use the real links with no proxy; it needs root, nft and a machine for each node")
	require(cmd, "place", "start", "record")
	optionFlags(cmd, &options)
	return cmd
}

func judgeCommand() *cobra.Command {
	var reportFile string
	cmd := &cobra.Command{
		Use:     "judge SCENARIO.json RECORD...",
		Short:   "Across machines, step 3: judge the records of all machines, and write the report",
		Example: "  tally-lab judge scenarios/kestrel.json *.record --report report.json",
		Args:    cobra.MinimumNArgs(2),
		RunE: withScenario(func(cmd *cobra.Command, sc *scenario.Scenario, paths []string) error {
			var records []*run.Record
			for _, path := range paths {
				record, err := run.LoadRecord(path)
				if err != nil {
					return err
				}
				records = append(records, record)
			}
			report, err := run.Judge(sc, records)
			if err != nil {
				return err
			}
			return publish(cmd, report, reportFile)
		}),
	}
	reportFlag(cmd, &reportFile)
	return cmd
}

func siteFlags(cmd *cobra.Command, hostsFile, site *string) {
	cmd.Flags().StringVar(hostsFile, "hosts", "", "the `file` that lists the machines and their roles")
	cmd.Flags().StringVar(site, "site", "", "the `folder` of the genesis and credentials")
	require(cmd, "hosts", "site")
}

func require(cmd *cobra.Command, flags ...string) {
	for _, flag := range flags {
		cobra.CheckErr(cmd.MarkFlagRequired(flag))
	}
}

func readLayout(sc *scenario.Scenario, hostsFile string) (cluster.Layout, error) {
	var layout cluster.Layout
	file, err := os.Open(hostsFile)
	if err != nil {
		return layout, err
	}
	defer file.Close()
	hosts, err := cluster.ParseHosts(file)
	if err == nil {
		layout, err = cluster.OnHosts(sc, hosts)
	}
	if err != nil {
		return layout, fmt.Errorf("%s: %w", hostsFile, err)
	}
	return layout, nil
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
