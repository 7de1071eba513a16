package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// sendByIDs is for files that the ledger cannot keep count of. Lines go in chunks, and a chunk's ids are durable in the
// progress file before the first is sent, so a later run sends the same ids. A line waits for the earlier lines whose order
// could change its result, with one exception: debits of one account travel together, and a voter's failure may reorder them.
func (j *Job) sendByIDs(ctx context.Context, progress *progressFile, s *Summary) error {
	needsIDs, err := j.compare(progress)
	if err != nil {
		return err
	}
	if j.File.forLedger && needsIDs {
		if err := j.claim(ctx, progress, digest(j.File.lines)); err != nil {
			return err
		}
	}
	if err := j.mark(0); err != nil {
		return err
	}
	s.Started = true
	return eachChunk(j.File.lines, progress.chunks, j.InOrder, func(place int, lines []line) error {
		if place < len(progress.chunks) && progress.chunks[place].Done {
			s.Earlier += len(lines)
		} else if err := j.submit(ctx, progress, place, lines); err != nil {
			return err
		}
		done := progress.chunks[place]
		s.Done, s.Refused, s.RefusedCount = s.Done+len(lines), append(s.Refused, done.Refused...), s.RefusedCount+len(done.Refused)
		s.BookedBefore += done.Repeated
		s.Booked = s.Done - s.RefusedCount - s.BookedBefore
		j.report(s.Done)
		return nil
	})
}

// compare holds the file against what earlier runs sent. It says whether a line that is not done has no id
// of its own, so that the log would take it twice.
func (j *Job) compare(progress *progressFile) (needsIDs bool, err error) {
	chunks := 0
	changed := func(where string) error {
		return fmt.Errorf("%s has changed %s since an earlier run sent it, and this run has sent nothing; "+
			"to resume, put it back as it was; if it is a new batch, delete %s", j.File.path, where, j.Progress)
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

// submit saves one chunk.
func (j *Job) submit(ctx context.Context, progress *progressFile, place int, lines []line) error {
	record := chunk{Place: place, Count: len(lines), Digest: digest(lines)}
	if place < len(progress.chunks) {
		record = progress.chunks[place]
	} else {
		for _, l := range lines {
			record.IDs = append(record.IDs, l.id())
		}
		if err := progress.write(record); err != nil {
			return err
		}
	}
	outcomes := make([]outcome, len(lines))
	for _, wave := range waves(lines, j.InOrder) {
		if err := j.submitWave(ctx, progress, record, lines, wave, outcomes); err != nil {
			return err
		}
	}
	done := chunk{Place: place, Count: record.Count, Digest: record.Digest, Done: true}
	for i, o := range outcomes {
		switch result, err := ledger.ParseResult(o.receipt.Result); {
		case !lines[i].isLedgers:
		case err != nil:
			return fmt.Errorf("line %d is saved as entry %d, but: %w", lines[i].number, o.receipt.Index, err)
		case result.Code == ledger.Duplicate:
			done.Repeated++
		case result.Code != ledger.OK:
			done.Refused = append(done.Refused, Refusal{lines[i].number, o.receipt.Index, result.Code.String()})
		}
	}
	return progress.write(done)
}

type outcome struct {
	receipt client.Receipt
	err     error
}

// submitWave saves lines that do not depend on each other.
func (j *Job) submitWave(ctx context.Context, progress *progressFile, record chunk, lines []line, wave []int, outcomes []outcome) error {
	for renewed := false; len(wave) > 0; renewed = true {
		j.send(ctx, record, lines, wave, outcomes)
		var expired []int
		for _, i := range wave {
			switch err := outcomes[i].err; {
			case errors.Is(err, client.ErrExpired) && !renewed && !lines[i].ownID:
				// The outcome is known: an interrupted run's id is not in the log, and no voter will append it now.
				record.IDs[i] = client.NewID()
				expired = append(expired, i)
			case err != nil:
				return fmt.Errorf("%s line %d: %w", j.File.path, lines[i].number, j.advise(ctx, record.IDs[i], err))
			}
		}
		wave = expired
		if len(wave) > 0 {
			if err := progress.write(record); err != nil {
				return err
			}
		}
	}
	return nil
}

// advise marks the errors that the same command would only meet again, and says what else to do.
func (j *Job) advise(ctx context.Context, id verify.ID, err error) error {
	switch {
	case errors.Is(err, client.ErrExpired):
		return fmt.Errorf("%w: its id %v is too old ever to be saved; put the lines from here on in a new file, with references in place of ids", ErrStuck, id)
	case errors.Is(err, client.ErrClash), errors.Is(err, client.ErrInvalid):
		return fmt.Errorf("%w: %w; put the lines that are left in a new file, with this one mended", ErrStuck, err)
	case !errors.Is(err, client.ErrUnknown) || ctx.Err() != nil:
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	if c, unread := j.Client.Certificate(ctx, client.Freshness{}); unread == nil && (id.Time() <= c.Forgotten || id.Time() > c.Time+time.Minute.Milliseconds()) {
		return fmt.Errorf("%w: %w; the voters take no id of that age; check with tally lookup %v or the account's history, "+
			"and put the lines that are missing in a new file", ErrStuck, err, id)
	}
	return err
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
			outcomes[i] = outcome{receipt, err}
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
