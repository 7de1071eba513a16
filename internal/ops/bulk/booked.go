package bulk

import (
	"context"
	"fmt"
	"slices"

	"tally/ledger"
)

func chainOf(names []ledger.Digest) (chain ledger.Digest) {
	for _, name := range names {
		chain = ledger.Chain(chain, name)
	}
	return chain
}

// chainWith is the chain of the file's first lines, and then of some that are listed.
func (j *Job) chainWith(first uint32, listed []ledger.BookedLine) ledger.Digest {
	chain := chainOf(j.names[:min(int(first), len(j.names))])
	for _, line := range listed {
		chain = ledger.Chain(chain, line.Name)
	}
	return chain
}

func placesFrom(first, end int) []uint32 {
	places := make([]uint32, end-first)
	for i := range places {
		places[i] = uint32(first + i)
	}
	return places
}

// findUnbooked gives the places of the lines that are left, and the chain of all the others.
func (j *Job) findUnbooked(ctx context.Context, state ledger.BatchState) (paid ledger.Digest, left []uint32, _ error) {
	booked, lines := int(state.Booked), len(j.names)
	if state.File == j.digest && booked == lines && !state.Open {
		return paid, nil, nil // No run will need the chain, and its list may be forgotten.
	}
	// Mostly the booked lines are the file's first ones, and then nothing needs to be listed.
	if paid = chainOf(j.names[:min(booked, lines)]); paid == state.Paid && booked <= lines {
		return paid, placesFrom(booked, lines), nil
	}
	listed, err := j.listBooked(ctx, j.Batch, state)
	if err != nil {
		return paid, nil, err
	}
	unlisted := min(int(state.Unlisted), lines)
	paid = j.chainWith(state.Unlisted, listed)
	unmatched := make(map[ledger.Digest]uint32, len(listed))
	for _, line := range listed {
		unmatched[line.Name]++
	}
	switch {
	case paid == state.Paid:
	case unlisted > 0:
		return paid, nil, fmt.Errorf("%s %w, or not in their order, and %s. The batch %s is closed, and the ledger no longer lists its first %d lines. "+
			"Put them first, in the order in which they were paid, or pay only new lines under another name", j.File.Name, ErrChanged, j.nothingSent(), j.Batch, state.Unlisted)
	default:
		return paid, nil, errMoved
	}
	for place := unlisted; place < lines; place++ {
		if name := j.names[place]; unmatched[name] > 0 {
			unmatched[name]--
		} else {
			left = append(left, uint32(place))
		}
	}
	changed := slices.DeleteFunc(listed, func(line ledger.BookedLine) bool {
		if unmatched[line.Name] == 0 {
			return true
		}
		unmatched[line.Name]--
		return false
	})
	if len(changed) > 0 {
		return paid, nil, j.stopForChanges(ctx, changed, left)
	}
	return paid, left, nil
}

// listBooked gives the lines that a state counts and still lists. The list only grows, so later answers serve.
func (j *Job) listBooked(ctx context.Context, batch string, state ledger.BatchState) ([]ledger.BookedLine, error) {
	count := int(state.Booked) - int(state.Unlisted)
	listed := make([]ledger.BookedLine, 0, min(max(count, 0), len(j.names)))
	for len(listed) < count {
		answer, err := j.ask(ctx, ledger.BookedLinesQuery(batch, state.Unlisted+uint32(len(listed))))
		if err != nil {
			return nil, fmt.Errorf("list the lines that the batch %s has paid: %w", batch, err)
		}
		page, err := ledger.ParseBookedLines(answer)
		if err != nil || len(page) == 0 {
			return nil, errMoved // They were forgotten meanwhile.
		}
		listed = append(listed, page[:min(len(page), count-len(listed))]...)
	}
	return listed, nil
}

// maxDescribed bounds the entries that are read for one message.
const maxDescribed = 20

// stopForChanges names the paid lines that the file lacks, each beside the unpaid line that it has most likely become.
func (j *Job) stopForChanges(ctx context.Context, changed []ledger.BookedLine, left []uint32) error {
	ctx, cancel := context.WithTimeout(ctx, j.Patience)
	defer cancel()
	j.summary.Changed = make([]Change, len(changed))
	var paid []paidLine
	for i, line := range changed {
		change := &j.summary.Changed[i]
		if change.Index = line.Entry; i >= maxDescribed {
			continue
		}
		// If the entry cannot be read now, its index alone names the line.
		if sent, is := j.commandAt(ctx, line.Entry).(ledger.RunLine); is {
			change.WasLine, change.Was = int(sent.Place), ledger.Describe(sent.Command)
			paid = append(paid, paidLine{Change: change, traits: traitsOf(change.WasLine, sent.Command)})
		}
	}
	for _, place := range left {
		line := j.line(place)
		traits := traitsOf(line.Row, line.Command())
		for i := range paid {
			if p := &paid[i]; p.traits.likeness(traits) > p.best {
				p.best, p.Line, p.Now = p.traits.likeness(traits), line.Row, ledger.Describe(line.Command())
			}
		}
	}
	return fmt.Errorf("%s %w, and %s. It lacks %d, first this: %v. Put each back as it was paid; a correction is a payment of its own. "+
		"If this is another file, give --batch another name", j.File.Name, ErrChanged, j.nothingSent(), len(changed), j.summary.Changed[0])
}

// paidLine is a change, with the likeness of the best line so far.
type paidLine struct {
	*Change
	traits traits
	best   int
}

// traits are what a line may keep when it is edited.
type traits struct {
	row       int
	reference string
	contents  ledger.Digest
	accounts  [2]uint64
}

func traitsOf(row int, command ledger.Command) traits {
	plain, reference := ledger.Unwrap(command)
	t, _ := plain.(ledger.Transfer)
	return traits{row, reference.Text, ledger.ContentsOf(plain), [2]uint64{t.From, t.To}}
}

func (t traits) likeness(other traits) (score int) {
	for weight, same := range [...]bool{
		t.row == other.row,
		t.accounts == other.accounts && t.accounts != [2]uint64{},
		t.contents == other.contents,
		t.reference == other.reference && t.reference != "",
	} {
		if same {
			score += 1 << weight
		}
	}
	return score
}
