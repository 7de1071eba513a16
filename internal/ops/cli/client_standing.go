package cli

import (
	"context"
	"errors"
	"fmt"

	"tally/client"
	"tally/internal/ops/standing"
	"tally/ledger"
)

// exitWaiting means that the command is saved, and has moved nothing yet.
const exitWaiting = 10

func errWaits(entry uint64) error {
	return withExit(exitWaiting, fmt.Errorf("the command has moved nothing yet: it waits in entry %d, until its approver runs: tally approve %d\n"+
		"To learn its outcome, send it again with the same reference", entry, entry))
}

// fate is how the command of an entry stands now.
type fate struct {
	// record is the entry to show: the command's own, or the approval that has booked it since.
	record client.Record
	// unpaid is nil if it is booked.
	unpaid error
	// retry says how to try again, where the entry's refusal is the last word.
	retry error
}

// fateOf starts from an entry's result. isNew says that the result is of this moment, as that of a new id is.
func fateOf(ctx context.Context, r *client.Reader, record client.Record, isNew bool, fresh client.Freshness) fate {
	v := viewRecord(r.Trust().History().Genesis(), record)
	if !v.refused() {
		return fate{record: record}
	}
	then := fate{record, v.refusal(), v.howToRetry()}
	command, _ := ledger.ParseCommand(v.Command)
	_, reference := ledger.Unwrap(command)
	if _, approves := command.(ledger.Approve); approves || reference.Text == "" || isNew && v.code != ledger.ReferenceReused {
		return then
	}
	fresh.MinIndex = max(fresh.MinIndex, v.Index+1)
	now, err := standing.Of(ctx, r, v.Submitter, reference, fresh)
	switch waited := v.code == ledger.Waiting; {
	case err != nil && waited: // Not wrapped, so that the cause does not choose the exit code.
		then.unpaid = withExit(exitUnknown, fmt.Errorf("the command has waited for its approver in entry %d, and how it stands now is not known: %v", v.FirstEntry, err)) //nolint:errorlint
	case err != nil && v.code != ledger.TooOld:
		then.unpaid = errors.Join(then.unpaid, fmt.Errorf("how its reference stands now is not known: %v", err)) //nolint:errorlint
	case err != nil, waited && now.State == standing.Waiting && now.Entry == v.FirstEntry:
	case waited && now.Paid(command):
		return fate{record: now.Booking.Record}
	case waited:
		then.unpaid = withExit(exitRefused, fmt.Errorf("the command has moved nothing, and its wait in entry %d is over: it was rejected, or has expired. %s", v.FirstEntry, describeStanding(now, command)))
	case v.code == ledger.ReferenceReused && (now.State != standing.Booked || now.Entry > v.Index):
		return fate{record: record, unpaid: withExit(exitRefused, fmt.Errorf("the ledger refused entry %d: %v (another command waited under this reference). %s", v.Index, v.code, describeStanding(now, command)))}
	case now.State != standing.Unbooked && now.Entry > v.Index:
		return fate{record: record, unpaid: errors.Join(then.unpaid, errors.New(describeStanding(now, command)))}
	}
	return then
}

// describeStanding is for the sender of a try that was not booked.
func describeStanding(now standing.Standing, sent ledger.Command) string {
	switch {
	case now.Paid(sent):
		return fmt.Sprintf("A later try has paid it, in entry %d, so pay it in no other way", now.Entry)
	case now.State == standing.Booked:
		return fmt.Sprintf("Entry %d has since booked another command under its reference", now.Entry)
	case now.State == standing.Waiting:
		return fmt.Sprintf("Nothing is paid under its reference yet, but another try waits for its approver in entry %d. If that one is wrong, run: tally reject %d", now.Entry, now.Entry)
	}
	return "Nothing is paid or waits under its reference. To try it again, send it under a new id, and add the --after that its refusal then names"
}
