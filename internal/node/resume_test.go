package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"tally/verify"
)

func TestTheArchiveIsAskedUntilItAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		asked := 0
		inEachStandstill(ctx, func() verify.Certificate { return verify.Certificate{} }, func() bool {
			asked++
			return asked == 3
		})
		if asked != 3 {
			t.Fatalf("an archive that fails twice was asked %d times", asked)
		}
	})
}
