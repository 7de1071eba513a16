package node

import (
	"bytes"
	"fmt"
	"time"

	"tally/ledger"
	"tally/machine"
)

// cutMemory is how long the alarm outlasts the last cut, if the bound stays as it is.
const cutMemory = 24 * time.Hour

// checkReferences raises an alarm while the ledger's bound makes it forget references before their time.
func (n *node) checkReferences() {
	const code = "references_cut_short"
	if n.replica.Trust().History().Genesis().Machine != ledger.Name {
		return
	}
	answer, view, err := n.replica.Query(machine.Caller{ReadsAll: true}, ledger.CutQuery())
	cut, parseErr := ledger.ParseAnswer[ledger.Cut](answer)
	if err != nil || parseErr != nil || view.Time-cut.At > cutMemory.Milliseconds() {
		n.alarms.Clear(code)
		return
	}
	reach := time.Duration(max(0, cut.At-cut.Reach)) * time.Millisecond
	n.alarms.Raise(code,
		fmt.Sprintf("the ledger holds its bound of %d references, so those of %s reach back %v and not 90 days; older dates are refused",
			cut.Bound, bytes.TrimRight(cut.Name[:], "\x00"), reach.Round(time.Second)),
		"If every node has 46 bytes to spare for each further reference, raise the bound with tally bounds references=N.")
}
