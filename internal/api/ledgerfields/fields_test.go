package ledgerfields_test

import (
	"bytes"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/ledger"
)

func read(text []byte) (ledger.Command, error) {
	var m tallyv1.LedgerCommand
	if err := protojson.Unmarshal(text, &m); err != nil {
		return nil, err
	}
	return ledgerfields.Read(&m)
}

var samples = []string{
	`{"open": {"account": 0}}`,
	`{"open": {"account": 5, "count": 2, "owner": "ann", "amount": 3, "from": 0, "asset": "EUR"}}`,
	`{"transfer": {"from": 0, "to": 1, "amount": 2, "payee": "bob"}, "reference": {"text": "é 1", "date": "2027-01-05T10:00:00.25+01:00"}}`,
	`{"legs": {"transfers": [{"from": 0, "to": 1, "amount": 2}, {"from": 1, "to": 2, "amount": 3}]}}`,
	`{"hold": {"from": 0, "to": 1, "amount": 2, "timeout": "72h"}}`,
	`{"post": {"hold": 7, "amount": 2}}`,
	`{"open": {"account": 5, "count": 1, "owner": "ann", "to_be_invited": true}}`,
	`{"legs": {"transfers": [{"from": 0, "to": 1, "amount": 2, "asset": "EUR"}]}, "reference": {"text": "R"}, "after": 9}`,
	`{"hold": {"from": 0, "to": 1, "amount": 2, "timeout": "72h", "asset": "EUR"}}`,
	`{"post": {"hold_reference": "H", "amount": 2, "asset": "EUR"}}`,
	`{"mandate": {"account": 0, "name": "ann", "limit": 2, "asset": "EUR"}}`,
	`{"limit": {"account": 0, "credit": 2, "asset": "EUR"}}`,
	`{"return": {"submitter": "ann", "payment_reference": "R", "from": 0, "to": 1, "paid": 2, "amount": 2, "asset": "EUR"}}`,
	`{"define": {"asset": "EUR", "decimals": 2}}`,
	`{"spend": {"owner": "ann", "texts": ["R"], "last": true}}`,
	`{"void": {"hold_reference": "H1"}}`,
	`{"void": {"hold_reference": "H1", "placer": "ann"}, "reference": {"text": "undated"}}`,
	`{"begin_run": {"batch": "feb", "run": 7, "lines": 2, "waived": 9}}`,
	`{"transfer": {"from": 0, "to": 1, "amount": 2}, "run_line": {"run": 7, "turn": 1, "place": 2}}`,
	`{"close_batch": {"batch": "feb"}}`,
	`{"mandate": {"account": 0, "name": "house", "limit": 0}}`,
	`{"return": {"submitter": "ann", "payment_reference": "P", "payment_date": "2027-01-05", "from": 0, "to": 1, "paid": 5, "amount": 2}}`,
	`{"limit": {"account": 0, "credit": 0}}`,
	`{"freeze": {"account": 0}}`,
	`{"unfreeze": {"account": 0}}`,
	`{"close": {"account": 0}}`,
	`{"reserve": {"first": 0, "last": 9, "owner": "ann"}}`,
	`{"release": {"first": 0, "last": 9}}`,
	`{"opaque": "note", "line": {"round": 1, "number": 1}}`,
	`{"begin_file": {"round": 1, "lines": 3, "overlap": 2}}`,
}

func FuzzEveryCommandSurvivesFieldsAndBytes(f *testing.F) {
	for _, text := range samples {
		if _, err := read([]byte(text)); err != nil {
			f.Fatal(text, err)
		}
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		c, err := read(text)
		if err != nil || bytes.Contains(text, []byte("command")) {
			return
		}
		parsed, err := ledger.ParseCommand(c.Encode())
		if err != nil {
			t.Fatal(err)
		}
		again, err := read(ledgerfields.JSON(parsed))
		if err != nil || !bytes.Equal(again.Encode(), c.Encode()) || ledger.Describe(c) == "" {
			t.Errorf("%s became %s: %v", text, ledgerfields.JSON(parsed), err)
		}
	})
}

func TestNothingMissingBecomesZero(t *testing.T) {
	for text, want := range map[string]string{
		`{"transfer": {"from": 1, "amount": 5}}`:             `"to" is missing`,
		`{"transfer": {"from": null, "to": 1, "amount": 5}}`: `"from" is missing`,
		`{"open": {}}`:                                                                `"account" is missing`,
		`{"open": {"account": 1, "amount": 5}}`:                                       `"from" is missing`,
		`{"open": {"account": 1, "from": 5}}`:                                         `"amount" is missing`,
		`{"open": {"account": 1, "owner": "alice "}}`:                                 "no credential",
		`{"open": {"account": 1, "asset": "eur"}}`:                                    "capital",
		`{"legs": {"transfers": [{"from": 1, "to": 2}]}}`:                             `leg 1: "amount" is missing`,
		`{"post": {"amount": 5}}`:                                                     `"hold" is missing`,
		`{"post": {"hold": 5}}`:                                                       `"amount" is missing`,
		`{"mandate": {"account": 1, "name": "x"}}`:                                    `"limit" is missing`,
		`{"hold": {"from": 1, "to": 2, "amount": 5}}`:                                 "timeout",
		`{"close": {"account": 1}, "reference": {"text": "R", "date": "0001-01-01"}}`: `"date"`,
		`{"memo": "alone"}`:                                                           "exactly one",
	} {
		if _, err := read([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v, want %q", text, err, want)
		}
	}
}
