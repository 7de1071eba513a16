package conformance_test

import (
	"bytes"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tally/client"
	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
)

// fields reads a command as docs/ledger.md writes it.
func fields(text string) *tallyv1.LedgerCommand {
	m := new(tallyv1.LedgerCommand)
	return logtest.Must(m, protojson.Unmarshal([]byte(text), m))
}

func (h handle) execute(m *tallyv1.LedgerCommand) answer {
	return h.do(request{Op: "execute", Command: logtest.Must(proto.Marshal(m))})
}

func TestEveryCommandIsLoggedAsItsFieldsSay(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		users := map[string]handle{}
		for _, name := range []string{"admin", "alice", "bob"} {
			users[name] = d.connect(b.UserDir(name))
		}
		today := time.Now().UTC().Format(time.DateOnly)
		named := func(text string) string { return fmt.Sprintf(`"reference": {"text": %q, "date": %q}`, text, today) }
		unsent := map[string]bool{}
		for i, kinds := 0, new(tallyv1.LedgerCommand).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields(); i < kinds.Len(); i++ {
			unsent[string(kinds.Get(i).Name())] = true
		}
		var a answer
		for _, step := range [][2]string{
			{"admin", `"define": {"asset": "EUR", "decimals": 2}`},
			{"admin", `"open": {"account": 0, "issuing": true, "asset": "EUR"}`},
			{"admin", `"open": {"account": 10, "count": 2, "owner": "alice", "asset": "EUR", "amount": 9007199254740993, "from": 0}, ` + named("funds")},
			{"admin", `"open": {"account": 20, "owner": "carol", "to_be_invited": true}`},
			{"admin", `"reserve": {"first": 30, "last": 18446744073709551615, "owner": "bob"}`},
			{"bob", `"open": {"account": 18446744073709551615, "asset": "EUR"}`},
			{"admin", `"release": {"first": 30, "last": 18446744073709551615, "owner": "bob"}`},
			{"admin", `"limit": {"account": 10, "credit": 70, "asset": "EUR"}`},
			{"admin", `"limit": {"account": 10, "credit": 0}`},
			{"admin", `"freeze": {"account": 20}`},
			{"admin", `"unfreeze": {"account": 20}`},
			{"admin", `"close": {"account": 20}`},
			{"alice", `"transfer": {"from": 10, "to": 18446744073709551615, "amount": 25, "payee": "bob", "asset": "EUR"}, "memo": "Miete für März", ` + named("Nº 1")},
			{"bob", `"return": {"submitter": "alice", "payment_reference": "Nº 1", "payment_date": "` + today + `", "from": 10, "to": 18446744073709551615, "paid": 25, "amount": 5, "asset": "EUR"}, ` + named("back")},
			{"alice", `"transfer": {"from": 2, "to": 3, "amount": 25}, "reference": {"text": "undated"}`},
			{"bob", `"return": {"submitter": "alice", "payment_reference": "undated", "from": 2, "to": 3, "paid": 25, "amount": 25}, "reference": {"text": "timed", "date": "2026-01-05T09:30:00.25+02:00"}`},
			{"alice", `"hold": {"from": 10, "to": 11, "amount": 9, "timeout": "1h30m0.5s", "payee": "alice", "asset": "EUR"}, ` + named("h1")},
			{"alice", `"post": {"hold_reference": "h1", "amount": 4, "asset": "EUR"}, ` + named("p1")},
			{"alice", `"hold": {"from": 2, "to": 3, "amount": 9, "timeout": "8784h"}, ` + named("h2")},
			{"alice", `"post": {"hold_reference": "h2", "placer": "alice", "amount": 9}, ` + named("p2")},
			{"alice", `"hold": {"from": 2, "to": 3, "amount": 9, "timeout": "900000ms"}, ` + named("h3")},
			{"bob", `"void": {"hold_reference": "h3", "placer": "alice"}`},
			{"alice", `"hold": {"from": 2, "to": 3, "amount": 9, "timeout": "15m"}, ` + named("h4")},
			{"alice", `"void": {"hold_reference": "h4"}`},
			{"bob", `"mandate": {"account": 3, "name": "alice", "limit": 50}, ` + named("m1")},
			{"alice", `"legs": {"transfers": [{"from": 2, "to": 3, "amount": 7, "payee": "bob"}, {"from": 3, "to": 2, "amount": 9}]}, ` + named("l1")},
			{"alice", `"legs": {"transfers": [{"from": 2, "to": 3, "amount": 7}, {"from": 10, "to": 11, "amount": 9, "asset": "EUR"}]}, ` + named("l2")},
			{"alice", `"mandate": {"account": 10, "name": "bob", "limit": 0, "asset": "EUR"}, ` + named("m2")},
			{"admin", `"prepare": {"asset": "EUR", "since": 0, "until": 5, "transfers": [{"from": 0, "to": 10, "amount": 7}, {"from": 1, "to": 2, "amount": 8}]}`},
			{"admin", `"settle": {"asset": "EUR", "since": 0, "until": 5, "prepared": PREVIOUS}, ` + named("c1")},
			{"bob", `"approver": {"account": 3}`},
			{"bob", `"approver": {"account": 3, "name": "alice", "threshold": 0, "timeout": "24h"}`},
			{"alice", `"opaque": "end of day"`},
			{"alice", `"begin_run": {"batch": "wages", "run": 7, "file": "AAECAwQFBgcICQoLDA0ODw==", "lines": 2, "waived": 3, "compared": 4, "asked": 5}`},
			{"alice", `"run_line": {"run": 7, "turn": 1, "place": 2}, "transfer": {"from": 2, "to": 3, "amount": 1234}, ` + named("w1")},
			{"alice", `"close_batch": {"batch": "wages"}`},
			{"alice", `"begin_run": {"batch": "rents", "run": 8, "file": "AQECAwQFBgcICQoLDA0ODw==", "lines": 1}`},
		} {
			sent := fields("{" + strings.Replace(step[1], "PREVIOUS", fmt.Sprint(a.Index), 1) + "}")
			if a = users[step[0]].execute(sent); a.Error != "" {
				t.Fatalf("%s gives %s: %s", step[1], a.Error, a.Message)
			}
			record := logtest.Must(b.users["admin"].Entry(b.Context(), a.Index, client.Freshness{MinIndex: a.Index + 1}))
			logged, meant := logtest.Must(ledger.ParseCommand(record.Entry.Command)), logtest.Must(ledgerfields.Read(sent))
			if !bytes.Equal(logged.Encode(), meant.Encode()) || string(record.Entry.Attachment) != sent.GetMemo() {
				t.Errorf("%s is logged as %s, with the memo %q", step[1], ledgerfields.JSON(logged), record.Entry.Attachment)
			}
			if sent.GetSettle() != nil {
				users["alice"].follow("", alices).wantPostings("a member of the cycle", b.postings(a.Index, alices))
			}
			message := sent.ProtoReflect()
			delete(unsent, string(message.WhichOneof(message.Descriptor().Oneofs().ByName("kind")).Name()))
		}
		// Only earlier versions take begin_file, and only tally upgrade finish sends spend. The test of approvals sends reject.
		if want := "map[begin_file:true command:true reject:true spend:true]"; fmt.Sprint(unsent) != want {
			t.Errorf("these commands were not tried: %v", unsent)
		}
	})
}

