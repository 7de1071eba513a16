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
}

func (c *comparison) stops(entry uint64) bool { return entry != 0 && entry >= c.below }

// checkOverlaps stops a run that could repeat a payment from outside its batch, and otherwise gives the index below
// which those are waived. The ledger would refuse each such line in its turn, but by then the others would be paid.
func (j *Job) checkOverlaps(ctx context.Context, state standing, left []uint32) (waived uint64, err error) {
	c := &comparison{before: state, began: cmp.Or(state.Began, state.index)}
	switch c.waiver, err = j.readWaiver(ctx, state, c.began); {
	case err != nil:
		return 0, err
	case len(left) == 0, c.below >= state.index && len(c.suspects) == 0:
		return c.below, nil
	case c.stops(state.Twin) && state.Twin < c.began:
		return 0, fmt.Errorf("%s %w under another name, from entry %d on, and %s. To finish that batch, give its name, which tally entry %[3]d shows. "+
			"To pay its lines once more under this name, give that one to --repeats, or add --again", j.File.Name, ErrSentBefore, state.Twin, j.nothingSent())
	}
	entries, err := j.findAll(ctx, c, left)
	if err != nil {
		return 0, err
	}
	if err := j.checkSuspects(ctx, c.waiver, state.Twin, left, entries); err != nil {
		return 0, err
	}
	if err := j.judge(c, j.listOverlaps(left, entries, c.stops)); err != nil {
		return 0, err
	}
	if state.marked {
		j.compared = max(state.index, c.until)
	}
	return max(c.below, c.excused), nil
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
	if c.after, err = j.look(ctx); err != nil {
		return nil, err
	} else if c.after.marked != c.before.marked {
		return nil, errMoved
	}
	c.since, c.until = max(c.searchFrom(), j.CheckedBefore, j.compared), c.after.Unnoted+1
	if j.sameFile(c.before) {
		c.since = max(c.since, c.before.Compared)
	}
	if c.after.Unnoted == 0 {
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
func (j *Job) judge(c *comparison, newest uint64) error {
	var reasons []string
	if count := len(j.summary.Overlaps); count > 0 {
		reasons = append(reasons, fmt.Sprintf("%d of its unpaid lines equal a payment outside this batch; of equal lines all are listed, even if fewer were paid.", count))
	}
	if twin := c.before.Twin; c.stops(twin) {
		newest, reasons = max(newest, twin), append(reasons, fmt.Sprintf("The same file was sent under another name, from entry %d on.", twin))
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
		j.File.Name, ErrOverlap, j.nothingSent(), strings.Join(reasons, " "), j.advise(c, newest))
}

func (j *Job) describeUncompared(c *comparison) string {
	text := fmt.Sprintf("%d unpaid lines could not be compared with your payments from entry %d to %d, of which the ledger lacks notes, so look for those lines there yourself.",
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

// advise gives the flags that waive what a message has listed.
func (j *Job) advise(c *comparison, newest uint64) string {
	var flags []string
	covered := c.searchFrom()
	switch {
	case newest == 0:
	// --again reaches only to the batch's beginning, so that the same command never pays what was paid during an interruption.
	case newest < c.began && j.Repeats == "":
		flags, covered = append(flags, "--again"), c.began
	default:
		flags, covered = append(flags, fmt.Sprint("--waive-before ", newest+1)), newest+1
	}
	if len(j.summary.Uncompared) > 0 && covered < c.until {
		checked := c.until
		if j.CheckedBefore != 0 || c.until > c.began || c.after.Unnoted != c.before.Unnoted { // More will be forgotten by the next run. Those notes were compared just now.
			checked = max(checked, c.before.index)
		}
		flags = append(flags, fmt.Sprint("--checked-before ", checked))
	}
	return strings.Join(flags, " ")
}

// listOverlaps notes the lines that equal a payment which stops them, and gives the newest such entry.
func (j *Job) listOverlaps(places []uint32, entries []uint64, stops func(entry uint64) bool) (newest uint64) {
	for i, entry := range entries {
		if stops(entry) {
			line := j.line(places[i])
			newest, j.summary.Overlaps = max(newest, entry), append(j.summary.Overlaps, Overlap{line.Row, entry, ledger.Describe(line.Command())})
		}
	}
	return newest
}
