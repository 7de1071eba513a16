//go:build linux

package postgres_test

import (
	"strings"
	"testing"
	"time"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAnAuditorSeesWhoDidWhatAndFindsEveryChangedRow(t *testing.T) {
	t.Parallel()
	o := startOffice(t, testcluster.Options{})
	o.book(o.admin, ledger.Open{Account: 1, Issuing: true}, "")
	o.book(o.admin, ledger.Open{Account: 2, Owner: "alice", Amount: 50, From: 1}, "a memo")
	o.book(o.admin, ledger.Limit{Account: 2, Credit: 7}, "")
	o.book(o.alice, ledger.Referenced{Reference: ledger.Reference{Text: "H"}, Command: ledger.Hold{From: 2, To: 1, Amount: 9, Timeout: time.Hour}}, "")
	o.book(o.alice, ledger.Mandate{Account: 2, Name: "bob", Limit: 20}, "")
	logtest.Must(o.alice.Book(o.Context(), ledger.Transfer{From: 2, To: 1, Amount: 99}, ""))
	o.MustRun("credentials", "delegate", "--dir", o.Dir)
	o.MustRun("credentials", "invite", "carol", "--role", "client")
	o.MustRun("credentials", "revoke", "bob")
	o.MustRun("bounds", "holds=7")
	o.MustRun(o.export("admin", "--until", "now")...)
	o.MustRun(o.export("alice", "--until", "now", "--schema", "own")...)

	o.want(`SELECT kind, outcome, debited, credited, amount, name, expires - time FROM entries WHERE submitter = 'alice' ORDER BY entry`,
		"[[hold ok 2 1 9  01:00:00] [mandate ok 2  20 bob ] [transfer overdraft 2 1 99  ]]")
	tail := o.MustRun("tail", "--from", "0", "--until", strings.Trim(o.ask(`SELECT next_entry FROM export_position`), "[]"))
	for _, deed := range []string{"invite carol as client", "revoke bob", "set the bound holds to 7"} {
		o.want(`SELECT DISTINCT requester FROM entries WHERE summary LIKE '%`+deed+`%'`, "[[admin]]")
		if _, rest, _ := strings.Cut(tail, deed); !strings.Contains(strings.SplitN(rest, "\n", 2)[0], "asked for by admin") {
			t.Errorf("the tail does not say who asked to %s:\n%s", deed, tail)
		}
	}

	o.MustRun(o.export("admin", "--check")...)
	o.MustRun(o.export("alice", "--check", "--schema", "own")...)
	o.ask(`UPDATE accounts SET credit = 8 WHERE account = 2; DELETE FROM postings WHERE amount = 50;
		UPDATE entries SET memo = 'another' WHERE memo = 'a memo'; INSERT INTO approvers VALUES (5, 2, 'bob', 1)`)
	o.MustFail(6, o.export("admin", "--check"), "accounts has changed", "postings has changed", "entries has changed", "approvers has changed")
	o.MustFail(1, o.export("admin", "--check", "--schema", "absent"), "export_position")
}
