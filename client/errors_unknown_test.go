package client

import (
	"context"
	"errors"
	"testing"
)

func TestAnUnknownOutcomeMatchesNoErrorThatMeansNotSaved(t *testing.T) {
	for _, cause := range []error{ErrUnavailable, ErrPruned, ErrFull, ErrClosed, ErrExpired, ErrClash, ErrInvalid, ErrDenied, ErrNotFound} {
		if err := unknownf("%w", cause); !errors.Is(err, ErrUnknown) || errors.Is(err, cause) || errors.Is(err, ErrUnavailable) {
			t.Errorf("%q does not say only that the outcome is unknown", err)
		}
	}
	for _, cause := range []error{context.Canceled, context.DeadlineExceeded, ErrConflict} {
		if err := unknownf("%w", cause); !errors.Is(err, cause) {
			t.Errorf("%q hides its cause", err)
		}
	}
}
