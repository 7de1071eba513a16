//go:build linux

package postgres_test

import (
	"fmt"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestTheExportShowsWhoAskedAndWhoApproved(t *testing.T) {
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	o.book(o.admin, ledger.Open{Account: 1, Issuing: true}, "")
	o.book(o.admin, ledger.Approver{Account: 1, Name: "bob", Threshold: 5, Timeout: time.Hour}, "")
	issue := ledger.Referenced{Reference: ledger.Reference{Text: "ISSUE-1"}, Command: ledger.Open{Account: 2, Amount: 9, From: 1}}
	entry := logtest.Must(o.admin.Book(o.Context(), issue, "")).Index
	o.book(o.bob, ledger.Approve{Entry: entry, Submitter: "admin", Command: issue}, "")
	forged := ledger.Referenced{Reference: ledger.Reference{Text: "FORGED"}, Command: issue.Command}
	logtest.Must(o.bob.Book(o.Context(), ledger.Approve{Entry: entry, Submitter: "admin", Command: forged}, ""))
	o.MustRun(o.export("admin", "--until", "now")...)
	o.want(`SELECT submitter, outcome, requester IS NULL FROM entries WHERE reference = 'FORGED'`, "[[bob not_waiting t]]")
	o.want(`SELECT submitter, kind, outcome, requester, approves FROM entries WHERE reference = 'ISSUE-1' ORDER BY entry`, fmt.Sprintf("[[admin open waiting  ] [bob open ok admin %d]]", entry))
	o.want(`SELECT owner, balance FROM balances WHERE account = 2`, "[[admin 9]]")
	o.want(`SELECT account, approver, threshold FROM approvers`, "[[1 bob 5]]")
}
