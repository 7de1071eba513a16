package ledger

import (
	"testing"

	"tally/internal/references"
)

func TestTheVotersKnowWhichCommandsNeedASearch(t *testing.T) {
	t.Parallel()
	for op := range 256 {
		if want := op == opReferenced || op == opRunLine || op == opReturn || op == opRetry || op == opApprove; references.Concerns([]byte{secondEncoding, byte(op)}) != want {
			t.Errorf("whether operation %d concerns the runs is not %v", op, want)
		}
	}
	if !references.Concerns(Return{Asset: "EUR"}.Encode()) || references.Concerns(Transfer{Asset: "EUR"}.Encode()) {
		t.Error("an asset changes whether a command concerns the runs")
	}
}