func TestACommandEndsAsAPaymentDoes(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		alice := d.connect(b.UserDir("alice"))
		hold := fields(`{"hold": {"from": 2, "to": 3, "amount": 1000000001, "timeout": "1h"}, "reference": {"text": "order", "date": "2026-01-05"}}`)
		refusal := alice.execute(hold)
		d.wantError("a hold of more than there is", refusal, refused, "overdraft")
		b.book("bob", ledger.Transfer{From: bobs, To: alices, Amount: 1})
		hold.After = refusal.Index
		first := d.must(alice.execute(hold))
		if again := d.must(alice.execute(hold)); first.Duplicate || !again.Duplicate || again.Index != first.Index {
			t.Errorf("the hold gives %+v, and then %+v", first, again)
		}

		post := request{Op: "execute", Command: logtest.Must(proto.Marshal(fields(`{"post": {"hold_reference": "order", "amount": 5}, "reference": {"text": "paid"}}`))), Under: client.NewID().String()}
		once, twice := d.must(alice.do(post)), d.must(alice.do(post))
		if once.Index != twice.Index || twice.Duplicate {
			t.Errorf("two tries under one id give %+v and %+v", once, twice)
		}
		post.Under = "" // as after a crash
		if again := d.must(alice.do(post)); !again.Duplicate || again.Index != once.Index {
			t.Errorf("a resend of the post in entry %d gives %+v", once.Index, again)
		}
		d.wantError("a void of what is posted", alice.execute(fields(`{"void": {"hold_reference": "order"}}`)), refused, "no_hold")
		d.wantError("a member's freeze", alice.execute(fields(`{"freeze": {"account": 3}}`)), refused, "denied")
		if got := d.must(alice.balance(alices)).Account; got.Balance != funds-4 || got.Held != 0 {
			t.Errorf("alice has %+v", got)
		}
	})
}

