package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/internal/node/config"
	"tally/internal/node/datafolder"
	"tally/internal/ops/audit"
	"tally/verify"
)

type auditFlags struct {
	genesis, node, runs string
	against             []string
	thin, rehearse      bool
}

func (a *app) auditCommand() *cobra.Command {
	return a.replayCommand(auditFlags{}, &cobra.Command{
		Use:   "audit {FOLDER | s3://BUCKET/PREFIX | --node HOST:PORT}",
		Short: "Check a data folder, backup, archive or running node against the genesis file",
		Long: `Check every entry of a copy of the log against the genesis file, replay the state machine, and name the
first bad index. Nothing is changed, so a node may be running in the folder.

A copy that was cut short is still a true log, so "sound" takes an end from outside the copy. With connection settings,
the cluster gives one: a barrier, or how far it has archived. For a backup, a stopped node, or with no cluster in
reach, give --against a receipt or certificate that the copy should reach.

The exit code is 0 if the copy is sound, 6 if it is not, 7 if too little could be checked, and 1 or 3 if it could not be read.`,
		Example: `  tally audit --genesis genesis.json /backups/monday --against monday-receipt.json
  tally audit 's3://bank-log/tally?region=eu-central-1'
  tally audit --node learner-1.example:7400`,
	})
}

// replayCommand completes a command that replays a copy of the log.
func (a *app) replayCommand(flags auditFlags, command *cobra.Command) *cobra.Command {
	command.Args = cobra.MaximumNArgs(1)
	command.RunE = func(command *cobra.Command, args []string) error {
		if (len(args) == 1) == (flags.node != "") {
			return usageError("name one thing to audit: a folder, an S3 location, or --node")
		}
		if flags.thin && flags.node == "" {
			return usageError("--thin goes with --node; a folder or an archive is checked with all that it holds")
		}
		return a.audit(command.Context(), strings.Join(args, ""), flags)
	}
	command.Flags().StringArrayVar(&flags.against, "against", nil, "a receipt or certificate `file` that the copy must reach and match; give it as often as you like")
	command.Flags().StringVar(&flags.genesis, "genesis", "", "your own copy of the genesis file (default: that of the connection settings)")
	command.Flags().StringVar(&flags.node, "node", "", "audit what the node at this address serves; it takes the reader role")
	command.Flags().StringVar(&flags.runs, "runs", "", "make the runs of old references in this `folder`, and keep them (default: a temporary one)")
	command.Flags().BoolVar(&flags.thin, "thin", false, "with --node, check attachments by their hashes only, as a thin learner holds them")
	return command
}

func (a *app) audit(ctx context.Context, location string, flags auditFlags) error {
	// Never the genesis inside what is being audited: a forger would have replaced that too.
	genesis, err := a.genesisFrom(flags.genesis)
	if err != nil {
		return err
	}
	bar, started := a.progress("auditing", -1, true), time.Now()
	options := audit.Options{Genesis: genesis, Rehearse: flags.rehearse, Runs: flags.runs, Progress: func(n int64) { _ = bar.Add64(n) }}
	if genesis.Machine == a.program.MachineName {
		options.Machine = a.program.Machine
	}
	for _, path := range flags.against {
		held, err := readCertificates(path, genesis)
		if err != nil {
			return fmt.Errorf("--against %s: %w", path, err)
		}
		options.Against = append(options.Against, held...)
	}
	if len(flags.against) == 0 && !flags.rehearse {
		options.End, options.NoEnd = a.askEnd(ctx, location, genesis)
	}
	var report audit.Report
	switch {
	case flags.node != "":
		report, err = a.auditNode(ctx, flags, options)
	case audit.IsArchive(location):
		report, err = audit.Archive(ctx, location, options)
		if _, unreachable := errors.AsType[*net.OpError](err); unreachable {
			err = withExit(exitUnavailable, err)
		}
	default:
		dir := datafolder.Resolve(location)
		if options.End != nil {
			waiting, cancel := a.deadline(ctx)
			audit.AwaitFolder(waiting, dir, genesis, options.End.Size)
			cancel()
		}
		report, err = audit.Folder(ctx, dir, options)
	}
	_ = bar.Finish()
	if err != nil {
		return err
	}
	if err := a.print(report, func(w io.Writer) { printAudit(w, report, options, time.Since(started)) }); err != nil {
		return err
	}
	switch report.Verdict {
	case audit.Bad:
		return withExit(exitUnhealthy, report.Fault)
	case audit.Incomplete:
		return withExit(exitUnproved, fmt.Errorf("the audit is incomplete: %s", strings.Join(report.Gaps, "; ")))
	default:
		return nil
	}
}

