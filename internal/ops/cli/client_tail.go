package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/spf13/cobra"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

func (a *app) tailCommand() *cobra.Command {
	var f readFlags
	var query client.TailQuery
	var until uint64
	command := &cobra.Command{
		Use:   "tail",
		Short: "Follow the log, verifying every entry",
		Long: `Print each entry on a line, as text or as JSON Lines, which have its postings. It needs the reader role.
An entry waits, about a second, for the state hash that proves its result.
It carries on at another node when one fails. To resume later, give --from the next index.
In a successor, an index past the inherited entries also needs --read-in.`,
		Example: `  tally tail
  tally tail --from 0 --until 1000 --json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if command.Flags().Changed("until") {
				query.Until = &until
			}
			return a.withReader(f.node, func(r *client.Reader) error {
				if !command.Flags().Changed("from") {
					ctx, cancel := a.deadline(command.Context())
					defer cancel()
					c, err := r.Certificate(ctx, client.Freshness{})
					if err != nil {
						return err
					}
					end := c.Size
					if query.Until != nil {
						end = min(end, until)
					}
					query.From, query.ReadIn = end-min(end, 10), r.Trust().History().Cluster()
				}
				return a.tail(command.Context(), r, query)
			})
		},
	}
	f.addNode(command)
	command.Flags().Uint64Var(&query.From, "from", 0, "the first `index` (default the tenth from the end)")
	addReadInFlag(command, &query.ReadIn)
	command.Flags().Uint64Var(&until, "until", 0, "stop before this `index` (default never)")
	command.Flags().BoolVar(&query.Attachments, "memos", false, "fetch the attachments too")
	command.Flags().BoolVar(&query.Unproved, "unproved", false, "print entries as soon as they are saved, with results that are one node's word")
	return command
}

func addReadInFlag(command *cobra.Command, cluster *verify.ClusterID) {
	command.Flags().Func("read-in", "the `id` of the cluster that the first index was read in, which a successor needs", func(id string) error {
		return cluster.UnmarshalText([]byte(id))
	})
}

func (a *app) tail(ctx context.Context, r *client.Reader, query client.TailQuery) error {
	genesis := r.Trust().History().Genesis()
	out := bufio.NewWriter(a.stdout)
	encoder := jsonEncoder(out)
	next, readIn := query.From, query.ReadIn
	if query.Unproved && !a.json {
		fmt.Fprintln(a.stderr, "Not proved: each result is the word of one node alone")
	}
	stream := undecoded(r.Tail(ctx, query))
	if a.json && genesis.Machine == ledger.Name && r.Scope() == "" {
		stream = r.Postings(ctx, query)
	}
	for batch, err := range stream {
		if ctx.Err() != nil {
			break // being interrupted is how a tail with no end ends
		}
		if err != nil {
			return cutShort(err, resumeFlags(genesis, next, readIn))
		}
		for _, e := range batch.Entries {
			v := viewPosted(genesis, e)
			v.ResultProved, v.ResultConfirmed = !query.Unproved, !query.Unproved
			if a.json {
				_ = encoder.Encode(v) // Flush reports a failed write
			} else {
				fmt.Fprintln(out, plain(fmt.Sprintf("%d  %v  %s  %s  %s  %s", v.Index, v.ID, v.Submitter, v.Summary, v.Outcome, v.note())))
			}
		}
		if err := out.Flush(); err != nil {
			return fmt.Errorf("%w; drop what was written from entry %d on, and carry on with %s", err, next, resumeFlags(genesis, next, readIn))
		}
		next, readIn = batch.Next, r.Trust().History().Cluster()
	}
	if query.Until != nil && next < *query.Until {
		return withExit(exitUnavailable, fmt.Errorf("stopped before index %d was reached; carry on with %s", *query.Until, resumeFlags(genesis, next, readIn)))
	}
	return nil
}

func resumeFlags(genesis verify.Genesis, next uint64, readIn verify.ClusterID) string {
	flags := fmt.Sprint("--from ", next)
	if genesis.Base != nil && readIn != (verify.ClusterID{}) {
		flags += " --read-in " + readIn.String()
	}
	return flags
}

// undecoded gives a tail's entries without their postings.
func undecoded(tail iter.Seq2[client.Batch, error]) iter.Seq2[client.PostedBatch, error] {
	return func(yield func(client.PostedBatch, error) bool) {
		for batch, err := range tail {
			entries := make([]client.PostedEntry, len(batch.Results))
			for i, result := range batch.Results {
				entries[i] = client.PostedEntry{Index: batch.First + uint64(i), Entry: batch.Entries.Entry(i), Result: result}
				if outcome := verify.ParseOutcome(batch.Outcomes[i]); outcome.Stamped {
					entries[i].Time = time.UnixMilli(outcome.Time).UTC()
				}
			}
			if !yield(client.PostedBatch{Entries: entries, Next: batch.First + uint64(len(entries))}, err) {
				return
			}
		}
	}
}

// postedView is an entry as a tail prints it.
type postedView struct {
	entryView
	Postings []postingView `json:"postings,omitempty"`
}

type postingView struct {
	Account      uint64  `json:"account"`
	More         uint32  `json:"more,omitempty"`
	Leg          uint32  `json:"leg,omitempty"`
	Amount       int64   `json:"amount"`
	Asset        string  `json:"asset"`
	Counterparty *uint64 `json:"counterparty,omitempty"`
	Reference    string  `json:"reference,omitempty"`
	Balance      *int64  `json:"balance,omitempty"`
	Held         *int64  `json:"held,omitempty"`
}

func viewPosted(genesis verify.Genesis, e client.PostedEntry) postedView {
	v := postedView{viewEntry(genesis, e.Index, e.Entry, e.Result), make([]postingView, len(e.Postings))}
	v.Time = e.Time
	for i := range e.Postings {
		p := &e.Postings[i]
		v.Postings[i] = postingView{p.Account, p.More, p.Leg, p.Amount, p.Asset, p.Counterparty, ledger.ReferenceOf(e.Command), nil, nil}
		if p.Lined {
			v.Postings[i].Balance, v.Postings[i].Held = &p.Balance, &p.Held
		}
	}
	return v
}

// cutShort adds to a stream's error the flags with which it goes on, unless they would meet the same refusal.
func cutShort(err error, flags string) error {
	if errors.Is(err, client.ErrConflict) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrDenied) {
		return err
	}
	return fmt.Errorf("%w; carry on with %s", err, flags)
}
