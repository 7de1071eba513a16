package alarms_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAnAlarmComesBeforeAnOwnersReferencesAreRefused(t *testing.T) {
	t.Parallel()
	for bound, date := range map[string]time.Time{"dated": time.Now(), "undated": {}} {
		t.Run(bound, func(t *testing.T) {
			t.Parallel()
			// Version 6 refuses no dated reference, and an undated one only if it forgets.
			c := testcluster.Start(t, testcluster.Options{FifthRules: bound == "dated"})
			c.MustRun("bounds", "dated=0")
			c.MustRun("bounds", bound+"=256")
			admin := c.Client("admin")
			for i := range 65 { // of 128
				note := ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint("R", i), Date: date}, Command: ledger.Note("")}
				if code := logtest.Must(admin.Book(c.Context(), note, "")).Outcome.Code; code != ledger.OK {
					t.Fatalf("reference %d is %v", i, code)
				}
			}
			if alarm := c.Voters[0].AwaitOwnAlarm("references_nearly_full"); !strings.Contains(alarm.GetAction(), "bounds "+bound+"=N") {
				t.Errorf("the alarm is %v", alarm)
			}
			c.MustRun("bounds", bound+"=4096")
			c.Voters[0].AwaitCleared("references_nearly_full")
		})
	}
}
