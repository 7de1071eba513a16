package calibrate

import (
	"testing"
	"time"
)

func TestNoRoundTripIsShorterThanAskedFor(t *testing.T) {
	for _, path := range []Path{Dialer, Proxy} {
		result, err := Trial{path, 8 * time.Millisecond, 3, 1000, 500}.Run(t.Context(), 200*time.Millisecond)
		if err != nil || result.Least < 0 || result.P99 < result.Least {
			t.Errorf("%s: got %+v, %v", path, result, err)
		}
	}
}
