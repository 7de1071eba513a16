package cli

import (
	"strings"
	"testing"
	"time"
)

func TestInitRefusesAHorizonThatFillsTheIDWindow(t *testing.T) {
	for _, c := range []struct {
		horizon time.Duration
		rate    int
		refusal string
	}{
		{10 * time.Minute, targetRate, ""},
		{11 * time.Minute, targetRate, "use up in 10m29s"},
		{time.Hour, targetRate, "never pass 6990 a second"},
		{time.Hour, 6990, ""},
		{time.Hour, 0, "--rate"},
		{0, targetRate, "--horizon"},
	} {
		if err := checkHorizon(c.horizon, c.rate); (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%v at %d a second: got %v, want %q", c.horizon, c.rate, err, c.refusal)
		}
	}
}
