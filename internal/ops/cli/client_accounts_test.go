package cli_test

import (
	"fmt"
	"strings"
	"testing"

	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

func TestAccountsPostingsAndCounterpartiesArePrinted(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"ann"}})
	admin := c.Client("admin")
	logtest.Must(admin.Book(c.Context(), ledger.Open{Account: 1, Issuing: true, Asset: "EUR"}, ""))
	paid := logtest.Must(admin.Book(c.Context(), ledger.Open{Account: 2, Count: 2, Owner: "ann", Asset: "EUR", Amount: 5, From: 1}, "")).Index
	fresh := fmt.Sprint(" --min-index ", paid+1)
	for line, want := range map[string]string{
		"accounts --limit 2" + fresh:                                 "2 ann EUR 5 0 0 false open As of",
		"accounts --limit 1 --start 1 --json" + fresh:                `"closed": false } ], "next": "2"`,
		"accounts --owner ann --all --json" + fresh:                  `"} {"account":"3","owner":"ann","issuing":false,"balance":"5",`,
		"accounts --totals --asset EUR" + fresh:                      "EUR 3 10 10 0 0",
		"accounts --totals --owner ann --json" + fresh:               `"net": "10"`,
		"statement 3" + fresh:                                        `,0,"",1`,
		fmt.Sprint("tail --json --from ", paid, " --until ", paid+1): `{"account":"2","more":1,"amount":"5","asset":"EUR","counterparty":"1","balance":"5","held":"0"}]`,
	} {
		if got := strings.Join(strings.Fields(c.MustRun(strings.Fields(line)...)), " "); !strings.Contains(got, want) {
			t.Errorf("%s prints %s", line, got)
		}
	}
	c.MustFail(2, []string{"accounts", "--asset", "eur"}, "capital letters")
}
