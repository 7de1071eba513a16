package bulkfile

import (
	"bytes"
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tally/client"
	"tally/ledger"
)

var addsUp = regexp.MustCompile(`add up to ([\d.]+),`)

// parseAs gives a file that has no total whatever its amounts add up to.
func parseAs(t *testing.T, text string, format Format) (lines []Line, _ error) {
	t.Helper()
	file, err := Read("in", strings.NewReader(text), format)
	if errors.Is(err, ErrNoTotal) {
		format.Total = "0"
		if file, err = Read("in", strings.NewReader(text), format); err != nil && addsUp.MatchString(err.Error()) {
			format.Total = strings.Replace(addsUp.FindStringSubmatch(err.Error())[1], ".", cmp.Or(format.DecimalMark, "."), 1)
			file, err = Read("in", strings.NewReader(text), format)
		}
	}
	if err != nil {
		return nil, err
	}
	for place := range file.Len() {
		lines = append(lines, file.Line(place))
	}
	return lines, nil
}

func same(a, b []Line) bool {
	return slices.EqualFunc(a, b, func(a, b Line) bool { return bytes.Equal(a.Data, b.Data) && bytes.Equal(a.Memo, b.Memo) })
}

func parseFile(t *testing.T, text string) ([]Line, error) { return parseAs(t, text, Format{}) }

const sample = `{"open": {"account": 0}}

  {"transfer": {"from": 0, "to": 2, "amount": 3}, "memo": "café"}
{"opaque": "note"}
`

func TestFilesAsPeopleSaveThem(t *testing.T) {
	want, err := parseFile(t, sample)
	if err != nil || len(want) != 3 {
		t.Fatal(want, err)
	}
	utf16 := []byte{0xff, 0xfe}
	for _, r := range sample {
		utf16 = append(utf16, byte(r), byte(r>>8))
	}
	for name, text := range map[string]string{
		"BOM": "\ufeff" + sample, "UTF-16": string(utf16), "no last newline": strings.TrimSpace(sample),
		"CRLF": strings.ReplaceAll(sample, "\n", "\r\n"), "CR": strings.ReplaceAll(sample, "\n", "\r"),
	} {
		if got, err := parseFile(t, text); err != nil || !same(got, want) || got[2].Row != 4 {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}

func TestABadLineIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		`{"transfer": {"from": 1, "to": 2, "amonut": 3}}`:              "amonut",
		`{"transfer": {"to": 2, "amount": 3}}`:                         `"from"`,
		`{"transfer": {"from": 1, "to": 2, "amount": 2.5}}`:            "amount",
		`{"transfer": {"from": 1, "to": 2, "amount": -2}}`:             "positive",
		`{"open": {"account": 1, "amount": 5}}`:                        `"from"`,
		`{"open": {"account": 1}, "opaque": "x"}`:                      "exactly one",
		`{"opaque": "x", "opaque": "y"}`:                               "opaque",
		`[{"opaque": "x"},`:                                            "no array",
		`{"transfer": {"from": 1, "to": 2, "amount": "1.000"}}`:        "plain digits",
		`{"transfer": {"from": 1, "to": null, "amount": 2}}`:           `"to"`,
		`{"open": {"account": 1, "owner": "alice "}}`:                  "no credential",
		`{"command": "AAAA"}`:                                          "not a ledger command",
		`{"close_batch": {"batch": "may"}}`:                            "bare command",
		`{"hold": {"from": 1, "to": 2, "amount": 3, "timeout": "1h"}}`: "needs a reference",
		`{"memo": "alone"}`:                                            "exactly one",
		`{"opaque": "x"} {"opaque": "y"}`:                              "",
		`{"opaque": "x"`:                                               "",
		"{\"opaque\": \"caf\xe9\"}":                                    "UTF-8",
		`{"opaque": "` + strings.Repeat("x", 1<<20+1) + `"}`:           "over the limit",
		strings.Repeat("x", maxLine+1):                                 "over the limit",

		`{"opaque": "x", "id": "7d444840-9dc0-41d1-b245-5ffdce74fad2"}`: "takes no id",
		`{"void": {"hold": 7}, "read_in": "00"}`:                        "takes no read_in",
	} {
		if _, err := parseFile(t, sample+text+"\n"+sample); err == nil || !strings.Contains(err.Error(), "line 5: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60s: %v, want line 5 and %q", text, err, want)
		}
	}
}

func FuzzFile(f *testing.F) {
	f.Add(sample)
	f.Add(sheetSample)
	f.Add("from,to,amount,memo\n1,2,1,200\nTotal,,1")
	f.Add("from,to,amount\n1,2,1.25")
	f.Fuzz(func(t *testing.T, text string) {
		for _, format := range []Format{{}, {Decimals: new(2)}} {
			lines, _ := parseAs(t, text, format)
			for _, l := range lines {
				if err := errors.Join(client.NewCommand(l.Data, l.Memo).Check(), ledger.Check(l.Command())); err != nil {
					t.Errorf("accepted a command that would be refused: %v", err)
				}
			}
		}
	})
}
