package client

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestAReadThatRunsOutOfTimeAmidATrySaysWhyItWasRefusedBefore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused, tries := fmt.Errorf("%w: that time has not come yet", ErrUnavailable), 0
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := patiently(ctx, new(Reader), time.Minute, func(ctx context.Context) (none struct{}, _ error) {
			if tries++; tries == 1 {
				return none, refused
			}
			<-ctx.Done()
			return none, explain(ctx, "a", ctx.Err())
		})
		if !errors.Is(err, refused) || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}
