package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/ops/operator"
	"tally/internal/ops/statuspage"
)

// operator returns the calling side of the admin service, under the settings in force.
func (a *app) operator() (*operator.Operator, error) {
	c, err := a.connection()
	if err != nil {
		return nil, err
	}
	return c.operator(), nil
}

func (c connection) operator() *operator.Operator {
	return operator.New(c.Transport(nil), c.Genesis, c.Settings.Voters, c.Settings.Learners)
}

// orUnavailable gives an operator's error its exit code.
func orUnavailable(err error, otherwise int) error {
	if errors.Is(err, operator.ErrUnreachable) {
		return withExit(exitUnavailable, err)
	}
	return withExit(otherwise, err)
}

func (a *app) statusCommand() *cobra.Command {
	var all, wait, web, targets bool
	var port uint16
	var only []string
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the voters, notaries and learners, and every alarm",
		Long:  "Show the whole cluster. The exit code is 0 with no alarm, 6 with any, and 3 if no node answers.",
		Example: `  tally status
  tally status --wait --timeout 2m
  tally status --web
  tally status --json
  tally status --targets >targets.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if web {
				return a.statusPage(command.Context(), port)
			}
			if targets {
				return a.withOperator(command.Context(), a.printTargets)
			}
			return a.status(command.Context(), all, wait || len(only) > 0, only)
		},
	}
	command.Flags().BoolVar(&all, "all", false, "list every learner, not only those furthest behind")
	command.Flags().BoolVar(&wait, "wait", false, "wait, up to --timeout, until any two voters could carry the log, every learner serves and all have the newest revocations; other alarms then leave the exit code 0")
	command.Flags().StringSliceVar(&only, "wait-for", nil, "like --wait, but only for the voters, their notaries and the node of this `name`")
	command.Flags().BoolVar(&web, "web", false, "serve a live page to a browser on this machine, until Ctrl-C")
	command.Flags().Uint16Var(&port, "port", 0, "the page's port on 127.0.0.1 (default any free one)")
	command.Flags().BoolVar(&targets, "targets", false, "only list every node's address, as a file of targets for Prometheus")
	command.MarkFlagsMutuallyExclusive("web", "targets", "wait")
	command.MarkFlagsMutuallyExclusive("web", "targets", "wait-for")
	return command
}

func (a *app) status(ctx context.Context, all, wait bool, only []string) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	var unsettled error
	if wait {
		waiting, cancel := a.deadline(ctx)
		defer cancel()
		unsettled = o.AwaitSettled(waiting, only...)
	}
	ctx, cancel := a.deadline(ctx)
	defer cancel()
	cluster, err := o.Survey(ctx)
	if err != nil {
		return orUnavailable(err, exitFailed)
	}
	a.sight(ctx, o, cluster)
	if err := a.print(cluster, func(w io.Writer) { printCluster(w, cluster, all) }); err != nil {
		return err
	}
	if !wait && len(cluster.Alarms) > 0 {
		return withExit(exitUnhealthy, fmt.Errorf("alarms raised: %d", len(cluster.Alarms)))
	}
	return withExit(exitUnhealthy, unsettled)
}

// printTargets lists nodes that are down too, so that Prometheus raises their alerts.
func (a *app) printTargets(ctx context.Context, o *operator.Operator) error {
	cluster, err := o.Survey(ctx)
	if err != nil {
		return err
	}
	var addresses []string
	for _, node := range slices.Concat(cluster.Voters, cluster.Notaries, cluster.Learners) {
		if node.Address != "" {
			addresses = append(addresses, node.Address)
		}
	}
	return jsonEncoder(a.stdout).Encode([]map[string]any{{"targets": addresses}})
}

func (a *app) statusPage(ctx context.Context, port uint16) error {
	o, err := a.operator()
	if err != nil {
		return err
	}
	defer o.Close()
	link, err := statuspage.Serve(ctx, port, o.Survey)
	if err != nil {
		return err
	}
	if err := a.print(map[string]string{"page": link}, func(w io.Writer) {
		fmt.Fprintf(w, "Status page: %s\nThe link is the page's password, and works until Ctrl-C.\n", link)
	}); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func printCluster(w io.Writer, c operator.Cluster, all bool) {
	fmt.Fprintf(w, "Cluster %.12s  epoch %d  leader %s  verified index %s\n\n", c.ID.String(), c.Epoch, plain(cmp.Or(c.Leader, "none")), count(c.VerifiedIndex))
	learners := slices.Clone(c.Learners)
	const most = 20
	if !all && len(learners) > most {
		slices.SortStableFunc(learners, func(a, b operator.Node) int { return cmp.Compare(trouble(b), trouble(a)) })
		learners = learners[:most]
	}
	t := newTable(w, "NODE", "ROLE", "ADDRESS", "STATE", "GENERATION", "VERIFIED", "LAG", "LINKS")
	for _, node := range slices.Concat(c.Voters, c.Unseated, c.Notaries, learners) {
		generation, verified := "-", "-"
		if node.Generation != nil {
			generation = fmt.Sprint(*node.Generation)
		}
		if node.State != operator.Unreachable && node.NotaryOf == "" {
			verified = count(node.VerifiedIndex)
		}
		t.row(node.Name, roleOf(node, c.Leader), node.Address, node.State, generation, verified, lagOf(node), linksOf(node))
	}
	t.flush()
	if len(learners) < len(c.Learners) {
		fmt.Fprintf(w, "These are the %d of %d learners that are furthest behind; --all lists every one.\n", len(learners), len(c.Learners))
	}
	printSlow(w, c.Voters)
	if lacking := c.LackTrust; len(lacking) > 0 {
		rest := ""
		if !all && len(lacking) > most {
			lacking, rest = lacking[:most], fmt.Sprintf(" and %d more; --all lists every one", len(lacking)-most)
		}
		fmt.Fprintf(w, "\nNot known to have the newest revocations and CAs: %s%s.\n", plain(strings.Join(lacking, ", ")), rest)
	}
	if c.UpgradeUnfinished() {
		fmt.Fprintln(w, "\nAn upgrade is not finished: a voter's build has newer rules than those in force. Once every node runs it: tally upgrade finish")
	}
	if len(c.Alarms) == 0 {
		fmt.Fprintln(w, "\nNo alarms.")
	}
	for _, alarm := range c.Alarms {
		fmt.Fprintf(w, "\nALARM %s (%s): %s\n  What to do: %s\n", plain(alarm.Code), plain(cmp.Or(alarm.Node, "cluster")), plain(alarm.Detail), plain(alarm.Action))
	}
}

func printSlow(w io.Writer, voters []operator.Node) {
	heading := "\nSlow commands in the last ten seconds, at p99:\n"
	for _, voter := range voters {
		if s := voter.Slow; s != nil {
			fmt.Fprintf(w, "%s  %s takes %.0f ms. Its largest stage is %s, with %.0f ms, and a wait for a processor takes %.0f ms.\n",
				heading, plain(voter.Name), s.P99MS, plain(s.Stage), s.StageP99MS, s.ProcessorP99MS)
			heading = ""
		}
	}
}

// trouble orders learners: the dead first, and then by how far they are behind.
func trouble(node operator.Node) uint64 {
	if node.State == operator.Unreachable {
		return math.MaxUint64
	}
	return node.Behind
}

func count(n uint64) string { return humanize.Comma(int64(n)) }

func roleOf(node operator.Node, leader string) string {
	switch {
	case node.NotaryOf != "":
		return "notary of " + node.NotaryOf
	case node.Seat != "" && node.Seat == leader:
		return "seat " + node.Seat + ", leader"
	case node.Seat != "":
		return "seat " + node.Seat
	case node.Status.GetVoter() != nil:
		return "no seat"
	case node.Thin:
		return "thin learner"
	}
	return "learner"
}

func lagOf(node operator.Node) string {
	staleness := time.Duration(node.StalenessMS) * time.Millisecond
	switch {
	case node.State == operator.Unreachable || node.NotaryOf != "":
		return "-"
	case node.Status != nil && node.Status.GetLogTimeMs() == 0:
		return "nothing yet"
	case node.Behind > 0 || staleness >= time.Second:
		return fmt.Sprintf("%s, %s entries", staleness, count(node.Behind))
	}
	return "current"
}

// standings says why a learner feeds nobody.
var standings = map[string]string{"unreachable": "dials out only", "slow": "slow", "liar": "lied", "away": "away", "unlisted": "not listed yet"}

func linksOf(node operator.Node) string {
	var parts []string
	for _, seat := range slices.Sorted(maps.Keys(node.RoundTripsMS)) {
		part := fmt.Sprintf("%s %.1f ms", seat, node.RoundTripsMS[seat])
		if slices.ContainsFunc(node.Status.GetVoter().GetLinks(), func(l *tallyv1.Link) bool { return l.GetSeat() == seat && l.GetTransport() != "udp" }) {
			part += " on TCP"
		}
		parts = append(parts, part)
	}
	switch {
	case node.Sealing && node.Children > 0:
		parts = append(parts, "seals")
	case node.Stripe > 0:
		parts = append(parts, fmt.Sprintf("stripe %d", node.Stripe))
	case node.Standing != "":
		parts = append(parts, "no relay: "+standings[node.Standing])
	}
	if node.Children > 0 {
		parts = append(parts, fmt.Sprintf("feeds %d", node.Children))
	}
	if node.LateStripes > 0 {
		parts = append(parts, fmt.Sprintf("%d late", node.LateStripes))
	}
	return cmp.Or(strings.Join(parts, ", "), "-")
}
