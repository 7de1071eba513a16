package api_test

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// ledgerPoster posts plain JSON to a voter's LedgerService, with a new id in the place of ID.
// As any caller must, it sends a command again under the same id while the voter is unavailable.
func ledgerPoster(t *testing.T, c *testcluster.Cluster) func(method, body string) string {
	credentials := issue(t, c, "poster", pki.Client)
	web := transport.New(transport.Config{Credentials: credentials, Cluster: c.Genesis.ID().String(), Dial: c.Dial()}).HTTPClient()
	t.Cleanup(web.CloseIdleConnections)
	return func(method, body string) (answer string) {
		t.Helper()
		body = strings.Replace(body, "ID", `"id": "`+client.NewID().String()+`"`, 1)
		c.Await(func() error {
			request := logtest.Must(http.NewRequestWithContext(c.Context(), http.MethodPost, "https://"+c.Voters[0].Address+"/tally.v1.LedgerService/"+method, strings.NewReader(body)))
			request.Header.Set("Content-Type", "application/json")
			response, err := web.Do(request)
			testkit.Must(t, err)
			defer response.Body.Close()
			raw, err := io.ReadAll(response.Body)
			testkit.Must(t, err)
			if answer = string(raw); response.StatusCode == http.StatusServiceUnavailable && strings.Contains(body, `"id"`) {
				return errors.New(answer)
			}
			return nil
		})
		return answer
	}
}

func TestAMissingAccountIsNeverAccountZero(t *testing.T) {
	t.Parallel()
	post := ledgerPoster(t, testcluster.Start(t, testcluster.Options{}))
	for _, call := range [][3]string{
		{"Open", `{ID, "account": 0}`, `"ok"`},
		{"Open", `{ID}`, `\"account\" is missing`},
		{"Open", `{ID, "account": 2, "owner": "poster "}`, "no credential"},
		{"Transfer", `{ID, "from": 1, "amount": 5000}`, `\"to\" is missing`},
		{"Transfer", `{ID, "from": 1, "to": null, "amount": 5000}`, "invalid_argument"},
		{"Execute", `{ID, "transfer": {"from": 0, "to": 1}}`, `\"amount\" is missing`},
		{"Transfer", `{ID, "from": 0, "to": 1, "amount": "1.000"}`, "plain digits"},
		{"Open", `{ID, "account": 2, "count": 1.000}`, "plain digits"},
		{"Execute", `{ID, "post": {"hold": "1.000", "amount": 5}}`, "plain digits"},
		{"GetBalance", `{"account": 1.000}`, "plain digits"},
		{"GetHistory", `{"account": "1.000"}`, "plain digits"},
		{"GetHold", `{"hold": 1.000}`, "plain digits"},
		{"GetBalance", `{}`, `\"account\" is missing`},
		{"GetHistory", `{"account": null}`, `\"account\" is missing`},
		{"GetBalance", `{"account": 0}`, `"poster"`},
	} {
		if answer := post(call[0], call[1]); !strings.Contains(answer, call[2]) {
			t.Errorf("%s %s: %s, want %s", call[0], call[1], answer, call[2])
		}
	}
}

func TestExecuteKeepsACommandsBytesAndCallsOnlyABookingOK(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SecondRules: true})
	post := ledgerPoster(t, c)
	// A transfer with no payee in the second encoding, for which Encode would give the first.
	raw := base64.StdEncoding.EncodeToString(slices.Concat([]byte{2}, ledger.Transfer{From: 1, To: 2, Amount: 5}.Encode()[1:], make([]byte, 4)))
	for _, call := range [][2]string{
		{`{ID, "command": "` + raw + `"}`, raw},
		{`{ID, "begin_file": {"round": 1, "lines": 1}}`, `"ok"`},
		{`{ID, "line": {"round": 1, "number": 2}, "transfer": {"from": 1, "to": 2, "amount": 9000}}`, `"invalid"`},
	} {
		if answer := post("Execute", call[0]); !strings.Contains(answer, call[1]) {
			t.Errorf("%s: %s, want %s", call[0], answer, call[1])
		}
	}
}

func TestAnOpenOfAHighNumberIsNotTakenForAFilesClaim(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{SecondRules: true})
	post := ledgerPoster(t, c)
	wantOK := func(method, body string) {
		t.Helper()
		if answer := post(method, body); !strings.Contains(answer, `"ok"`) {
			t.Errorf("%s %s: %s", method, body, answer)
		}
	}
	early := `{"id": "` + client.NewID().String() + `", "account": "9223372036854775808"}`
	wantOK("Open", early)
	wantOK("Execute", `{ID, "begin_file": {"round": 1, "lines": 1}}`)
	c.MustRun("upgrade", "finish")
	wantOK("Execute", `{ID, "open": {"account": 1}}`) // so that this node has passed the switch
	wantOK("Open", early)
	wantOK("Open", `{ID, "account": "9223372036854775809"}`)
}

