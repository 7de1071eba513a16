package bulk

import (
	"bytes"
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
	r := idRun{Job: j, progress: progress, s: s, before: before.Size, seen: before.Size, mayHandOver: j.canHandOver(progress), finishes: progress.unfinished()}
	r.recorded, r.counted = progress.recorded(), progress.handedOver != verify.Hash{}
	err = eachChunk(j.File.lines, progress.chunks, func(place, start int, lines []line) (int, error) { return r.take(ctx, place, start, lines) })
	switch {
	case err == nil && len(r.rest) > 0:
		return j.sendRest(ctx, progress.token, r.rest, s)
	case err != nil || r.finishes || s.Earlier == 0:
		return err
	}
	return j.sentByIDs(s)
}

// idRun is one run over a file that goes by ids.
type idRun struct {
	*Job
	progress *progressFile
	s        *Summary
	before   uint64 // the log's size when it began
	seen     uint64 // the size that it has at least, by the receipts
	finishes bool   // It is more than a repeat.
	recorded int    // how many lines earlier runs gave ids
	counted  bool   // An earlier run may have sent lines under the ledger's count.

	mayHandOver, handsOver bool
	rest                   []int // the places of the lines that are left to the ledger's count
}

// take deals with a chunk that starts with these lines, and says how many it has.
func (r *idRun) take(ctx context.Context, place, start int, lines []line) (int, error) {
	resumed := place < len(r.progress.chunks)
	if resumed && r.progress.chunks[place].Done {
		r.s.Earlier += len(lines)
		r.s.add(r.progress.chunks[place])
		return len(lines), nil
	}
	if err := r.handOver(ctx); err != nil {
		return 0, err
	}
	var outcomes []outcome
	var err error
	switch {
	case !r.handsOver:
		outcomes, err = r.submit(ctx, place, lines)
	case resumed:
		outcomes, err = r.withdraw(ctx, r.progress, r.progress.chunks[place], lines)
	default:
		outcomes = slices.Repeat([]outcome{{withdrawn: true}}, len(lines))
	}
	saved, unreadable := countSaved(lines, outcomes)
	r.s.add(saved)
	withdrawn := 0
	for i, o := range outcomes {
		if o.withdrawn {
			r.rest, withdrawn = append(r.rest, start+i), withdrawn+1
		} else if o.saved && o.receipt.Index < r.before {
			r.s.Earlier++
		} else if result, _ := ledger.ParseResult(o.receipt.Result); !r.File.forLedger || result.Code != ledger.Duplicate {
			r.finishes = true
		}
	}
	switch err := cmp.Or(err, unreadable); {
	case err != nil:
		return 0, err
	case saved.Count+withdrawn < len(outcomes):
		return 0, r.stop(ctx, start, outcomes)
	case withdrawn > 0:
		return len(outcomes), nil
	}
	r.report(r.s.Done)
	saved.Place, saved.Digest, saved.Done, saved.Cluster = place, r.progress.chunks[place].Digest, true, r.progress.header.Cluster
	return len(outcomes), r.progress.write(saved)
}

// handOver finds out, before each chunk, whether the ledger has begun to count.
func (r *idRun) handOver(ctx context.Context) (err error) {
	if !r.mayHandOver || r.handsOver {
		return nil
	}
	if r.handsOver, err = r.ledgerCounts(ctx); err != nil || !r.handsOver {
		return err
	}
	return r.progress.writeHandedOver(r.commands)
}

func (j *Job) sentByIDs(s *Summary) error {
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
	err = eachChunk(j.File.lines, progress.chunks, func(place, _ int, lines []line) (int, error) {
		if place < len(progress.chunks) && progress.chunks[place].Digest != digest(lines) {
			return 0, changed(span(lines))
		}
		done := place < len(progress.chunks) && progress.chunks[place].Done
		needsIDs, chunks = needsIDs || !done && slices.ContainsFunc(lines, func(l line) bool { return !l.ownID && !l.referenced }), place+1
		return len(lines), nil
	})
	if err == nil && (chunks < len(progress.chunks) || cmp.Or(progress.handedOver, j.commands) != j.commands) {
		err = changed("towards its end")
	}
	return needsIDs, err
}

