// Package standing says how a payment stands now.
//
// An entry's result tells only how it stood then. A command that waited may since be booked or rejected, one that was refused
// may be booked by a later try, and reference_reused names another command that may be booked or may only wait.
package standing

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"tally/client"
	"tally/ledger"
)

// Reader is what is needed of a [client.Reader].
type Reader interface {
	FindReference(ctx context.Context, submitter string, reference ledger.Reference, fresh client.Freshness) (client.Found, error)
	WaitOf(ctx context.Context, submitter, reference string, fresh client.Freshness) (uint64, client.Verified, error)
}

// State is that of a reference.
type State int

// A reference is in one of these states.
const (
	// Unbooked means that nothing is booked or waits under it. Any try was refused or rejected, or has expired.
	Unbooked State = iota
	Booked
	Waiting
)

// Standing is how a reference stands.
type Standing struct {
	State State
	// Entry is the one that booked it, or in which a command waits.
	Entry uint64
	// Booking is that entry, if it is Booked.
	Booking client.Found
	// Absence says, if it is Unbooked, as of which index. It is a [client.ErrNotFound].
	Absence error
}

// Of finds how a submitter's reference stands. An empty submitter is the caller.
// If the ledger cannot know, the error is [client.ErrForgotten].
func Of(ctx context.Context, r Reader, submitter string, reference ledger.Reference, fresh client.Freshness) (Standing, error) {
	found, err := r.FindReference(ctx, submitter, reference, fresh)
	if errors.Is(err, client.ErrNotFound) || errors.Is(err, client.ErrForgotten) {
		switch entry, verified, unread := r.WaitOf(ctx, submitter, reference.Text, fresh); {
		case errors.Is(unread, client.ErrInvalid): // Nothing waits before version 6 of the ledger.
		case unread != nil:
			return Standing{}, fmt.Errorf("the reference was not found, and whether it waits for approval is not known: %w", unread)
		case entry != 0:
			return Standing{State: Waiting, Entry: entry}, nil
		default: // It may have been approved between the two reads.
			found, err = r.FindReference(ctx, submitter, reference, client.Freshness{MinIndex: max(fresh.MinIndex, verified.Index)})
		}
	}
	if errors.Is(err, client.ErrNotFound) {
		return Standing{Absence: err}, nil
	} else if err != nil {
		return Standing{}, err
	}
	return Standing{State: Booked, Entry: found.Index, Booking: found}, nil
}

// Paid says that the reference is booked for this very command and date, so that sending it again would be a duplicate.
// The command may be inside a line of a file.
func (s Standing) Paid(c ledger.Command) bool {
	if s.State != Booked {
		return false
	}
	booked, err := ledger.ParseCommand(s.Booking.Entry.Command)
	if err != nil {
		return false
	}
	first, firstUnder := ledger.Unwrap(booked)
	own, ownUnder := ledger.Unwrap(c)
	return firstUnder.Date.UnixMilli() == ownUnder.Date.UnixMilli() && bytes.Equal(ledger.AppendContents(nil, first), ledger.AppendContents(nil, own))
}
