package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tally/client"
	"tally/internal/ops/bulkfile"
	"tally/ledger"
)

// A file that is corrected may come back with other references: a spreadsheet takes 3/2027 for a date, or an editor spoils an accent.
// No list of spellings can catch that. So a new batch's file is tied to the batches that it may correct, and compared with what those paid.

// recentFor, and up to a day more, is how long a batch with unpaid lines is tied to a file that shares no reference with it.
// So next week's file is not.
const recentFor = 5 * 24 * time.Hour

// correction compares one file with the owner's batches.
type correction struct {
	*Job
	tried, booked []uint64 // the entries of the file's references, in order
	// These are of the lines whose references were never tried.
	equals   []uint64              // the newest entry with the same accounts and amount as each that has one, in order
	contents map[ledger.Digest]int // their rows
	madeFor  map[string]int        // a row for each name that tally batch references was given

	references map[string]bool // of all lines
	has        map[ledger.Digest]bool
}

// checkCorrection refuses a file that would pay again, under a new reference, what a batch that it may correct has paid.
func (j *Job) checkCorrection(ctx context.Context) error {
	batches, err := j.pastBatches(ctx)
	batches = slices.DeleteFunc(batches, func(b ledger.PastBatch) bool { return slices.Contains(j.NotCorrecting, b.Name) })
	if err != nil || len(batches) == 0 || !j.File.HasMadeReferences && !slices.ContainsFunc(batches, isUnfinished) {
		return err
	}
	c := &correction{Job: j}
	if err := c.findNewLines(ctx); err != nil || len(c.contents) == 0 {
		return err
	}
	var first error
	var flags strings.Builder
	for _, b := range batches {
		var found repeat
		if err := c.compare(ctx, b); errors.As(err, &found) {
			if fmt.Fprintf(&flags, " --not-correcting %s", b.Name); first == nil {
				first = found
			}
		} else if err != nil {
			return err
		}
	}
	if first == nil {
		return nil
	}
	return fmt.Errorf("%s %w, so nothing was sent: %w. If it does, give each line the reference that it had there, or send only what tally batch unpaid lists. "+
		"Only if all its lines with new references are further bills, add%s", j.File.Name, ErrCorrects, first, &flags)
}

func isUnfinished(b ledger.PastBatch) bool { return b.Unsent || b.Refused }

// repeat says why a batch may have paid one of the file's new lines.
type repeat string

func (r repeat) Error() string { return string(r) }

func (c *correction) findNewLines(ctx context.Context) error {
	tries, err := c.triesOfLines(ctx, placesFrom(0, c.File.Len()))
	if err != nil {
		return err
	}
	c.contents, c.madeFor = map[ledger.Digest]int{}, map[string]int{}
	var payments []ledger.Transfer // the first of each new line
	for place, try := range tries {
		if try.Fate == ledger.FateBooked {
			c.booked = append(c.booked, try.Entry)
		}
		if try.Fate != ledger.FateUntried {
			c.tried = append(c.tried, try.Entry)
			continue
		}
		line := c.File.Line(place)
		plain, reference := ledger.Unwrap(line.Command())
		if _, posts := plain.(ledger.Post); posts || !ledger.MayRepeat(plain) { // A hold is posted, and an account opened, only once.
			continue
		}
		c.contents[ledger.ContentsOf(plain)], payments = line.Row, append(payments, ledger.PaymentsOf(plain)[0])
		if name, _, made := bulkfile.CutMadeReference(reference.Text); made && c.madeFor[name] == 0 {
			c.madeFor[name] = line.Row
		}
	}
	c.equals, err = c.newestEquals(ctx, len(payments), func(i int) ledger.Command { return payments[i] })
	for _, entries := range [][]uint64{c.tried, c.booked, c.equals} {
		slices.Sort(entries)
	}
	return err
}

// countDuring counts those of some entries, which are in order, that came while a batch was open.
func countDuring(b ledger.PastBatch, entries []uint64) int {
	first, _ := slices.BinarySearch(entries, b.Began)
	return max(0, countUpToClose(b, entries)-first)
}

func countUpToClose(b ledger.PastBatch, entries []uint64) int {
	if b.Closed == 0 {
		return len(entries)
	}
	end, _ := slices.BinarySearch(entries, b.Closed+1)
	return end
}

