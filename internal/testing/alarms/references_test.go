package alarms_test

import (
	"fmt"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAnAlarmComesBeforeAnOwnersDatedReferencesAreRefused(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{FifthRules: true}) // Version 6 refuses none.
	c.MustRun("bounds", "dated=256")
	admin := c.Client("admin")
	for i := range 65 { // of 128
		note := ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint("R", i), Date: time.Now()}, Command: ledger.Note("")}
		if code := logtest.Must(admin.Book(c.Context(), note, "")).Outcome.Code; code != ledger.OK {
			t.Fatalf("reference %d is %v", i, code)
		}
	}
	c.Voters[0].AwaitOwnAlarm("references_nearly_full")
	c.MustRun("bounds", "dated=4096")
	c.Voters[0].AwaitCleared("references_nearly_full")
}
