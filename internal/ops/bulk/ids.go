package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// sendByIDs is for files that the ledger cannot keep count of. Lines go in chunks, and a chunk's ids are durable in the
// progress file before the first is sent, so a later run sends the same ids. A line waits for the earlier lines whose order
// could change its result.
func (j *Job) sendByIDs(ctx context.Context, progress *progressFile, s *Summary) error {
	asking, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	before, err := j.Client.Certificate(asking, client.Freshness{Barrier: true})
	if err != nil {
		return err
	}
	s.Started = true
	finishes := progress.unfinished() // This run is more than a repeat.
	err = eachChunk(j.File.lines, progress.chunks, j.InOrder, func(place int, lines []line) error {
		start, resumed := s.Done, place < len(progress.chunks)
		if resumed && progress.chunks[place].Done {
			s.Earlier += len(lines)
			s.add(progress.chunks[place])
			return nil
		}
		outcomes, err := j.submit(ctx, progress, place, lines)
		saved, unreadable := countSaved(lines, outcomes)
		s.add(saved)
		for _, o := range outcomes {
			if o.saved && o.receipt.Index < before.Size {
				s.Earlier++
			} else if result, _ := ledger.ParseResult(o.receipt.Result); !j.File.forLedger || result.Code != ledger.Duplicate {
				finishes = true
			}
		}
		if err := cmp.Or(err, unreadable); err != nil {
			return err
		}
		if saved.Count < len(lines) {
			return j.stop(ctx, start, outcomes, resumed, s)
		}
		j.report(s.Done)
		saved.Place, saved.Digest, saved.Done, saved.Cluster = place, progress.chunks[place].Digest, true, progress.header.Cluster
		return progress.write(saved)
	})
	if err != nil || finishes || s.Earlier == 0 {
		return err
	}
	advice := j.payAgain()
	if _, hasID := find(j.File.lines, line.hasID); hasID {
		advice = "A line is saved only once under its id"
	}
	if s.RefusedCount > 0 {
		advice += ". To try the refused lines again, put them in a new file, without the ids that they had"
	}
	return fmt.Errorf("%s %w, and this run has booked nothing. %s", j.File.path, ErrSentBefore, advice)
}

func (s *Summary) add(c chunk) {
	s.Done, s.Refused, s.RefusedCount = s.Done+c.Count, append(s.Refused, c.Refused...), s.RefusedCount+len(c.Refused)
	s.BookedBefore += c.Repeated
	s.Booked = s.Done - s.RefusedCount - s.BookedBefore
}

// countSaved sums up those of a chunk's lines that have a receipt.
func countSaved(lines []line, outcomes []outcome) (saved chunk, _ error) {
	for i, o := range outcomes {
		if !o.saved {
			continue
		}
		switch result, err := ledger.ParseResult(o.receipt.Result); {
		case !lines[i].isLedgers:
		case err != nil:
			return saved, fmt.Errorf("line %d is saved as entry %d, but: %w", lines[i].number, o.receipt.Index, err)
		case result.Code == ledger.Duplicate:
			saved.Repeated++
		case result.Code != ledger.OK:
			saved.Refused = append(saved.Refused, Refusal{lines[i].number, o.receipt.Index, result.Code.String()})
		}
		saved.Count, saved.End = saved.Count+1, max(saved.End, o.receipt.Index+1)
	}
	return saved, nil
}

// compare holds the file against what earlier runs sent. It says whether a line that is not done has no id
// of its own, so that the log would take it twice.
func (j *Job) compare(progress *progressFile) (needsIDs bool, err error) {
	chunks := 0
	changed := func(where string) error {
		return fmt.Errorf("%s has changed %s since an earlier run sent it, and this run has sent nothing; "+
			"to resume, put it back as it was; if it is another file, and repeats no line that was sent, delete %s", j.File.path, where, j.Progress)
	}
	err = eachChunk(j.File.lines, progress.chunks, j.InOrder, func(place int, lines []line) error {
		if place < len(progress.chunks) && progress.chunks[place].Digest != digest(lines) {
			return changed(span(lines))
		}
		done := place < len(progress.chunks) && progress.chunks[place].Done
		needsIDs, chunks = needsIDs || !done && slices.ContainsFunc(lines, func(l line) bool { return !l.ownID && !l.referenced }), place+1
		return nil
	})
	if err == nil && chunks < len(progress.chunks) {
		err = changed("at its end")
	}
	return needsIDs, err
}

func span(lines []line) string {
	return fmt.Sprintf("in lines %d to %d", lines[0].number, lines[len(lines)-1].number)
}

// submit saves one chunk, up to the first wave in which a line fails. Its error is that of the progress file.
func (j *Job) submit(ctx context.Context, progress *progressFile, place int, lines []line) ([]outcome, error) {
	record := chunk{Place: place, Count: len(lines), Digest: digest(lines)}
	if place < len(progress.chunks) {
		record = progress.chunks[place]
	} else {
		for _, l := range lines {
			record.IDs = append(record.IDs, l.id())
		}
		if err := progress.write(record); err != nil {
			return nil, err
		}
	}
	outcomes := make([]outcome, len(lines))
	for _, wave := range waves(lines, j.InOrder) {
		err := j.submitWave(ctx, progress, record, lines, wave, outcomes)
		if err != nil || slices.ContainsFunc(wave, func(i int) bool { return !outcomes[i].saved }) {
			return outcomes, err
		}
	}
	return outcomes, nil
}

// outcome is zero for a line that this run has not sent.
type outcome struct {
	id      verify.ID
	saved   bool
	receipt client.Receipt
	err     error
}

// submitWave saves lines that do not depend on each other.
func (j *Job) submitWave(ctx context.Context, progress *progressFile, record chunk, lines []line, wave []int, outcomes []outcome) error {
	j.send(ctx, record, lines, wave, outcomes)
	var expired []int
	for _, i := range wave {
		if errors.Is(outcomes[i].err, client.ErrExpired) && !lines[i].ownID {
			// The outcome is known: an interrupted run's id is not in the log, and no voter will append it now.
			record.IDs[i] = client.NewID()
			expired = append(expired, i)
		}
	}
	if len(expired) == 0 {
		return nil
	}
	if err := progress.write(record); err != nil {
		return err
	}
	j.send(ctx, record, lines, expired, outcomes)
	return nil
}

func (j *Job) send(ctx context.Context, record chunk, lines []line, wave []int, outcomes []outcome) {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	var pending sync.WaitGroup
	for _, i := range wave {
		command := lines[i].command
		command.ID = record.IDs[i]
		pending.Add(1)
		done := func(receipt client.Receipt, err error) {
			outcomes[i] = outcome{command.ID, err == nil, receipt, err}
			pending.Done()
		}
		switch err := j.Client.SubmitAsync(ctx, command, done); {
		case errors.Is(err, client.ErrFull):
			done(j.Client.Submit(ctx, command)) // which waits for room
		case err != nil:
			done(client.Receipt{}, err)
		}
	}
	pending.Wait()
}
