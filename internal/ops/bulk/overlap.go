package bulk

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"tally/ledger"
)

// comparison is one attempt's search for payments that its lines would repeat.
type comparison struct {
	waiver
	// before was read before the ledger's notes were, and after once they had been. A note that went in between is in after.Unnoted.
	before, after standing
	began         uint64 // the batch, or now
	since, until  uint64 // the stretch that is looked for in histories

	repeatedLines []ledger.BookedLine
	excused       uint64 // the index that waives those of them which equal a line
	hiddenUntil   uint64 // the index below which an entry that was excused may hide another
	earlier       trace
	unlisted      ledger.OpenBatch // the newest batch that may have sent this file under version 4, and whose lines are forgotten
}

func (c *comparison) stops(entry uint64) bool { return entry != 0 && entry >= c.below }

// checkOverlaps stops a run that could repeat a payment from outside its batch, and otherwise gives the index below
// which those are waived. The ledger would refuse each such line in its turn, but by then the others would be paid.
func (j *Job) checkOverlaps(ctx context.Context, state standing, left []uint32) (waived uint64, err error) {
	c := &comparison{before: state, began: cmp.Or(state.Began, state.index)}
	switch c.waiver, err = j.readWaiver(ctx, state, c.began); {
	case err != nil:
		return 0, err
	case len(left) == 0, c.below >= state.index:
		return c.below, nil
	}
	if err := j.checkTwin(ctx, c); err != nil {
		return 0, err
	}
	if c.earlier, err = j.findEarlierFile(ctx, state); err != nil {
		return 0, err
	}
	entries, err := j.findAll(ctx, c, left)
	if err != nil {
		return 0, err
	}
	if err := j.judge(ctx, c, j.listOverlaps(c, left, entries)); err != nil {
		return 0, err
	}
	if err := j.checkPosts(ctx, c, left); err != nil {
		return 0, err
	}
	if state.marked {
		j.compared = max(state.index, c.until)
	}
	return max(c.below, c.excused), nil
}

// checkTwin stops a file that an earlier batch has sent, without comparing its lines. If it cannot name that batch, it leaves the file to [Job.judge].
func (j *Job) checkTwin(ctx context.Context, c *comparison) error {
	twin := c.before.Twin
	if !c.stops(twin) || twin >= c.began {
		return nil
	}
	name, other := j.batchAt(ctx, c, twin)
	if other.Began != twin {
		return nil
	}
	rest := "That batch is closed."
	if other.Open {
		rest = "That batch is unfinished: to finish it, give its name to --batch."
	}
	return fmt.Errorf("%s %w under another name, as the batch %s from entry %d on, and %s. %s Only if its lines are owed once more, add --repeats %[3]s",
		j.File.Name, ErrSentBefore, name, twin, j.nothingSent(), rest)
}

// findAll gives for each line the newest entry that made an equal payment, or zero, and lists the lines for which it cannot tell.
func (j *Job) findAll(ctx context.Context, c *comparison, left []uint32) ([]uint64, error) {
	entries, err := j.findEquals(ctx, j.Batch, left)
	if err == nil {
		err = j.excuseRepeats(ctx, c, left, entries)
	}
	if err != nil {
		return nil, fmt.Errorf("compare %s with other payments: %w", j.File.Name, err)
	}
	j.excuseSpellings(ctx, c, left, entries)
	if err := j.findSettings(ctx, c, left, entries); err != nil {
		return nil, fmt.Errorf("compare %s with earlier batches: %w", j.File.Name, err)
	}
	if c.after, err = j.look(ctx); err != nil {
		return nil, err
	} else if c.after.marked != c.before.marked {
		return nil, errMoved
	}
	c.since, c.until = max(c.below, j.CheckedBefore, j.compared), max(c.after.Unnoted+1, c.hiddenUntil)
	if j.sameFile(c.before) {
		c.since = max(c.since, c.before.Compared)
	}
	if c.until == 1 {
		return entries, nil
	}
	uncompared, err := j.findUnnoted(ctx, c, left, entries)
	if err != nil {
		return nil, fmt.Errorf("compare %s with the accounts' histories: %w", j.File.Name, err)
	}
	j.summary.Uncompared = append(j.summary.Uncompared[:0], uncompared...)
	return entries, nil
}

// judge gives every reason to stop at once, since one flag may waive them all. newest is the entry of the newest overlap.
func (j *Job) judge(ctx context.Context, c *comparison, newest uint64) error {
	var reasons []string
	if c.earlier.rest != "" {
		newest, reasons = max(newest, c.earlier.began, 1), append(reasons, "It was sent before, by an earlier release. "+c.earlier.rest)
	}
	if count := len(j.summary.Overlaps); count > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of its unpaid lines equal a payment outside this batch; of equal lines all are listed, even if fewer were paid.", count))
	}
	if twin := c.before.Twin; c.stops(twin) {
		newest, reasons = max(newest, twin), append(reasons, fmt.Sprintf("The same file was sent under another name, from entry %d on.", twin))
	}
	if c.unlisted.Began != 0 {
		newest, reasons = max(newest, c.unlisted.Began), append(reasons, fmt.Sprintf("The batch %s may have sent this file before the upgrade, and its lines are forgotten: "+
			"check that the file's mandates, limits, freezes and ranges are meant to be set now.", c.unlisted.Name))
	}
	if len(j.summary.Uncompared) > 0 {
		reasons = append(reasons, j.describeUncompared(c))
	}
	if forgotten := c.after.Forgotten; !c.after.marked && c.before.Began != 0 && c.stops(forgotten) && forgotten > c.began {
		// More may be forgotten by the next run, so its waiver covers all that was compared just now.
		newest, reasons = max(newest, c.before.index-1), append(reasons, "The ledger has forgotten payments that you made since the batch began. "+
			"Until tally upgrade finish has been run, it goes on only with a waiver.")
	}
	if reasons == nil {
		return nil
	}
	return fmt.Errorf("%s %w, and %s. %s Take out the lines that were paid in another way. If the rest are further payments, add %s",
		j.File.Name, ErrOverlap, j.nothingSent(), strings.Join(reasons, " "), j.advise(ctx, c, newest))
}

func (j *Job) describeUncompared(c *comparison) string {
	text := fmt.Sprintf("%d unpaid lines could not be compared with your payments from entry %d to %d, for which the ledger's notes do not suffice, so look for those lines there yourself.",
		len(j.summary.Uncompared), c.since, c.until-1)
	for _, cause := range [][2]string{
		{denied, " You may read neither account of some."},
		{pruned, " Some histories are pruned: if the archive is away, try again when it is back."},
		{archiveAway, " The archive did not answer: try again when it does."},
		{outOfTime, " The histories are long: a longer --timeout reads further."},
	} {
		if slices.ContainsFunc(j.summary.Uncompared, func(u Uncompared) bool { return u.Reason == cause[0] }) {
			text += cause[1]
		}
	}
	return text
}

// listOverlaps notes the lines that equal a payment which stops them, and gives the newest such entry.
func (j *Job) listOverlaps(c *comparison, places []uint32, entries []uint64) (newest uint64) {
	for i, entry := range entries {
		if c.stops(entry) {
			line := j.line(places[i])
			newest, j.summary.Overlaps = max(newest, entry), append(j.summary.Overlaps, Overlap{line.Row, entry, ledger.Describe(line.Command())})
		}
	}
	return newest
}