func TestEveryCommandWorksOverPlainJSON(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	post := ledgerPoster(t, c)
	c.MustRun("open", "1", "--issuing", "--asset", "EUR", "--decimals", "0")
	c.MustRun("open", "2", "--count", "2", "--owner", "poster", "--to-be-invited", "--asset", "EUR", "--amount", "100", "--from", "1")
	const pay = `{ID, "transfer": {"from": 2, "to": 3, "amount": 10, "payee": "poster"}, "reference": {"text": "P", "date": "2025-01-01"}}`
	for _, call := range [][3]string{
		{"Execute", pay, `"ok"`},
		{"Execute", pay, `"firstEntry"`},
		{"FindReference", `{"reference": {"text": "P"}}`, `"booked"`},
		{"FindReference", `{"reference": {"text": "Q"}}`, `"not_booked"`},
		{"FindReference", `{"reference": {"text": "P"}, "submitter": "admin"}`, "permission_denied"},
		{"Execute", `{ID, "return": {"submitter": "poster", "payment_reference": "P", "payment_date": "2025-01-01", "from": 2, "to": 3, "paid": 10, "amount": 11}}`, `"over_limit"`},
		{"Execute", `{ID, "legs": {"transfers": [{"from": 2, "to": 3, "amount": 1}, {"from": 1, "to": 2, "amount": 1}]}}`, `"leg":2`},
		{"Execute", `{ID, "hold": {"from": 2, "to": 1, "amount": 30, "timeout": "1h"}, "reference": {"text": "H", "date": "2025-01-01"}}`, `"ok"`},
		{"GetHold", `{"hold_reference": "H"}`, `"amount":"30"`},
		{"GetBalance", `{"account": 2, "prove": true, "wait": true}`, `"table":"extras"`},
		{"Execute", `{ID, "post": {"hold_reference": "H", "amount": 20}}`, `"ok"`},
		{"Execute", `{ID, "mandate": {"account": 2, "name": "admin", "limit": 7}}`, `"ok"`},
		{"GetMandate", `{"account": 2, "name": "admin"}`, `"left":"7"`},
		{"Transfer", `{ID, "from": 3, "to": 2, "amount": 1, "asset": "USD"}`, `"wrong_asset"`},
		{"Execute", `{ID, "transfer": {"from": 3, "to": 1, "amount": 1}, "after": 5}`, "invalid_argument"},
		{"Execute", `{ID, "transfer": {"from": 3, "to": 1, "amount": 1}, "reference": {"text": "R"}, "after": 5}`, `"displaced"`},
		{"Execute", `{ID, "define": {"asset": "USD"}}`, "missingornull"},
		{"Execute", `{ID, "define": {"asset": "USD", "decimals": 258}}`, "atmost18"},
		{"GetAsset", `{"account": 1}`, `"asset":"EUR","decimals":0,"used":true`},
		{"GetAsset", `{"asset": "USD"}`, `"found":true,"asset":"USD","used":false}`},
		{"GetAsset", `{"asset": "usd"}`, "capitalletters"},
		{"GetAsset", `{}`, "invalid_argument"},
		{"Execute", `{ID, "freeze": {"account": 2}}`, `"denied"`},
		{"GetHistory", `{"account": 2, "limit": 2}`, `"change":"-20","balance":"70"`},
	} {
		if answer := strings.ReplaceAll(post(call[0], call[1]), " ", ""); !strings.Contains(answer, call[2]) {
			t.Errorf("%s %s: %.600s, want %s", call[0], call[1], answer, call[2])
		}
	}
}

func TestAPageOfHistoryKeepsItsBound(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	admin := c.Client("admin", c.Voters[0])
	var last client.Booking
	for range 5 {
		last = logtest.Must(admin.Book(c.Context(), ledger.Transfer{From: 1, To: 2, Amount: 1}, strings.Repeat("m", 699_000)))
	}
	page := logtest.Must(admin.History(c.Context(), client.HistoryQuery{Account: 2, Memos: true}, last.Fresh()))
	if len(page.Movements) != 2 || page.Next == nil {
		t.Errorf("a page has %d memos, and three are over 2 MiB with their proofs", len(page.Movements))
	}
}

