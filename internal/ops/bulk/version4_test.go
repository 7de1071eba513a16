package bulk

import (
	"strings"
	"testing"
	"time"

	"tally/ledger"
)

func TestAFileThatABatchLeftUnderVersion4GrantsNoMandateAgain(t *testing.T) {
	t.Parallel()
	const first = "type;account;name;limit\nmandate;1;carol;500\n"
	for bound, want := range map[uint64]string{1 << 20: "1 of its unpaid lines", 64: "may have sent this file"} {
		w := newWorld(t, 4)
		w.begin(4, map[string]uint64{"closed_lines": bound})
		w.want(w.jobOf("one", first), "ok")
		w.want(w.jobOf("one", first+"mandate;1;bob;1\n"), "ok")
		w.want(w.job("rent", strings.Repeat("1,3,1 ", 200)), "ok")
		w.begin(newest, nil)
		w.want(w.jobOf("two", first), want, "nothing was sent")
		w.want(w.job("fees", "1,4,1"), "ok")
		w.want(followAdvice(t, w.jobOf("two", first)), "ok, 1 booked")
	}
}

func TestAReferenceThatWasForgottenWithoutItsHashIsFoundInTheHistory(t *testing.T) {
	t.Parallel()
	for version, bounds := range map[uint64]map[string]uint64{4: nil, newest: {"dated": 0}} {
		w := newWorld(t, version)
		w.begin(version, bounds)
		w.want(w.job("january", "1,2,30,R,,2027-01-05"), "ok")
		w.pass(ledger.Remembered + time.Hour)
		w.begin(newest, nil)
		w.want(w.job("may", "1,2,30,R"), "1 of its unpaid lines")
		w.want(w.job("may", "1,2,30,R,,2027-04-01"), "1 of its unpaid lines")
		w.want(w.job("may", "1,2,30,S"), "ok, 1 booked")
	}
}

func TestRepeatsCoversTheForgottenFirstRunOfABatchOfVersion4(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4)
	w.begin(4, map[string]uint64{"closed_lines": 64})
	w.want(w.job("january", "1,2,30"), "ok")
	w.want(w.job("january", "1,2,30 1,6,7"), "ok")
	w.want(w.job("rent", strings.Repeat("1,3,1 ", 200)), "ok")
	w.begin(newest, nil)
	w.want(repeats("january", w.job("february", "1,2,30 1,6,7")), "ok, 2 booked")
}
