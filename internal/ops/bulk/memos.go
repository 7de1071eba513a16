package bulk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/ledger"
)

// Of the lines that have one name, only the memos in the log say which are paid.

// memoOfLine is a line's name and the hash of its memo.
type memoOfLine struct {
	name ledger.Digest
	memo [sha256.Size]byte
}

// matchMemos chooses anew which lines of each name are left, so that a line whose own memo is in the log is not among them.
func (j *Job) matchMemos(ctx context.Context, state standing, left []uint32) ([]uint32, error) {
	// The first lines of a name were taken for the booked ones.
	groups := slices.DeleteFunc(j.alikeAmong(left), func(places []uint32) bool { return isLeft(left, places[0]) })
	if len(groups) == 0 {
		return left, nil
	}
	unpaid := map[ledger.Digest]int{}
	for _, places := range groups {
		unpaid[j.names[places[0]]] = 0
	}
	booked, err := j.readMemos(ctx, state, unpaid)
	if errors.Is(err, client.ErrPruned) {
		return nil, fmt.Errorf("%s %w, and %s. Some lines, first line %d, differ from others only in their memos, and the entries that show which are paid are gone. "+
			"Give such lines the same memo", j.File.Name, ErrAlike, j.nothingSent(), j.line(groups[0][0]).Row)
	} else if err != nil {
		return nil, fmt.Errorf("read which of the lines that differ only in their memos are paid: %w", err)
	}
	left = slices.DeleteFunc(left, func(place uint32) bool {
		_, doubted := unpaid[j.names[place]]
		if doubted {
			unpaid[j.names[place]]++
		}
		return doubted
	})
	for _, places := range groups {
		name := j.names[places[0]]
		unmatched := slices.DeleteFunc(slices.Clone(places), func(place uint32) bool {
			if place < state.Unlisted {
				return true
			}
			key := memoOfLine{name, sha256.Sum256(j.line(place).Memo)}
			if booked[key] == 0 {
				return false
			}
			booked[key]--
			return true
		})
		left = append(left, unmatched[len(unmatched)-unpaid[name]:]...) // Any before those have had their memos edited.
	}
	slices.Sort(left)
	return left, nil
}

// checkPaidMemos stops a file from which paid lines were taken out, though equal ones with other memos remain and would pass for them.
// Memos may change, so it takes proof: with those lines put back, the file is that of the batch's newest run.
func (j *Job) checkPaidMemos(ctx context.Context, state standing, left []uint32) error {
	if had := int(state.Booked) + int(state.Lines-state.Done+state.Refused); had <= len(j.names) {
		return nil
	}
	names := map[ledger.Digest]int{}
	for place := range uint32(len(j.names)) {
		if _, reference := ledger.Unwrap(j.line(place).Command()); reference.Text == "" && !isLeft(left, place) {
			names[j.names[place]] = 0
		}
	}
	if len(names) == 0 {
		return nil
	}
	missing, err := j.readMemos(ctx, state, names)
	if errors.Is(err, client.ErrPruned) {
		return fmt.Errorf("%s %w, and %s. It has fewer lines than before, and the entries that show whether those were paid are not in reach. "+
			"Run it again when the archive is back, or put those lines back", j.File.Name, ErrAlike, j.nothingSent())
	} else if err != nil {
		return fmt.Errorf("read the memos of the paid lines: %w", err)
	}
	whole, row := slices.Clone(j.names), 0
	strangers := map[ledger.Digest]int{} // a row of each name whose memo is not a paid one
	for place, name := range j.names {
		line := j.line(uint32(place))
		if key := (memoOfLine{name, sha256.Sum256(line.Memo)}); missing[key] > 0 {
			missing[key]--
		} else if strangers[name] == 0 {
			strangers[name] = line.Row
		}
	}
	for key, count := range missing {
		if whole = append(whole, slices.Repeat([]ledger.Digest{key.name}, count)...); count > 0 && (row == 0 || strangers[key.name] < row) {
			row = strangers[key.name]
		}
	}
	if row == 0 || ledger.FileDigest(whole) != state.File {
		return nil
	}
	return fmt.Errorf("%s %w, and %s. An equal line with another memo was paid and taken out, so line %d would pass for paid. "+
		"Put each paid line back, with the memo that tally history shows", j.File.Name, ErrChanged, j.nothingSent(), row)
}

// entryReads are asked at a time.
const entryReads = 64

// readMemos counts the memos of the listed lines that have one of some names.
func (j *Job) readMemos(ctx context.Context, state standing, names map[ledger.Digest]int) (map[memoOfLine]int, error) {
	listed, err := j.listBooked(ctx, j.Batch, state.BatchState)
	if err != nil {
		return nil, err
	}
	if j.chainWith(state.Unlisted, listed) != state.Paid {
		return nil, errMoved
	}
	var mu sync.Mutex
	memos := map[memoOfLine]int{}
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(entryReads)
	for _, line := range listed {
		if _, wanted := names[line.Name]; !wanted {
			continue
		}
		reading.Go(func() error {
			ctx, cancel := j.Cluster.WithPatience(ctx, j.Patience)
			defer cancel()
			found, err := j.Cluster.Entry(ctx, line.Entry, client.Freshness{MinIndex: line.Entry + 1})
			mu.Lock()
			defer mu.Unlock()
			memos[memoOfLine{line.Name, found.Entry.Digest().Hash}]++
			return err
		})
	}
	return memos, reading.Wait()
}
