package enrolment_test

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tally/internal/net/pki"
)

func TestAnOwnersCredentialsShareItsAccountsAndAreRevokedAlone(t *testing.T) {
	c := start(t)
	payroll, tills, books := c.issue("bank+payroll"), c.JoinUser("bank+tills", pki.Client), c.JoinUser("bank+books", pki.Viewer)
	as := func(folder, command string) []string { return append(strings.Fields(command), "--connection", folder) }
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "200")
	c.MustRun(as(payroll, "open 100")...)
	c.MustRun("transfer", "1", "100", "5000")
	for _, folder := range []string{payroll, tills} {
		c.Run(as(folder, "transfer 100 200 1234 --reference bill-7 --date "+time.Now().UTC().Format(time.DateOnly))...)
	}
	if balance := c.MustRun(as(books, "balance 100")...); !strings.Contains(balance, "3766") {
		t.Errorf("one reference under two names has left:\n%s", balance)
	}
	c.MustRun(as(books, "statement 100")...)
	c.MustFail(exitFailed, as(books, "balance 200"), "another owner")
	c.MustFail(exitFailed, as(books, "transfer 100 200 1"), "role client")
	if code := post(c.Context(), c.webOf(books), c.Voters[0], "LedgerService/Open", opening(101), func() {}); code != http.StatusForbidden {
		t.Errorf("a viewer's command gives %d", code)
	}

	c.MustRun("credentials", "revoke", "bank+payroll")
	c.awaitRefusedBy(payroll, c.Voters...)
	c.MustRun(as(tills, "transfer 100 200 1")...)
	c.failsAtBank(exitFailed, "issue bank --role client", "--same-holder")
	c.failsAtBank(exitFailed, "issue bank+audit --role reader", "client or viewer")
	c.failsAtBank(exitFailed, "issue bank+a+b --role client", "invalid name")
}

func TestAPayeeNamesAPayerAsItsHistoryShowsIt(t *testing.T) {
	c := startPlain(t)
	payroll, tills, receipt := c.issue("bank+payroll"), c.issue("bank+tills"), filepath.Join(t.TempDir(), "receipt.json")
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "200")
	c.MustRun("open", "100", "--owner", "bank", "--amount", "500", "--from", "1")
	for _, folder := range []string{payroll, tills} { // The second keeps the first's receipt.
		c.MustRun("transfer", "100", "200", "50", "--reference", "bill-7", "--receipt", receipt, "--connection", folder)
	}
	c.MustRun("hold", "100", "200", "5", "--for", "1d", "--reference", "order-9", "--connection", payroll)
	for _, command := range []string{"return 200 bill-7 10 --submitter", "find hold order-9 --placer", "void order-9 --placer"} {
		c.MustRun(append(strings.Fields(command), "bank+payroll")...)
	}
}

func TestAViewerRunsABranch(t *testing.T) {
	c := startPlain(t)
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "100", "--owner", "bank", "--amount", "7654", "--from", "1")
	c.atBank("issue", "bank+office", "--role", "viewer")
	office, teller := c.AddBranch("office", c.user("bank+office")), c.issue("bank+teller")
	office.Start()
	c.Await(func() error {
		if out := c.Run("balance", "100", "--stale", "--node", office.Address, "--connection", teller); !strings.Contains(out.Stdout, "7654") {
			return fmt.Errorf("the branch gives %+v", out)
		}
		return nil
	})
}