// readCertificates takes a receipt file, or a certificate as a note.
func readCertificates(path string, genesis verify.Genesis) (tails []verify.Tail, _ error) {
	evidence, err := readEvidence(path)
	if err == nil {
		for _, page := range evidence.Pages {
			tails = append(tails, page.Certificate.Tail)
		}
		_, err = evidence.Check(genesis)
		return tails, err
	}
	file, openErr := os.Open(path)
	if openErr != nil {
		return nil, openErr
	}
	defer func() { _ = file.Close() }()
	const maxNote = 64 << 10
	note, _ := io.ReadAll(io.LimitReader(jsonfile.Text(file), maxNote))
	certificate, noteErr := verify.ParseNote(append(bytes.TrimSpace(bytes.ReplaceAll(note, []byte("\r"), nil)), '\n'))
	if noteErr != nil {
		return nil, fmt.Errorf("it is neither a certificate nor a receipt: %w", err)
	}
	if history, err := verify.NewHistory(genesis); err != nil || !history.Descends(certificate.Cluster) {
		return nil, errors.Join(fmt.Errorf("%w: the certificate is of cluster %v", verify.ErrCluster, certificate.Cluster), err)
	}
	return []verify.Tail{certificate.Tail}, nil
}

func (a *app) auditNode(ctx context.Context, flags auditFlags, options audit.Options) (audit.Report, error) {
	if err := config.CheckAddress(flags.node); err != nil {
		return audit.Report{}, usageError("--node: %v", err)
	}
	c, err := a.connection()
	if err != nil {
		return audit.Report{}, err
	}
	trust, err := client.NewTrust(options.Genesis)
	if err != nil {
		return audit.Report{}, err
	}
	reader, err := client.NewReader(client.Config{Trust: trust, Credentials: c.Credentials, Dial: c.Dial, Nodes: []string{flags.node}, Alone: true})
	if err != nil {
		return audit.Report{}, err
	}
	defer reader.Close()
	if options.End != nil { // A node that does not get there in time is audited as far as it is, and the verdict says so.
		waiting, cancel := a.deadline(ctx)
		_, _ = reader.Certificate(waiting, client.Freshness{MinIndex: options.End.Size})
		cancel()
	}
	report, err := audit.Node(ctx, audit.Live{Reader: reader, Thin: flags.thin, Patience: a.timeout}, options)
	if errors.Is(err, client.ErrUnavailable) {
		err = withExit(exitUnavailable, err)
	}
	return report, err
}

func printAudit(w io.Writer, r audit.Report, o audit.Options, took time.Duration) {
	t := newTable(w)
	t.row("Cluster", r.Cluster)
	t.row("Certified", fmt.Sprintf("%s entries from index %d (%s in %s)", count(r.Size-r.First-r.GivenUp), r.First, humanize.Bytes(uint64(r.Bytes)), took.Round(time.Millisecond)))
	t.row("Root", fmt.Sprintf("%v at size %d", r.Root, r.Size))
	if !r.CertifiedAt.IsZero() {
		t.row("Log time", r.CertifiedAt.Format(timeLayout))
	}
	switch {
	case len(r.Against) == 0:
		t.row("Against", "the genesis alone")
	case o.End != nil:
		t.row("Against", fmt.Sprintf("the genesis, and the %d entries that the cluster said this copy should have", o.End.Size))
	default:
		t.row("Against", fmt.Sprintf("the genesis, and your certificates up to one of %d entries", slices.Max(r.Against)))
	}
	t.row("Replayed", fmt.Sprintf("%s entries, matching %s agreed state hashes", count(r.Replayed), count(r.StateHashes)))
	if r.Searches > 0 {
		t.row("Searched", fmt.Sprintf("the old references again, for %s batches", count(r.Searches)))
	}
	if r.SearchesInPart > 0 {
		t.row("Not checked", fmt.Sprintf("the searches of %s batches, in runs from before the replay; give --runs a copy of a voter's", count(r.SearchesInPart)))
	}
	if r.Rehearsed != "" {
		t.row("Rehearsed", "the upgrade to "+r.Rehearsed)
	}
	for _, gap := range r.Gaps {
		t.row("Not checked", gap)
	}
	if r.First > 0 {
		t.row("Not checked", fmt.Sprintf("the %s entries before this copy starts; audit the archive for those", count(r.First)))
	}
	if r.Unsealed > 0 {
		t.row("Not checked", fmt.Sprintf("%s later entries in packs that have no seal", count(r.Unsealed)))
	}
	if r.Withheld > 0 {
		t.row("Not checked", fmt.Sprintf("%s attachments that this copy holds only as hashes", count(r.Withheld)))
	}
	switch r.Verdict {
	case audit.Sound:
		t.row("Verdict", fmt.Sprintf("sound from index %d up to %d", r.First, r.Size))
	case audit.Incomplete:
		t.row("Verdict", "INCOMPLETE")
	case audit.Bad:
		t.row("Verdict", fmt.Sprintf("BAD from index %d", r.Fault.Index))
	}
	t.flush()
}
