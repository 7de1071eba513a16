package bulk

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// A file that went by ids under rules 1 is finished under the ledger's count, once there is one.
// Otherwise the ledger would neither remember its remaining lines, nor hold them against those of other files.

// withdrawal is logged under a recorded id in place of its line, which can then never be saved under it.
var withdrawal = line{command: client.Command{Data: []byte("tally bulk: this id is withdrawn"), Opaque: true}}

// rest describes the lines that are left of such a file.
type rest struct {
	of     *File
	places []int
	saved  map[ledger.Digest]int // counts the file's other lines, which look like payments made in another way
}

func (j *Job) restAt(places []int) *rest {
	r := &rest{of: j.File, places: places, saved: map[ledger.Digest]int{}}
	for place, l := range j.File.lines {
		if _, left := slices.BinarySearch(places, place); !left && l.isLedgers {
			r.saved[ledger.ContentsOf(l.parsed())]++
		}
	}
	return r
}

// left gives the lines that are left once so many are done.
func (r *rest) left(done int) Lines { return r.of.linesAt(r.places[done:]) }

// checkNoneLost stops the rest of a file if another may have paid some of it since the switch, and the ledger has forgotten that.
// The user's --new is no answer: it was given before, when the file was begun.
func (r *round) checkNoneLost(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	lost, _, err := client.AskLedger[bool](ctx, r.Client.Reader, ledger.LostQuery(r.key), client.Freshness{Barrier: true})
	if lost || errors.Is(err, client.ErrInvalid) { // The third release cannot say.
		return r.unseenSince(0)
	}
	return err
}

// canHandOver says whether the ledger should count the lines that are left, as soon as it can.
func (j *Job) canHandOver(progress *progressFile) bool {
	_, hasID := find(j.File.lines, line.hasID)
	_, hasAnonymous := find(j.File.lines[progress.settled():], line.anonymous)
	return !hasID && (hasAnonymous || progress.handedOver != verify.Hash{})
}

// withdraw settles for each line of an interrupted chunk that it is saved, or that its id never will be.
func (j *Job) withdraw(ctx context.Context, progress *progressFile, record chunk, lines []line) ([]outcome, error) {
	outcomes, known := make([]outcome, len(lines)), len(record.Withdrawn)
	var open, taken []int
	for i := range lines {
		if outcomes[i].withdrawn = slices.Contains(record.Withdrawn, i); !outcomes[i].withdrawn {
			open = append(open, i)
		}
	}
	j.send(ctx, record, slices.Repeat([]line{withdrawal}, len(lines)), open, outcomes)
	for _, i := range open {
		if o := outcomes[i]; o.saved || errors.Is(o.err, client.ErrExpired) {
			outcomes[i], record.Withdrawn = outcome{withdrawn: true}, append(record.Withdrawn, i)
		} else if errors.Is(o.err, client.ErrClash) {
			taken = append(taken, i)
		}
	}
	j.send(ctx, record, lines, taken, outcomes) // for their receipts
	if len(record.Withdrawn) == known {
		return outcomes, nil
	}
	record.Cluster = progress.header.Cluster
	return outcomes, progress.write(record)
}

// sendRest sends the lines that no id has saved as a counted file of their own, and adds their outcome to s.
func (j *Job) sendRest(ctx context.Context, token string, places []int, s *Summary) error {
	file := &File{path: j.File.path, forLedger: true}
	for _, place := range places {
		file.lines = append(file.lines, j.File.lines[place])
	}
	commands, before := digest(file.lines), s.Done
	left := Job{
		Client: j.Client, File: file, Again: j.Waived(), Patience: j.Patience, Caution: j.Caution,
		Retry:    j.Retry && s.RefusedCount == 0, // It would leave out the lines that were refused under their ids.
		New:      j.New,                          // Other files may have paid these lines since the run began, and be forgotten.
		Report:   func(done, _ int) { j.report(before + done) },
		commands: sha256.Sum256(fmt.Appendf(nil, "tally bulk rest\n%s\n%v\n%v", token, j.commands, commands)),
		rest:     j.restAt(places),
	}
	var its Summary
	err := left.sendCounted(ctx, &its)
	if errors.Is(err, ErrSentBefore) && s.RefusedCount > 0 {
		err = j.sentByIDs(s)
	} else if errors.Is(err, ErrUnseen) && !its.Started {
		err = fmt.Errorf("%w. This concerns only the lines that are left (%v): look whether another file has paid one since this file was begun", err, j.File.linesAt(places))
	}
	s.Done, s.Earlier, s.Booked, s.BookedBefore = s.Done+its.Done, s.Earlier+its.Earlier, s.Booked+its.Booked, s.BookedBefore+its.BookedBefore
	s.PartlyCompared = s.PartlyCompared || its.PartlyCompared
	s.Refused, s.RefusedCount, s.Overlaps = append(s.Refused, its.Refused...), s.RefusedCount+its.RefusedCount, append(s.Overlaps, its.Overlaps...)
	return err
}