func TestACommandThatCouldNeverBeBookedIsNotSent(t *testing.T) {
	const named = `, "reference": {"text": "r"}`
	faulty := []string{
		`"memo": "no command"`,
		`"transfer": {"to": 3, "amount": 1}` + named,
		`"transfer": {"from": 2, "to": 2, "amount": 1}` + named,
		`"transfer": {"from": 2, "to": 3, "amount": -1}` + named,
		`"transfer": {"from": 2, "to": 3, "amount": 1, "asset": "eur"}` + named,
		`"transfer": {"from": 2, "to": 3, "amount": 1}, "reference": {"text": " r"}`,
		`"transfer": {"from": 2, "to": 3, "amount": 1}, "reference": {"text": "r", "date": "2026-02-30"}`,
		`"transfer": {"from": 2, "to": 3, "amount": 1}, "reference": {"text": "r", "date": "2026-01-05T09:30:00"}`,
		`"transfer": {"from": 2, "to": 3, "amount": 1}, "after": 5, "run_line": {"run": 1}` + named,
		`"legs": {}` + named,
		`"hold": {"from": 2, "to": 3, "amount": 1}` + named,
		`"hold": {"from": 2, "to": 3, "amount": 1, "timeout": "3d"}` + named,
		`"hold": {"from": 2, "to": 3, "amount": 1, "timeout": "8785h"}` + named,
		`"post": {"hold_reference": "h"}` + named,
		`"post": {"hold": 57, "hold_reference": "h", "amount": 1}` + named,
		`"void": {}`,
		`"void": {"hold_reference": "h"}, "after": 5`,
		`"mandate": {"account": 2, "name": "bob"}` + named,
		`"mandate": {"account": 2, "name": "bob+till", "limit": 1}` + named,
		`"return": {"submitter": "bob", "payment_reference": "p", "from": 3, "to": 2, "amount": 1}` + named,
		`"open": {"account": 9, "amount": 5}` + named,
		`"open": {"account": 9, "from": 2}`,
		fmt.Sprintf(`"open": {"account": %d, "count": 2}`, uint64(math.MaxUint64)),
		`"freeze": {}`,
		`"approver": {"account": 2, "name": "bob", "timeout": "1h"}`,
		`"approver": {"account": 2, "threshold": 5, "timeout": "1h"}`,
		`"approve": {"entry": 5, "submitter": "bob"}, "freeze": {"account": 2}`,
		`"reject": {}`,
		`"settle": {"since": 5, "until": 5, "prepared": 9}` + named,
		`"prepare": {"since": 0, "until": 5, "transfers": [{"from": 2, "to": 3, "amount": 1, "payee": "bob"}]}`,
		`"define": {"asset": "EUR", "decimals": 258}`,
		`"reserve": {"first": 18446744073709551615, "last": 1}`,
		`"begin_run": {"batch": "b", "run": 1, "file": "AAEC"}`,
		`"close_batch": {"batch": "b"}` + named,
	}
	moving := []string{
		`"transfer": {"from": 2, "to": 3, "amount": 1}`,
		`"legs": {"transfers": [{"from": 2, "to": 3, "amount": 1}]}`,
		`"hold": {"from": 2, "to": 3, "amount": 1, "timeout": "1h"}`,
		`"post": {"hold_reference": "h", "amount": 1}`,
		`"return": {"submitter": "bob", "payment_reference": "p", "from": 3, "to": 2, "paid": 1, "amount": 1}`,
		`"open": {"account": 9, "from": 2, "amount": 5}`,
		`"settle": {"since": 0, "until": 5, "prepared": 9}`,
	}
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		alice := d.connect(b.UserDir("alice"))
		for _, text := range faulty {
			d.wantError(text, alice.execute(fields("{"+text+"}")), invalid, "")
		}
		if d.language != "go" { // The Go client never goes on under a new id by itself.
			for _, text := range moving {
				d.wantError(text+" with no reference", alice.execute(fields("{"+text+"}")), invalid, "")
			}
		}
		d.must(alice.execute(fields(`{"transfer": {"from": 2, "to": 3, "amount": 1}` + named + `}`))) // A refusal in the log would displace it.
	})
}

func TestANumberInATextIsPlainDigits(t *testing.T) {
	places := []string{
		`"transfer": {"from": "2", "to": "3", "amount": %q}`,
		`"transfer": {"from": "2", "to": %q, "amount": "1"}`,
		`"legs": {"transfers": [{"from": "2", "to": "3", "amount": "1"}, {"from": "2", "to": "3", "amount": %q}]}`,
		`"return": {"submitter": "bob", "paymentReference": "p", "from": "3", "to": "2", "paid": %q, "amount": "1"}`,
		`"open": {"account": "9", "count": %q}`,
		`"runLine": {"run": %q, "turn": "1"}, "freeze": {"account": "2"}`,
		`"after": %q, "freeze": {"account": "2"}`,
	}
	odd := []string{"12.00", "1.000", "9007199254740993.0", "1e3", "1_000", "1,000", "0x10", "0b11", "+12", " 12", "12\n", "١٢", ""}
	inEachLanguage(t, func(t *testing.T, d *driver) {
		if d.language == "java" {
			t.Skip("it takes a number only as a long")
		}
		b := startBank(t, testcluster.Options{})
		alice := d.connect(b.UserDir("alice"))
		execute := func(place, number string) answer {
			return alice.do(request{Op: "execute", Fields: fmt.Sprintf(`{`+place+`, "reference": {"text": "1e3"}, "memo": "12.00"}`, number)})
		}
		for _, place := range places {
			for _, number := range odd {
				d.wantError(fmt.Sprintf(place, number), execute(place, number), invalid, "")
			}
		}
		if d.language == "node" { // Its driver makes bytes of this object.
			d.wantError("bytes as an amount", execute(`"transfer": {"from": "2", "to": "3", "amount": {"base64": %q}}`, "1200"), invalid, "")
		}
		d.must(execute(places[0], "1200"))
		if got := d.must(alice.balance(alices)).Account.Balance; got != funds-1200 {
			t.Errorf("alice has %d", got)
		}
	})
}
