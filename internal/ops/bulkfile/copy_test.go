package bulkfile

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

// withReferences reads a file's copy, and gives each line's reference, memo and command.
func withReferences(t *testing.T, text, name string, format Format) (lines []string) {
	t.Helper()
	var out bytes.Buffer
	format.KeepText = true
	testkit.Must(t, logtest.Must(Read("in", strings.NewReader(text), format)).WriteWithReferences(&out, name))
	format.Total = ""
	file, err := Read("copy", bytes.NewReader(out.Bytes()), format)
	if err != nil || file.Unreferenced != 0 || file.Misspelt != nil {
		t.Fatalf("%v: %s", err, &out)
	}
	for place := range file.Len() {
		lines = append(lines, fmt.Sprintf("%s %s", ledger.Describe(file.Line(place).Command()), file.Line(place).Memo))
	}
	slices.Sort(lines)
	return lines
}

func TestReferencesFollowFromTheNameAndThePaymentAlone(t *testing.T) {
	cents := Format{Decimals: new(2), Total: "26", Ignore: []string{"name"}}
	want := withReferences(t, "from,to,amount,memo\n1,2,12.50,a\n1,2,12.50,b\n1,3,1,\n", "may", cents)
	if want[1] != `transfer 1250 from 1 to 2, reference "may-dmrjhrckmssrmmsb-1" a` {
		t.Errorf("a copy that was paid would get other references: %q", want)
	}
	for _, text := range []string{
		"Payroll\r\n\r\nAmount;Name;To;From;Memo\r\n1,00 €;M\xfcller;3;1\r\n\r\n12,50 €;\"B;b\";2;1;b\r\n12,5;A;2;1;a\r\n26;Total\r\n",
		"from,to,amount,memo,reference\n1,3,1\n1,2,12.50,b,\"\"\n1, 2, 12.50, a, \n",
		"from\tto\treference\tamount\tmemo\n1\t3\t\t1\n1\t2\t\t12.50\tb\n1\t2\t\t12.50\ta",
	} {
		if got := withReferences(t, text, "may", cents); !slices.Equal(got, want) {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
	finer := withReferences(t, "from,to,amount\n1,3,1\n", "may", Format{Decimals: new(4), Total: "1"})
	if finer[0] != strings.Replace(want[0], "100", "10000", 1) {
		t.Errorf("--decimals changes a reference: %q, %q", finer, want)
	}
	const line = `{"transfer": {"from": 1, "to": 2, "amount": 5}}` + "\n"
	if got := withReferences(t, line+line, "may", Format{Total: "10"}); !strings.HasSuffix(got[1], `-2" `) {
		t.Errorf("JSON Lines give %q", got)
	}
	if got := withReferences(t, "from,to,amount\n1,3,26\n", "june", cents); !strings.Contains(got[0], `"june-`) {
		t.Error(got)
	}
}

func TestACopyKeepsReferencesAndWholeCommands(t *testing.T) {
	const text = "type,from,to,amount,reference\ntransfer,1,2,0.001,A\nleg,1,2,1.5,\nleg,2,3,2,\ntransfer,1,2,4,B\nTotal,,,7.5010\n"
	format := Format{Decimals: new(3), KeepText: true}
	if got := withReferences(t, text, "may", format); len(got) != 3 || !strings.HasPrefix(got[0], `2 legs, reference "may-`) || !strings.Contains(got[1], `"A"`) {
		t.Error(got)
	}
	const legs = `{"legs": {"transfers": [{"from": 1, "to": 2, "amount": 3}, {"from": 2, "to": 1, "amount": 4}]}}` + "\n"
	for text, want := range map[string]string{
		text: "type,from,to,amount,reference\nleg,1,2,1.5,\nleg,2,3,2,\nTotal,,,\"3.5000\",\n",
		`{"opaque": ""}` + "\n" + legs + `{"total": 7}`: legs + `{"total": 7}` + "\n",
	} {
		var out strings.Builder
		if format.Decimals = new(3); text[0] == '{' {
			format.Decimals = nil
		}
		if err := logtest.Must(Read("in", strings.NewReader(text), format)).WriteLines(&out, []uint32{1}); err != nil || out.String() != want {
			t.Errorf("%q, %v, want %q", &out, err, want)
		}
	}
}

func TestLegsKeepTheirReferencesHoweverTheirFileIsSorted(t *testing.T) {
	const fee, small, large = `{"from": 1, "to": 3, "amount": 25}`, `{"from": 1, "to": 2, "amount": 1000}`, `{"from": 1, "to": 2, "amount": 7000}`
	line := func(first, second string) string { return `{"legs": {"transfers": [` + first + ", " + second + "]}}\n" }
	alone := append(withReferences(t, line(fee, small), "may", Format{Total: "1025"}), withReferences(t, line(fee, large), "may", Format{Total: "7025"})...)
	slices.Sort(alone)
	if got := withReferences(t, line(large, fee)+line(small, fee), "may", Format{Total: "8050"}); !slices.Equal(got, alone) || got[0] == got[1] {
		t.Errorf("%q, want %q", got, alone)
	}
}

func TestEqualLinesOfDifferentDatesKeepTheirReferences(t *testing.T) {
	const header, first, second = "from,to,amount,date\n", "1,2,5,2027-01-05\n", "1,2,5,2027-01-06\n"
	for _, rows := range []string{first + second, second + first} {
		var out strings.Builder
		testkit.Must(t, logtest.Must(Read("in", strings.NewReader(header+rows), Format{Total: "10", KeepText: true})).WriteWithReferences(&out, "may"))
		if !strings.Contains(out.String(), `-1",`+first) {
			t.Error(&out)
		}
	}
}

func TestACopyWithAccentsTellsASpreadsheetItsEncoding(t *testing.T) {
	for memo, marked := range map[string]bool{"Gebühr": true, "fee": false, "Geb\xfchr": false} {
		var out strings.Builder
		testkit.Must(t, logtest.Must(Read("in", strings.NewReader("from,to,amount,memo\n1,2,5,"+memo+"\n"), Format{Total: "5", KeepText: true})).WriteLines(&out, []uint32{0}))
		if _, err := Read("copy", strings.NewReader(out.String()), Format{}); err != nil || strings.HasPrefix(out.String(), "\ufeff") != marked {
			t.Errorf("%q: %v", &out, err)
		}
	}
}
