package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/verify"
)

// recall finds out what an earlier run did with the lines that this one has not reached, if it stops at a line that cannot be saved.
// That run may have had other waves. Only ids that the log holds are sent, for their receipts.
func (r *idRun) recall(ctx context.Context, record chunk, lines []line, outcomes []outcome) {
	if slices.ContainsFunc(outcomes, func(o outcome) bool { return o.err != nil && !errors.Is(o.err, client.ErrExpired) && !isFault(o.err) }) {
		return
	}
	logged := make([]bool, len(outcomes))
	asking, failed := errgroup.WithContext(ctx)
	asking.SetLimit(atOnce)
	for i, o := range outcomes {
		if o.saved || o.err != nil || failed.Err() != nil {
			continue
		}
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(failed, r.Patience)
			defer cancel()
			_, err := r.Client.Lookup(ctx, record.IDs[i], client.Freshness{MinIndex: r.seen})
			if logged[i], outcomes[i].absent = err == nil, errors.Is(err, client.ErrNotFound); outcomes[i].absent {
				return nil
			}
			return err
		})
	}
	_ = asking.Wait() // The lines with no answer are in doubt.
	var found []int
	for i := range logged {
		if logged[i] {
			found = append(found, i)
		}
	}
	r.send(ctx, record, lines, found, outcomes)
}

// isFault says that a line must be mended before it can be saved.
func isFault(err error) bool {
	return errors.Is(err, client.ErrClash) || errors.Is(err, client.ErrInvalid)
}

// stop explains why a chunk, whose first command is at start, was not saved whole. If the same command would stop
// there again, it names what became of every line that is not done. Waves do not follow the file's order,
// so "from here on" would be wrong in both directions.
func (r *idRun) stop(ctx context.Context, start int, outcomes []outcome) error {
	first := slices.IndexFunc(outcomes, func(o outcome) bool { return o.err != nil })
	named := func(i int) error {
		return fmt.Errorf("%s line %d: %w", r.File.path, r.File.lines[start+i].number, outcomes[i].err)
	}
	asking, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	now, err := r.Client.Certificate(asking, client.Freshness{})
	if err != nil {
		return errors.Join(named(first), err)
	}
	unsaved := slices.Clone(r.rest)
	var faulty, inDoubt []int
	refused := map[int]bool{} // for their ids' age
	for place := start; place < len(r.File.lines); place++ {
		l, i := r.File.lines[place], place-start
		var o outcome
		if i < len(outcomes) {
			o = outcomes[i]
		}
		switch {
		case o.saved:
		case o.withdrawn:
			unsaved = append(unsaved, place)
		case o.err == nil && place < r.recorded && (!o.absent || !l.ownID && !l.referenced): // An earlier run may have got further.
			inDoubt = append(inDoubt, place)
		case errors.Is(o.err, client.ErrExpired) && !l.ownID: // Its id was new, and the next run makes another.
			return named(i)
		case o.err == nil, errors.Is(o.err, client.ErrExpired):
			unsaved, refused[place] = append(unsaved, place), o.err != nil
		case isFault(o.err):
			unsaved, faulty = append(unsaved, place), append(faulty, place)
		case errors.Is(o.err, client.ErrUnknown) && !o.cutShort && !takesID(now, o.id):
			inDoubt = append(inDoubt, place)
		default:
			return named(i)
		}
	}
	if r.counted { // That no id saved a line says nothing of that.
		unsaved, faulty, inDoubt = nil, nil, slices.Sorted(slices.Values(append(inDoubt, unsaved...)))
	}
	expired, unasked := r.expiredAmong(ctx, unsaved, refused, now)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	r.s.Unsaved, r.s.Expired, r.s.InDoubt = r.File.linesAt(unsaved), r.File.linesAt(expired), r.File.linesAt(inDoubt)
	var advice strings.Builder
	for _, a := range []struct {
		lines Lines
		text  string
	}{
		{r.s.Unsaved, "Put the commands in these lines, and no others, in a new file, with the ids that they have: %v."},
		{r.s.Expired, "Only in these, whose ids are too old ever to be saved, put a reference or a new id in place of the id: %v."},
		{r.File.linesAt(unasked), "The ids in these may be too old as well, but no voter answered for them; if so, the new file will stop and name them: %v."},
		{r.File.linesAt(faulty), "Mend these there: %v."},
		{r.s.InDoubt, "These may be saved, and the voters cannot say; look in the accounts' histories, or in the log with tally tail, before you send them again: %v."},
	} {
		if len(a.lines) > 0 {
			fmt.Fprintf(&advice, "\n"+a.text, a.lines)
		}
	}
	// The cause is not wrapped, so that it does not choose the exit code.
	return fmt.Errorf("%w: %s%s", ErrStuck, named(first).Error(), &advice)
}

func takesID(now *verify.Certificate, id verify.ID) bool {
	return now.Forgotten < id.Time() && id.Time() <= now.Time+time.Minute.Milliseconds()
}

// expiredAmong gives the places whose own ids a voter says will never be saved, and those for which none answered.
// Any other line is safe to send under its id.
func (j *Job) expiredAmong(ctx context.Context, places []int, refused map[int]bool, now *verify.Certificate) (expired, unanswered []int) {
	ctx, advanced, stop := j.whileAdvancing(ctx)
	defer stop()
	answers := make([]error, len(places))
	var asking errgroup.Group
	asking.SetLimit(atOnce)
	for i, place := range places {
		switch l := j.File.lines[place]; {
		case refused[place]:
			answers[i] = client.ErrExpired
		case !l.ownID || l.command.ID.Time() > now.Forgotten:
		case ctx.Err() != nil:
			answers[i] = ctx.Err()
		default:
			asking.Go(func() error {
				if _, answers[i] = j.Client.Lookup(ctx, l.command.ID, client.Freshness{MinIndex: now.Size}); !isSilence(answers[i]) {
					advanced()
				}
				return nil
			})
		}
	}
	_ = asking.Wait() // none fails
	for i, answer := range answers {
		if errors.Is(answer, client.ErrExpired) {
			expired = append(expired, places[i])
		} else if isSilence(answer) {
			unanswered = append(unanswered, places[i])
		}
	}
	return expired, unanswered
}

func isSilence(err error) bool {
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrFull) || errors.Is(err, context.Canceled)
}
