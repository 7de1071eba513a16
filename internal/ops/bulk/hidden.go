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
// notes they took under version 4. That needs a reference or a waiver, and a run under version 5 may have cleared the waiver.
func (j *Job) doubtRepeats(ctx context.Context, c *comparison, left []uint32, entries []uint64) error {
	c.hiddenUntil = min(c.repeated.Waived, c.excused)
	if c.before.marked && c.repeated.Began > c.before.Upgraded {
		return nil
	}
	for i, entry := range entries {
		at, listed := findLine(c.repeatedLines, entry)
		if _, own := ledger.Unwrap(j.line(left[i]).Command()); listed && (own.Text == "" || mayBeRespelt(own.Text)) && c.repeatedLines[at].Name != j.names[left[i]] {
			c.hiddenUntil = c.excused
		}
	}
	if !c.before.marked {
		return nil
	}
	repeated, err := askFor[ledger.BatchStanding](ctx, j, ledger.StandingQuery(j.Repeats, ledger.Digest{}))
	if repeated.Decided != 0 {
		c.hiddenUntil = c.excused
	}
	return err
}

func mayBeRespelt(reference string) bool {
	return reference != "" && strings.Trim(reference, "0123456789") == ""
}

// excuseSpellings clears the entries that the ledger names only because a line's reference was booked with other leading zeros.
// It keeps only a hash of what that booked. If any line is truly stopped, or the histories are not to be read, all stay listed.
func (j *Job) excuseSpellings(ctx context.Context, c *comparison, left []uint32, entries []uint64) {
	if j.CheckedBefore > c.below {
		return
	}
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
	if !mayBeRespelt(own.Text) {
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
	if earlier, is := booked.(ledger.Post); is {
		_, under.Text = earlier.Payment(0, 0, under.Text)
		return under.Text != "" && ledger.Unpadded(under.Text) != ledger.Unpadded(own.Text)
	}
	if _, held := booked.(ledger.Hold); under.Text == own.Text {
		return posts && held
	} else if ledger.Unpadded(under.Text) != ledger.Unpadded(own.Text) {
		return under.Text != ""
	}
	made := map[ledger.Transfer]bool{}
	for _, t := range ledger.PaymentsOf(booked) {
		made[t] = true
	}
	return !slices.ContainsFunc(ledger.PaymentsOf(plain), func(t ledger.Transfer) bool { return made[t] })
}

// commandAt gives nil if the entry cannot be read now.
func (j *Job) commandAt(ctx context.Context, entry uint64) ledger.Command {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	found, _ := j.Cluster.Entry(ctx, entry, client.Freshness{MinIndex: entry + 1})
	command, _ := ledger.ParseCommand(found.Entry.Command)
	return command
}
