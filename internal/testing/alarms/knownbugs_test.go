//go:build knownbugs

package alarms_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tally/client"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
	"tally/ledger"
)

func TestAnAlarmTellsThatAnOwnerHasReachedTheBoundOnDatedReferences(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("bounds", "dated=256")
	admin := c.Client("admin")
	for i := 0; ; i++ {
		note := ledger.Referenced{Reference: ledger.Reference{Text: fmt.Sprint("R", i), Date: time.Now()}, Command: ledger.Note("")}
		receipt := logtest.Must(admin.Submit(c.Context(), client.LedgerCommand(note, "")))
		if code := logtest.Must(ledger.ParseResult(receipt.Result)).Code; code == ledger.Full {
			break
		} else if code != ledger.OK || i > 256 {
			t.Fatalf("reference %d is %v", i, code)
		}
	}
	for range 30 {
		for _, alarm := range c.Voters[0].Status().GetAlarms() {
			if strings.Contains(alarm.String(), "reference") {
				return
			}
		}
		time.Sleep(100 * time.Millisecond)
	}
	knownbugs.Show(t, "the owner's dated references are refused as full, and no alarm tells of it")
}
