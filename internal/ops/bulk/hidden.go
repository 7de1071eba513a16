package bulk

import (
	"context"
	"slices"
	"strings"

	"tally/client"
	"tally/ledger"
)

// The ledger answers with one entry for each line. If that turns out not to stop the line, it may hide an earlier one that does.
// The run is then waived past it, and the histories are read up to it instead.

// doubtRepeats has the histories read if lines of the repeated batch may have been booked past equal ones of a later batch, whose
// notes they took under version 4. That needs a waiver, or a reference and an interruption.
func (j *Job) doubtRepeats(c *comparison, left []uint32, entries []uint64) {
	c.hiddenUntil = min(c.repeated.Waived, c.excused)
	if c.repeated.Booked == c.repeated.Done-c.repeated.Refused {
		return
	}
	for i, entry := range entries {
		at, listed := findLine(c.repeatedLines, entry)
		if _, own := ledger.Unwrap(j.line(left[i]).Command()); listed && own.Text == "" && c.repeatedLines[at].Name != j.names[left[i]] {
			c.hiddenUntil = c.excused
		}
	}
}

// excuseSpellings clears the entries that booked a line's reference with other leading zeros, and paid something else.
// The ledger keeps only a hash of what a reference booked. If any line is truly stopped, all stay listed.
func (j *Job) excuseSpellings(ctx context.Context, c *comparison, left []uint32, entries []uint64) {
	for i, entry := range entries {
		if c.stops(entry) && (entry >= c.before.index || !j.isOnlyRespelt(ctx, j.line(left[i]).Command(), entry)) {
			return
		}
	}
	for i, entry := range entries {
		if c.stops(entry) {
			entries[i], c.excused, c.hiddenUntil = 0, max(c.excused, entry+1), c.before.index // It may be a hold, or hide one, that was posted much later.
		}
	}
}

// isOnlyRespelt is false if the entry cannot be read.
func (j *Job) isOnlyRespelt(ctx context.Context, line ledger.Command, entry uint64) bool {
	plain, own := ledger.Unwrap(line)
	post, posts := plain.(ledger.Post)
	if posts {
		_, own.Text = post.Payment(0, 0, own.Text)
	}
	if own.Text == "" || strings.Trim(own.Text, "0123456789") != "" {
		return false
	}
	if posts {
		hold, err := askFor[ledger.HoldState](ctx, j, ledger.HoldQuery(ownHold(post.Hold)))
		if err != nil {
			return false
		}
		plain, _ = post.Payment(hold.From, hold.To, "")
	}
	booked, under := ledger.Unwrap(j.commandAt(ctx, entry))
	made := map[ledger.Transfer]bool{}
	for _, t := range ledger.PaymentsOf(booked) {
		made[t] = true
	}
	return under.Text != own.Text && ledger.Unpadded(under.Text) == ledger.Unpadded(own.Text) &&
		!slices.ContainsFunc(ledger.PaymentsOf(plain), func(t ledger.Transfer) bool { return made[t] })
}

// commandAt gives nil if the entry cannot be read now.
func (j *Job) commandAt(ctx context.Context, entry uint64) ledger.Command {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	found, _ := j.Cluster.Entry(ctx, entry, client.Freshness{MinIndex: entry + 1})
	command, _ := ledger.ParseCommand(found.Entry.Command)
	return command
}
