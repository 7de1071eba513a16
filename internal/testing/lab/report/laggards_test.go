package report

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/lab/record"
)

func TestEveryStoppedLearnerIsNamedAndTheSlowestOthers(t *testing.T) {
	t.Parallel()
	l := lags{"early": {{0, time.Minute}}}
	for i := range 7 {
		l["stuck"+strconv.Itoa(i)] = []lag{{time.Second, 1005 * ms}, {2 * time.Second, never}, {3 * time.Second, never}}
		l["slow"+strconv.Itoa(i)] = []lag{{time.Second, 3 * time.Second}, {2 * time.Second, 4500*ms + time.Duration(i)*ms}}
	}
	var text strings.Builder
	(&Report{Laggards: l.laggards(time.Second)}).printLaggards(&text)
	rows := strings.Split(strings.TrimSpace(text.String()), "\n")[1:]
	if len(rows) != 7+namedLaggards || rows[0] != "stuck0\t-\t2.0\t-" || rows[7] != "slow6\t2506.0\t2.0\t2000.0" {
		t.Error(text.String())
	}
}

func TestALaggardsHoldIsCounted(t *testing.T) {
	t.Parallel()
	if named := heldRun(func([]record.Command) {}).Laggards; len(named) != 1 || Figure(named[0].Lag) != "3500.0" {
		t.Errorf("got %+v", named)
	}
}