func TestAPageOfHistoryIsWholeThoughItsNodeStalls(t *testing.T) {
	t.Parallel()
	const movements = 500
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	node := c.Voters[0]
	admin := c.Client("admin", node)
	var all errgroup.Group
	for range movements {
		all.Go(func() error {
			_, err := admin.Book(c.Context(), ledger.Transfer{From: 1, To: 2, Amount: 1}, "")
			return err
		})
	}
	testkit.Must(t, all.Wait())
	fresh := logtest.Must(admin.Barrier(c.Context()))
	var stalled atomic.Bool
	for range 8 {
		all.Go(func() error {
			for !stalled.Load() {
				page, err := admin.History(c.Context(), client.HistoryQuery{Account: 2, Limit: movements}, fresh)
				if err == nil && len(page.Movements) != movements {
					return fmt.Errorf("a page has %d movements", len(page.Movements))
				}
			}
			return nil
		})
	}
	for range 5 {
		time.Sleep(100 * time.Millisecond)
		node.Pause()
		time.Sleep(1100 * time.Millisecond) // which is longer than a page in a hurry takes
		node.Resume()
	}
	stalled.Store(true)
	testkit.Must(t, all.Wait())
}

func TestAReadAtTheVoterThatGaveTheReceiptSeesTheCommand(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	post := ledgerPoster(t, c)
	c.MustRun("credentials", "publish", "--dir", c.Dir)
	c.MustRun("open", "1", "--issuing", "--owner", "poster")
	c.MustRun("open", "2", "--owner", "poster")
	for paid := 1; paid <= 20; paid++ {
		if receipt := post("Transfer", `{ID, "from": 1, "to": 2, "amount": 1}`); !strings.Contains(receipt, `"ok"`) {
			t.Fatalf("payment %d: %s", paid, receipt)
		}
		if answer := strings.ReplaceAll(post("GetBalance", `{"account": 2}`), " ", ""); !strings.Contains(answer, fmt.Sprintf(`"balance":"%d"`, paid)) {
			t.Fatalf("after %d payments: %s", paid, answer)
		}
	}
}

func TestAuditQueriesWorkOverPlainJSON(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := testcluster.Start(t, testcluster.Options{})
		admin := c.Client("admin")
		var last uint64
		for _, command := range []ledger.Command{
			ledger.Open{Account: 0, Count: 2, Issuing: true, Asset: "EUR"},
			ledger.Open{Account: 7},
			ledger.Referenced{Reference: ledger.Reference{Text: "hotel"}, Command: ledger.Hold{From: 0, To: 1, Amount: 9, Timeout: time.Hour}},
			ledger.Post{Hold: ledger.HoldID{Reference: "hotel"}, Amount: 4},
		} {
			last = logtest.Must(admin.Book(c.Context(), command, "")).Index
		}
		for _, call := range [][3]string{
			{"LogService/Tail", fmt.Sprintf(`{"from": %d, "until": %d, "postings": true}`, last, last+1), `"postings":[` +
				`{"account":"0","amount":"-4","asset":"EUR","counterparty":"1","balance":"-4","held":"0"},` +
				`{"account":"1","amount":"4","asset":"EUR","counterparty":"0","balance":"4","held":"0"}],"reference":"hotel"`},
			{"LogService/Tail", `{"until": 1, "postings": true}`, `"deeds":[{"index":"0","asker":"","summary":"`},
			{"LogService/Tail", `{"postings": true, "packed": true}`, "invalid_argument"},
			{"LedgerService/GetHistory", `{"account": 1, "limit": 1}`, `"counterparty":"0"`},
			{"LedgerService/ListAccounts", `{"limit": 1, "start": 1}`, fmt.Sprintf(`"balance":"4","last":"%d","asset":"EUR"}],"next":"2"`, last)},
			{"LedgerService/ListAccounts", `{"asset": ""}`, `"accounts":[{"number":"7"`},
			{"LedgerService/ListAccounts", `{"numbers": [5, 7]}`, `"accounts":[{"number":"7"`},
			{"LedgerService/ListAccounts", `{"numbers": [7], "owner": "admin"}`, "invalid_argument"},
			{"LedgerService/ListAccounts", `{"atIndex": 3}`, "unavailable"},
		} {
			_, answer := postJSON(t, c, "/tally.v1."+call[0], []byte(call[1]))
			zeros := strings.NewReplacer(`"more":0,"leg":0,`, "", `,"held":"0","credit":"0","frozen":false,"closed":false`, "")
			if !strings.Contains(zeros.Replace(strings.ReplaceAll(answer, " ", "")), call[2]) {
				t.Errorf("%s of %s gives %s", call[0], call[1], answer)
			}
		}
	})
}