// hasAllOf says that as many of the file's references were booked by a batch's end as that has lines booked.
func (c *correction) hasAllOf(b ledger.PastBatch) bool {
	return countDuring(b, c.booked) >= int(b.Booked-b.Repeated) && countUpToClose(b, c.booked) >= int(b.Booked)
}

// compare gives a [repeat] if the file may correct a batch, and lacks a reference under which that may have paid a new line.
func (c *correction) compare(ctx context.Context, b ledger.PastBatch) error {
	newestEqual := c.equals[len(c.equals)-1]
	byName, err := c.mayHaveName(ctx, b)
	if err != nil {
		return err
	}
	// A batch whose refused lines have all been paid since is as complete as one that had none.
	recent := (b.Unsent || !b.Settled) && c.isRecent(b)
	shares := countDuring(b, c.tried) > 0
	// The payment of a line that was booked before is older than the batch, and the ledger may have lost its note.
	mayHaveEqual := newestEqual > b.Began || b.Unlisted > 0 || b.Repeated > 0 && (newestEqual != 0 || shares)
	byContents := isUnfinished(b) && mayHaveEqual && (recent || shares)
	if !byName && !byContents {
		return nil
	} else if b.Unlisted > 0 && (shares || c.madeFor[b.Name] != 0) && !c.hasAllOf(b) { // A batch that is only recent would stop every file.
		return repeat(fmt.Sprintf("the batch %s no longer lists what it has paid", b.Name))
	}
	lacking, exact, err := c.lackingLines(ctx, b)
	if err != nil || exact {
		return err
	}
	kept := int(b.Booked) - len(lacking)
	if !byName && b.Repeated == 0 {
		lacking = slices.DeleteFunc(lacking, func(entry uint64) bool { return entry > newestEqual })
	}
	if err := c.compareListed(ctx, b, lacking, byName, byContents); err != nil || !byContents || newestEqual <= b.Began {
		return err
	}
	// A batch that is left open shares with every later file that is tried again.
	return c.compareUnlisted(ctx, b, kept > 0 || shares && b.Closed != 0, len(c.tried)-kept)
}

// compareListed reads the entries of a batch's lines that the file lacks.
func (c *correction) compareListed(ctx context.Context, b ledger.PastBatch, lacking []uint64, byName, byContents bool) error {
	newestEqual := c.equals[len(c.equals)-1]
	// The newest equal payments come first, since one of them mostly settles it.
	likely := slices.DeleteFunc(slices.Clone(lacking), func(entry uint64) bool {
		_, isEqual := slices.BinarySearch(c.equals, entry)
		return !isEqual
	})
	lacking = append(likely[:min(len(likely), readsAtOnce)], lacking...)
	return readEach(ctx, c.Cluster, c.Patience, len(lacking), func(ctx context.Context, i int) error {
		paid, err := c.commandAt(ctx, lacking[i])
		if errors.Is(err, client.ErrPruned) && newestEqual == 0 && !byName { // No payment that the ledger has noted equals a new line.
			return nil
		} else if errors.Is(err, client.ErrPruned) {
			return repeat(fmt.Sprintf("the batch %s has paid a line that this file lacks, in entry %d, which is pruned", b.Name, lacking[i]))
		} else if err != nil {
			return err
		}
		plain, reference := ledger.Unwrap(paid)
		name, _, made := bulkfile.CutMadeReference(reference.Text)
		switch row := c.contents[ledger.ContentsOf(plain)]; {
		case reference.Text == "" || c.references[reference.Text]: // The ledger judges those.
		case byContents && row != 0:
			return repeat(fmt.Sprintf("line %d has a new reference, and the batch %s, which left lines unpaid, has paid its equal in entry %d under %+q, which this file lacks", row, b.Name, lacking[i], reference.Text))
		case byName && made && c.madeFor[name] != 0:
			return repeat(fmt.Sprintf("line %d has a new reference of the name %s, and may be a changed form of what the batch %s has paid in entry %d [%s], which this file lacks",
				c.madeFor[name], name, b.Name, lacking[i], ledger.Describe(ledger.Referenced{Reference: reference, Command: plain})))
		}
		return nil
	})
}

