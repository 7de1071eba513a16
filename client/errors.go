package client

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect/v2"
)

// Test errors with [errors.Is].
var (
	// ErrUnknown means that the command may or may not be saved. Submit it again under the same id,
	// or look the id up. After any other error, that call to submit has saved nothing.
	ErrUnknown = errors.New("outcome unknown")
	// ErrExpired means that the id is not in the log and is too old ever to get there.
	ErrExpired = errors.New("id expired")
	// ErrClash means that the id is in the log with other bytes or another submitter. That may be an earlier try
	// of the same payment, with another memo or from another credential of the owner.
	ErrClash = errors.New("id already used, perhaps by an earlier try of this command, so look it up before you use a new one")
	// ErrFull means that there is too much work in hand. Try again after a pause.
	ErrFull = errors.New("too busy")
	// ErrInvalid means that the request is malformed or too large.
	ErrInvalid = errors.New("invalid request")
	// ErrDenied means that the credential's roles do not allow the request.
	ErrDenied = errors.New("permission denied")
	// ErrNotFound means that the entry or account does not exist at the answer's verified index.
	// The whole log was searched.
	ErrNotFound = errors.New("not found")
	// ErrUnavailable means that no node could answer, or none was fresh enough.
	ErrUnavailable = errors.New("unavailable")
	// ErrPruned means that a node lacks the old entries that the answer needs, and has no archive that can give them.
	// It says nothing of whether the entry exists. It is also an [ErrUnavailable], and its text has the node's first index.
	ErrPruned = fmt.Errorf("%w: pruned", ErrUnavailable)
	// ErrUnproved means that no state hash has passed the entry, or proves accounts, yet. Ask again later.
	ErrUnproved = errors.New("result not provable yet")
	// ErrUnverified means that a node's answer failed verification.
	ErrUnverified = errors.New("answer failed verification")
	// ErrConflict means that the voters' keys have signed two histories. Stop, and save [Trust.Conflict]. It is also an [ErrUnverified].
	ErrConflict = fmt.Errorf("%w: conflict", ErrUnverified)
	// ErrClosed means that the client has been closed.
	ErrClosed = errors.New("client closed")
)

var (
	errBehind    = fmt.Errorf("%w: it is behind a membership change", ErrUnavailable)
	errAtBranch  = fmt.Errorf("%w: it is a branch, which has only balances, histories and statements; ask a learner", ErrUnavailable)
	errOlderNode = fmt.Errorf("%w: it is of an older release, which lacks this read; upgrade the nodes, or until then use their release's tally", ErrUnavailable)
)

// unknownError is [ErrUnknown] with its cause. It is never also an error that means "not saved", on which a caller would pay again.
type unknownError struct{ cause error }

func unknownf(format string, args ...any) error { return unknownError{fmt.Errorf(format, args...)} }

func (e unknownError) Error() string { return ErrUnknown.Error() + ": " + e.cause.Error() }

func (e unknownError) Is(target error) bool {
	switch target {
	case ErrUnknown:
		return true
	case ErrUnavailable, ErrPruned, ErrFull, ErrClosed, ErrExpired, ErrClash, ErrInvalid, ErrDenied, ErrNotFound:
		return false
	}
	return errors.Is(e.cause, target)
}

func (e unknownError) As(target any) bool { return errors.As(e.cause, target) }

// ended is a context's error, with its cause as text alone. The cause may be any error, such as that of another call in an errgroup.
func ended(ctx context.Context) error {
	err := ctx.Err()
	if err == nil {
		return nil
	}
	if cause := context.Cause(ctx); cause != err { //nolint:errorlint // one that wraps it has more to say
		return fmt.Errorf("%w: %s", err, cause.Error())
	}
	return err
}

// explain turns the error of a call to a node into one of this package's.
func explain(ctx context.Context, address string, err error) error {
	if ctx.Err() != nil {
		return fmt.Errorf("%w: no answer from %s: %w", ErrUnavailable, address, ended(ctx))
	}
	remote, ok := errors.AsType[*connect.Error](err)
	if !ok {
		return fmt.Errorf("node %s: %w", address, err)
	}
	kind := ErrUnavailable
	switch remote.Code() {
	case connect.CodePermissionDenied:
		kind = ErrDenied
	case connect.CodeInvalidArgument:
		kind = ErrInvalid
	case connect.CodeResourceExhausted:
		kind = ErrFull
	case connect.CodeOutOfRange:
		kind = ErrPruned
	default:
	}
	return fmt.Errorf("%w: node %s: %s", kind, address, remote.Message())
}

func unverified(err error) error {
	if err == nil || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrUnverified) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnverified, err)
}

// orLacking explains a node's error for a call that this release has added, and that no branch serves.
func (n *node) orLacking(err error) error {
	switch {
	case connect.CodeOf(err) != connect.CodeUnimplemented:
		return err
	case n.branch:
		return errAtBranch
	}
	return errOlderNode
}
