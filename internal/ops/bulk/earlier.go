package bulk

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"tally/client"
	"tally/ledger"
)

// This file compares a run's lines with the forms in which they may have been paid before.

// legsAtOnce keeps a question about a long line within a query.
const legsAtOnce = 128

// waiverFor gives what a run waives. The ledger takes a file that an earlier batch has sent only with a waiver of that batch,
// which covers every payment before it too. So it is given only if it waives no payment that the user has not.
func (j *Job) waiverFor(ctx context.Context, state ledger.BatchState, left []uint32) (uint64, error) {
	asked := max(state.Waived, min(j.WaiveBefore, j.asked))
	if state.Twin == 0 || state.Twin < asked || state.Began != 0 && state.Twin > state.Began {
		return asked, nil
	}
	var places []uint32
	var parts []ledger.Command
	for _, place := range left {
		command := j.line(place).Command()
		switch plain, reference := ledger.Unwrap(command); c := plain.(type) {
		case ledger.Legs:
			for some := range slices.Chunk(c, legsAtOnce) {
				places, parts = append(places, place), append(parts, ledger.Referenced{Reference: reference, Command: some})
			}
		default:
			if ledger.MayRepeat(plain) {
				places, parts = append(places, place), append(parts, command)
			}
		}
	}
	equals, err := j.newestEquals(ctx, len(parts), func(i int) ledger.Command { return parts[i] })
	if err != nil {
		return 0, err
	}
	if i := slices.IndexFunc(equals, func(entry uint64) bool { return entry != 0 && entry >= asked }); i >= 0 {
		return 0, fmt.Errorf("%s %w under another name, and line %d equals the payment in entry %d, so %s. Look in the history, and take out each line that is paid. "+
			"If all that equal a payment with no reference are still owed, add --waive-before %d", j.File.Name, ErrSentBefore, j.line(places[i]).Row, equals[i], j.nothingSent(), slices.Max(equals)+1)
	}
	return state.Twin + 1, nil
}

// checkFormerReferences refuses a line that is booked, or waits, under a reference which an earlier release gave it.
func (j *Job) checkFormerReferences(ctx context.Context, left []uint32) error {
	former := j.File.FormerReferences(left)
	texts := slices.Sorted(maps.Keys(former))
	tries, err := j.tries(ctx, len(texts), func(i int) string { return texts[i] })
	if err != nil {
		return err
	}
	return readEach(ctx, j.Cluster, j.Patience, len(texts), func(ctx context.Context, i int) error {
		if !isTaken(tries[i]) {
			return nil
		}
		taken, err := j.commandAt(ctx, tries[i].Entry)
		if err != nil && !errors.Is(err, client.ErrPruned) {
			return err
		}
		plain, _ := ledger.Unwrap(taken)
		for _, place := range former[texts[i]] {
			if own, _ := ledger.Unwrap(j.line(place).Command()); err != nil || ledger.ContentsOf(own) == ledger.ContentsOf(plain) {
				return fmt.Errorf("%s line %d %w, in entry %d, under %+q, which is another release's form of its reference, so %s. "+
					"Take that line out. Only if it is a further bill, give it another reference", j.File.Name, j.line(place).Row, ErrSentBefore, tries[i].Entry, texts[i], j.nothingSent())
			}
		}
		return nil
	})
}

// orderLegs gives the lines whose legs are booked, or wait, in another order, with their legs in that order.
// A batch's file may be sorted, and to the ledger that would make them another command.
func (j *Job) orderLegs(ctx context.Context, left []uint32) (map[uint32]ledger.Command, error) {
	places := slices.DeleteFunc(slices.Clone(left), func(place uint32) bool { return !j.File.HasLegs(int(place)) })
	tries, err := j.triesOfLines(ctx, places)
	if err != nil {
		return nil, err
	}
	ordered := make([]ledger.Command, len(places))
	err = readEach(ctx, j.Cluster, j.Patience, len(places), func(ctx context.Context, i int) error {
		if !isTaken(tries[i]) {
			return nil
		}
		taken, err := j.commandAt(ctx, tries[i].Entry)
		if errors.Is(err, client.ErrPruned) { // The line goes as it is written, and cannot be booked again.
			return nil
		} else if err == nil && ledger.LineName(taken) == j.names[places[i]] {
			plain, reference := ledger.Unwrap(taken)
			ordered[i] = ledger.Referenced{Reference: reference, Command: plain}
		}
		return err
	})
	byPlace := map[uint32]ledger.Command{}
	for i, command := range ordered {
		if command != nil {
			byPlace[places[i]] = command
		}
	}
	return byPlace, err
}