// compareUnlisted looks for a batch's lines that were paid outside it, by an approver or after their refusal. It lists none of those.
// Some new line equals a payment since the batch began. retried counts the file's references that were tried, and are not the batch's booked ones.
func (c *correction) compareUnlisted(ctx context.Context, b ledger.PastBatch, shares bool, retried int) error {
	waited, err := c.hasWaited(ctx, b.Name)
	if err != nil {
		return err
	}
	state, err := c.stateOf(ctx, b.Name)
	// A line that was never sent looks new too, and may equal any later payment.
	lacksRefused := shares && !b.Unsent && retried < int(state.Refused)
	if err != nil || !waited && !lacksRefused {
		return err
	}
	first, _ := slices.BinarySearch(c.equals, b.Began)
	since := slices.Compact(slices.Clone(c.equals[first:]))
	return readEach(ctx, c.Cluster, c.Patience, len(since), func(ctx context.Context, i int) error {
		paid, err := c.commandAt(ctx, since[i])
		if errors.Is(err, client.ErrPruned) {
			return repeat(fmt.Sprintf("a line with a new reference equals the payment in entry %d, which is pruned, and may be a line of the batch %s", since[i], b.Name))
		} else if err != nil {
			return err
		}
		plain, reference := ledger.Unwrap(paid)
		_, approved := paid.(ledger.Approve)
		switch row := c.contents[ledger.ContentsOf(plain)]; {
		case row == 0:
		case waited && approved: // Even one that the file has may hide an older one.
			return repeat(fmt.Sprintf("line %d has a new reference, and equals %+q, which was approved in entry %d, and the batch %s had lines that waited for approval", row, reference.Text, since[i], b.Name))
		case lacksRefused && reference.Text != "" && !c.references[reference.Text]:
			return repeat(fmt.Sprintf("line %d has a new reference, and its equal was paid in entry %d under %+q, which this file lacks, and which may be a line that the batch %s had refused", row, since[i], reference.Text, b.Name))
		}
		return nil
	})
}

func (c *correction) isRecent(b ledger.PastBatch) bool {
	return c.logTime.Sub(time.UnixMilli(b.PaidBy)) < recentFor
}

// mayHaveName says that a batch may have paid another copy of the file's original.
// A made reference changes with its line's accounts and amount, so any new line of that name may be a paid one.
func (c *correction) mayHaveName(ctx context.Context, b ledger.PastBatch) (bool, error) {
	switch {
	case len(c.madeFor) == 0:
		return false, nil
	case countDuring(b, c.booked) > 0, c.madeFor[b.Name] != 0 && !b.Unsent:
		return true, nil
	case b.Unsent, !c.isRecent(b), b.Unlisted >= b.Booked: // The rest of a batch with unsent lines has new references of its name.
		return false, nil
	}
	first, err := c.listBooked(ctx, b.Name, b.Unlisted, b.Unlisted+1)
	if err != nil {
		return false, err
	}
	ctx, cancel := c.Cluster.WithPatience(ctx, c.Patience)
	defer cancel()
	paid, err := c.commandAt(ctx, first[0].Entry)
	if errors.Is(err, client.ErrPruned) { // Nothing ties it to the file.
		return false, nil
	}
	_, reference := ledger.Unwrap(paid)
	name, _, made := bulkfile.CutMadeReference(reference.Text)
	return made && c.madeFor[name] != 0, err
}

// lackingLines gives the entries of a batch's booked lines that are not in the file. exact says that the file is the batch's own, or exactly its rest.
func (c *correction) lackingLines(ctx context.Context, b ledger.PastBatch) (entries []uint64, exact bool, _ error) {
	listed, err := c.listBooked(ctx, b.Name, b.Unlisted, b.Booked)
	if err != nil {
		return nil, false, err
	}
	if c.has == nil {
		c.has, c.references = make(map[ledger.Digest]bool, len(c.names)), make(map[string]bool, len(c.names))
		for place, name := range c.names {
			c.has[name], c.references[c.referenceAt(uint32(place))] = true, true
		}
	}
	whole := slices.Clone(c.names)
	for _, line := range listed {
		if !c.has[line.Name] {
			whole, entries = append(whole, line.Name), append(entries, line.Entry)
		}
	}
	return entries, ledger.FileDigest(whole) == b.File, nil
}
