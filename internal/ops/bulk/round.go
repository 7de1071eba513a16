package bulk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tally/client"
	"tally/ledger"
)

// round is one attempt at a file whose progress the ledger keeps. Lines count from 1, whatever their place in the text.
type round struct {
	*Job
	earlier  record // the attempts before this one
	key      ledger.Digest
	number   uint32       // 1, unless an earlier release began it
	contents []counted    // of each line, or zero if it is not known by them
	wanted   []bool       // for each line, whether this attempt sends it
	excused  map[int]bool // by their numbers in the text, the lines that overlap harmlessly
	refusals map[uint64]ledger.Result
}

// sendCounted finishes the file's newest attempt, or makes the next.
func (j *Job) sendCounted(ctx context.Context, s *Summary) error {
	rows, err := j.readRecord(ctx)
	if err != nil {
		return err
	}
	r := &round{Job: j, earlier: rows, number: 1, refusals: map[uint64]ledger.Result{}}
	var last ledger.FileProgress
	if len(rows) > 0 {
		last = rows[len(rows)-1]
	}
	switch {
	case len(rows) == 0 && j.Retry:
		err = j.notSent()
	case len(rows) == 0 && j.Batch != "":
		err = j.bindBatch(ctx)
	case len(rows) == 0, j.Retry && retriable(last):
	case finished(last), len(rows) > 1 && !j.Retry, last.Overlap == ledger.SkipOverlap:
		j.summarize(ctx, rows, r.refusals, s)
		s.Earlier = s.Done
		err = j.sentBefore(rows)
	case len(rows) == 1 && j.Retry:
		err = fmt.Errorf("%s %w, and that run is not finished. Nothing was sent, since --skip-paid sends only refused lines. "+
			"Finish it first: run this without --skip-paid", j.File.path, ErrSentBefore)
	default:
		r.earlier, r.number = rows[:len(rows)-1], last.Round
	}
	if err != nil {
		return err
	}
	r.key, r.contents = j.key(len(r.earlier)), contentsOf(j.File.lines)
	return r.send(ctx, s)
}

func (j *Job) sentBefore(rows record) error {
	var advice string
	switch last := rows[len(rows)-1]; {
	case len(rows) == 1 && !finished(last):
		advice = fmt.Sprintf("An earlier release began it with --skip-paid, and stopped before line %d. Put the lines that are not booked in a new file", j.File.lines[last.Done].number)
	case !finished(last) || retriable(last):
		advice = "To send only the lines that were refused, add --skip-paid"
	case last.Round > 1:
		advice = "An earlier release sent it more than once, and the counts are of the last time. Put any lines that are not booked in a new file"
	default:
		advice = "None of its lines is left to pay"
	}
	return fmt.Errorf("%s %w, from entry %d on, and this run has sent nothing. %s. %s", j.File.path, ErrSentBefore, rows[0].Began, advice, j.payAgain())
}

func (r *round) send(ctx context.Context, s *Summary) error {
	refused, err := r.choose(ctx)
	if err != nil {
		return err
	}
	inHistories, err := r.searchHistories(ctx)
	if err != nil {
		return err
	}
	// The first check spares the ledger a row. The second sees all that was booked before the row began, and the ledger the rest.
	choice, err := r.check(ctx, refused, inHistories, s)
	if err != nil {
		return err
	}
	begun, err := r.book(ctx, ledger.BeginFile{File: r.key, Round: r.number, Lines: uint32(len(r.wanted)), Overlap: choice})
	if err := refusedToBegin(begun, err); err != nil {
		return err
	}
	if _, err := r.check(ctx, refused, findings{partial: inHistories.partial, skipped: inHistories.skipped}, s); err != nil {
		return err
	}
	s.Earlier, s.PartlyCompared = len(r.wanted), inHistories.partial && (inHistories.resumed || r.anyAnonymous(int(begun.Done)))
	if s.PartlyCompared && r.Caution != nil {
		r.Caution()
	}
	for _, wanted := range r.wanted[min(int(begun.Done), len(r.wanted)):] {
		if wanted {
			s.Earlier--
		}
	}
	done, err := r.sendLines(ctx, begun.Done)
	if err != nil {
		// The counts matter most after an interruption, but the user should not have to wait long for them.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), min(r.Patience, 2*time.Second))
		defer cancel()
	}
	p, unread := r.askProgress(ctx, r.key)
	if unread != nil || p.Round != r.number {
		return cmp.Or(err, fmt.Errorf("the file has got to its command %d, but the outcome cannot be read: %w", done, cmp.Or(unread, ErrSentBefore)))
	}
	r.summarize(ctx, append(r.earlier, p), r.refusals, s)
	return err
}

// choose settles which lines the attempt sends: all, or the refusals that it returns.
func (r *round) choose(ctx context.Context) ([]refusal, error) {
	r.wanted = slices.Repeat([]bool{len(r.earlier) == 0}, len(r.File.lines))
	if len(r.earlier) == 0 {
		return nil, nil
	}
	refused, err := r.refusalsOf(ctx, r.earlier[len(r.earlier)-1], r.refusals)
	if errors.Is(err, client.ErrPruned) {
		return nil, fmt.Errorf("%w: no voter can read which lines were refused; put those that the earlier run listed in a new file: %s", ErrStuck, err.Error())
	} else if err != nil {
		return nil, fmt.Errorf("find out which lines were refused: %w", err)
	}
	for _, refusal := range refused {
		r.wanted[refusal.place()] = true
	}
	return refused, nil
}
