package load

import (
	"context"
	"fmt"
	"testing"

	"tally/client"
	"tally/internal/testing/lab/record"
)

func TestAnUnknownOutcomeIsNeverTakenForARefusal(t *testing.T) {
	for err, want := range map[error]record.Failure{
		fmt.Errorf("%w: %w", client.ErrUnknown, client.ErrFull): record.Unknown,
		client.ErrExpired: record.Expired,
		client.ErrFull:    record.Full,
		client.ErrPruned:  record.Unavailable,
		context.Canceled:  record.Other,
	} {
		if got := failureOf(err); got != want {
			t.Errorf("%v counts as %v, want %v", err, got, want)
		}
	}
}