func span(lines []line) string {
	return fmt.Sprintf("in lines %d to %d", lines[0].number, lines[len(lines)-1].number)
}

// submit saves a chunk that starts with these lines, up to the first wave in which a line fails.
// It gives an outcome for each line of the chunk, and no line's failure as its error.
func (r *idRun) submit(ctx context.Context, place int, lines []line) ([]outcome, error) {
	var record chunk
	resumed := place < len(r.progress.chunks)
	if resumed {
		record = r.progress.chunks[place]
	} else {
		lines = lines[:cut(lines, r.InOrder)]
		record = chunk{Place: place, Count: len(lines), Digest: digest(lines)}
		for _, l := range lines {
			record.IDs = append(record.IDs, l.id())
		}
	}
	if !resumed || record.Withdrawn != nil { // A successor from before the switch takes withdrawn ids again.
		record.Withdrawn = nil
		if err := r.progress.write(record); err != nil {
			return nil, err
		}
	}
	p := r.plan(ctx, lines, record.IDs, resumed)
	err := p.follow(func(wave []int) error { return r.submitWave(ctx, r.progress, record, lines, wave, p.outcomes) })
	r.seen = p.seen
	if err == nil && resumed {
		r.recall(ctx, record, lines, p.outcomes)
	}
	for _, i := range p.overtaken {
		r.s.Overtaken = append(r.s.Overtaken, lines[i].number)
	}
	slices.Sort(r.s.Overtaken)
	return p.outcomes, err
}

func (r *idRun) plan(ctx context.Context, lines []line, ids []verify.ID, resumed bool) *plan {
	p := newPlan(lines, r.InOrder, r.seen, resumed)
	p.funds = func(account uint64, debits []int64) (int64, error) {
		return r.fundsAt(ctx, account, debits, client.Freshness{MinIndex: p.seen})
	}
	p.spent = func(place int) (bool, error) {
		l := lines[place]
		l.command.ID, l.ownID = ids[place], l.ownID || resumed
		if !l.ownID && !l.referenced {
			return false, nil
		}
		return r.isSpent(ctx, l, client.Freshness{MinIndex: p.seen})
	}
	return p
}

// outcome has no id for a line that this run has not sent.
type outcome struct {
	id      verify.ID
	saved   bool
	receipt client.Receipt
	err     error
	// cutShort says that the run had stopped waiting, so err is no word of the voters.
	cutShort bool
	// withdrawn says that no id will ever save the line.
	withdrawn bool
	// absent says that the log lacks the id which an earlier run recorded for the line.
	absent bool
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
	ctx, advanced, stop := j.whileAdvancing(ctx)
	defer stop()
	var pending sync.WaitGroup
	for _, i := range wave {
		command := lines[i].command
		command.ID = record.IDs[i]
		if lines[i].ownID && lines[i].isLedgers {
			command.Data = ledger.NameOwner(command.Data, j.Client.Name())
		}
		pending.Add(1)
		done := func(receipt client.Receipt, err error) {
			outcomes[i] = outcome{id: command.ID, saved: err == nil, receipt: receipt, err: err, cutShort: ctx.Err() != nil}
			advanced()
			pending.Done()
		}
		switch err := j.Client.SubmitAsync(ctx, command, done); {
		case errors.Is(err, client.ErrFull):
			done(j.Client.Submit(ctx, command)) // which waits for room
		case err != nil:
			done(client.Receipt{}, cmp.Or(context.Cause(ctx), err))
		}
	}
	pending.Wait()
	for _, i := range wave {
		// An earlier release sent an open as it stands in the file.
		if l, o := lines[i], &outcomes[i]; errors.Is(o.err, client.ErrClash) && l.ownID && l.isLedgers &&
			!bytes.Equal(ledger.NameOwner(l.command.Data, j.Client.Name()), l.command.Data) {
			o.receipt, o.err = j.Client.Submit(ctx, l.command)
			o.saved = o.err == nil
			advanced()
		}
	}
}
