package cli_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAPayeeGetsTheReceiptOfAPaymentToItAndNoOther(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"ann", "bob"}})
	c.AddUser("ann+books", pki.Viewer)
	admin := c.Client("admin")
	book := func(command ledger.Command) string {
		return fmt.Sprint(logtest.Must(admin.Submit(c.Context(), client.NewCommand(command.Encode(), nil))).Index)
	}
	others := []string{"0", "1", book(ledger.Open{Account: 1, Issuing: true}), book(ledger.Open{Account: 3, Owner: "bob"})}
	book(ledger.Open{Account: 2, Owner: "ann"})
	toAnn, toBob := ledger.Transfer{From: 1, To: 2, Amount: 250}, ledger.Transfer{From: 1, To: 3, Amount: 987_654_000}
	others = append(others, book(toBob), book(ledger.Legs{toAnn, toBob}), book(ledger.Transfer{From: 9, To: 2, Amount: 1}))

	receipt := filepath.Join(t.TempDir(), "receipt.json")
	c.MustRun("entry", book(toAnn), "--receipt", receipt, "--connection", c.UserDir("ann+books"))
	if out := c.MustRun("verify", receipt); !strings.Contains(out, "250") {
		t.Errorf("the receipt proves:\n%s", out)
	}
	if payers := fmt.Sprint(2 * (toAnn.Amount + toBob.Amount)); bytes.Contains(logtest.Must(os.ReadFile(receipt)), []byte(payers)) {
		t.Error("the receipt shows the payer's balance")
	}
	for _, index := range others {
		for _, command := range []string{"entry", "prove result"} {
			c.MustFail(1, append(strings.Fields(command), index, "--connection", c.UserDir("ann")), "did not submit that entry")
		}
	}
}
