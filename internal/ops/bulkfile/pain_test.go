package bulkfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/unicode"

	"tally/internal/testing/kit/logtest"
	"tally/ledger"
)

const painSample = `<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>M</MsgId><CreDtTm>2027-01-04T10:00:00</CreDtTm><NbOfTxs>3</NbOfTxs><CtrlSum>562.5</CtrlSum><InitgPty><Nm>Ann</Nm></InitgPty></GrpHdr>
<PmtInf><PmtInfId>A</PmtInfId><PmtMtd>TRF</PmtMtd><NbOfTxs>2</NbOfTxs><CtrlSum>262.50</CtrlSum><ReqdExctnDt><Dt>2027-01-05</Dt></ReqdExctnDt>
<Dbtr><Nm>Ann</Nm></Dbtr><DbtrAcct><Id><IBAN>XA00EUR0</IBAN></Id><Ccy>EUR</Ccy></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
<CdtTrfTxInf><PmtId><EndToEndId>INV-1</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">12.50</InstdAmt></Amt><CdtrAcct><Id><IBAN>XA00EUR1</IBAN></Id></CdtrAcct>
<RmtInf><Ustrd>Müller &amp; "Co",</Ustrd><Strd><CdtrRefInf><Tp/><Ref>RF18</Ref></CdtrRefInf></Strd></RmtInf></CdtTrfTxInf>
<CdtTrfTxInf><PmtId><EndToEndId>INV-2</EndToEndId></PmtId><Amt><InstdAmt Ccy="EUR">250</InstdAmt></Amt><Cdtr/><CdtrAcct><Id><IBAN>XA00EUR2</IBAN></Id></CdtrAcct></CdtTrfTxInf>
</PmtInf>
<PmtInf><PmtInfId>B</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt>1999-01-01</ReqdExctnDt><DbtrAcct><Id><IBAN>XA00JPY0</IBAN></Id></DbtrAcct>
<CdtTrfTxInf><PmtId><EndToEndId>INV-3</EndToEndId></PmtId><Amt><InstdAmt Ccy="JPY">300</InstdAmt></Amt><CdtrAcct><Id><IBAN>XA00JPY1</IBAN></Id></CdtrAcct></CdtTrfTxInf>
</PmtInf>
</CstmrCdtTrfInitn></Document>`

const painPays = `1000>1001 1250 EUR INV-1 2027-01-05 Müller & "Co", RF18
1000>1002 25000 EUR INV-2 2027-01-05 
3000>3001 300 JPY INV-3 2027-01-04 
`

func readIBANs(text string) (*IBANs, error) {
	t := &IBANs{name: "the table", accounts: map[string]uint64{}, first: map[uint64]string{}}
	return t, t.read([]byte(text))
}

func painFormat() Format {
	return Format{
		Assets: new(bank), NeedsReferences: true, Now: time.Date(2027, 1, 5, 0, 30, 0, 0, time.FixedZone("", 9*3600)),
		IBANs: logtest.Must(readIBANs("Our accounts\n\nName;IBAN;Account\nAnn;xa00 eur0;1000\n;;\n;XA00EUR1;1001\n;XA00EUR2;1002\n;XA00JPY0;3000\n;XA00JPY1;3001\n")),
	}
}

// paysOf gives a file's transfers, or its error.
func paysOf(text string, format Format) string {
	file, err := Read("file", strings.NewReader(text), format)
	if err != nil {
		return err.Error()
	}
	var pays strings.Builder
	for place := range file.Len() {
		plain, reference := ledger.Unwrap(file.Line(place).Command())
		t := plain.(ledger.Transfer)
		fmt.Fprintf(&pays, "%d>%d %d %s %s %s %s\n", t.From, t.To, t.Amount, t.Asset, reference.Text, reference.Date.UTC().Format(time.DateOnly), file.Line(place).Memo)
	}
	return pays.String()
}

func TestAPainFilePaysTheSameHoweverItIsSaved(t *testing.T) {
	replace := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(painSample) }
	for name, text := range map[string]string{
		"as it is":                painSample,
		"one line":                replace("\n", ""),
		"indented":                replace("><", ">\r\n\t<"),
		"prefixed":                replace("<?", "<?", "</", "</p:", "<", "<p:", "xmlns", "xmlns:p"),
		"commented":               replace("12.50<", "12<!-- <CdtTrfTxInf> -->.50<", "INV-2", "<![CDATA[INV]]>&#45;2"),
		"no sum":                  replace("<CtrlSum>562.5</CtrlSum>", ""),
		"a time":                  replace("<Dt>2027-01-05</Dt>", "<DtTm>2027-01-05T00:29:59.5+09:00</DtTm>"),
		"authorised":              replace("<NbOfTxs>3", "<Authstn><Cd>AUTH</Cd></Authstn><NbOfTxs>3"),
		"UTF-16":                  logtest.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(replace("UTF-8", "UTF-16"))),
		"Latin-1 saved as UTF-8":  "\ufeff" + replace("UTF-8", "ISO-8859-1"),
		"Latin-1 saved as UTF-16": logtest.Must(unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(replace("UTF-8", "ISO-8859-1"))),
		"Latin-1":                 logtest.Must(charmap.ISO8859_1.NewEncoder().String(replace("UTF-8", "ISO-8859-1"))),
	} {
		if got := paysOf(text, painFormat()); got != painPays {
			t.Errorf("%s: it pays\n%s", name, got)
		}
	}
}

func TestXMLIsReadTheSameWhereverAPieceEnds(t *testing.T) {
	const tricky = "<!--> <a> --><?pi <b> ?><![CDATA[<c> ]]><!---->ü &amp; </Ustrd><Ustrd>"
	before, after, _ := strings.Cut(painSample, "Müller")
	for shift := range len(tricky) + 2 {
		text := before + "<!--" + strings.Repeat("\n", pieceBytes-len(before)-len("<!---->")-shift) + "-->" + tricky + "Müller" + after
		if got := paysOf(text, painFormat()); got != strings.Replace(painPays, "Müller", "<c> ü & Müller", 1) {
			t.Errorf("%d: it pays\n%s", shift, got)
		}
		want := fmt.Sprintf("line %d: Amt has the element", strings.Count(text, "\n")-1)
		if got := paysOf(strings.Replace(text, `<InstdAmt Ccy="JPY">`, "<Other>", 1), painFormat()); !strings.Contains(got, want) {
			t.Errorf("%d: want %q in: %s", shift, want, got)
		}
	}
}

func TestWhateverWouldChangeAPaymentIsRefusedByName(t *testing.T) {
	for _, c := range [][3]string{
		{"<Dt>2027-01-05", "<Dt>2027-01-06", "line 4: its ReqdExctnDt is 2027-01-06"},
		{"<Dt>2027-01-05", "<Dt>2027-01-05Z", "its ReqdExctnDt is"},
		{"<Dt>2027-01-05</Dt>", "<DtTm>2027-01-05T00:31:00</DtTm>", "its ReqdExctnDt is"},
		{"</Dt>", "</Dt>2027-02-01", "another execution date"},
		{"<Dt>", "2027-02-01<Dt>", "inside its text"},
		{"<Dt>2027-01-05</Dt>", "", "is not a date"},
		{"</PmtInf>", "<ReqdExctnDt>2027-02-01</ReqdExctnDt></PmtInf>", "a second ReqdExctnDt"},
		{"<ReqdExctnDt>1999-01-01</ReqdExctnDt>", "", "after the ReqdExctnDt"},
		{"<DbtrAcct><Id><IBAN>XA00JPY0</IBAN></Id></DbtrAcct>", "", "and DbtrAcct"},
		{"<Dbtr>", "<PoolgAdjstmntDt/><Dbtr>", "PoolgAdjstmntDt gives"},
		{"TRF", "CHK", `PmtMtd: it is "CHK"`},
		{"<NbOfTxs>3", "<Authstn><Cd>FSUM</Cd></Authstn><NbOfTxs>3", "for approval"},
		{"<NbOfTxs>3", "<NbOfTxs>4", "GrpHdr: it has 3 payments, and NbOfTxs says 4"},
		{"<NbOfTxs>2", "<NbOfTxs>0", "PmtInf: it has 2 payments, and NbOfTxs says 0"},
		{"<NbOfTxs>3</NbOfTxs>", "", "GrpHdr has no NbOfTxs"},
		{"562.5", "562.501", "add up to 562.50, and CtrlSum says 562.501"},
		{"262.50", "262.51", "PmtInf: its amounts add up to 262.50"},
		{"12.50", "12.505", "no amount is rounded"},
		{"12.50", "12,50", "not a number"},
		{"12.50", "-12.50", "not a number"},
		{"12.50", "", "not a number"},
		{`"JPY"`, `"USD"`, `its currency is "USD", and its account is in JPY`},
		{` Ccy="JPY"`, "", "has no Ccy"},
		{` Ccy="JPY"`, ` Ccy="JPY" Ccy="USD"`, "a second Ccy"},
		{"<Ccy>EUR", "<Ccy>USD", "changes no money"},
		{"JPY1</IBAN></Id>", "JPY1</IBAN></Id><Ccy>USD</Ccy>", "changes no money"},
		{`<InstdAmt Ccy="JPY">300</InstdAmt>`, "<EqvtAmt/>", "line 11: EqvtAmt gives"},
		{"</InstdAmt>", `</InstdAmt><InstdAmt Ccy="EUR">1</InstdAmt>`, "a second InstdAmt"},
		{"<Cdtr/>", "<XchgRateInf/>", "XchgRateInf gives"},
		{"<Cdtr/>", "<IntrmyAgt2/>", "IntrmyAgt2 gives"},
		{"<Cdtr/>", "<InstrForDbtrAgt>hold</InstrForDbtrAgt>", "InstrForDbtrAgt gives"},
		{"<Cdtr/>", "<Frqcy/>", `the element "Frqcy"`},
		{"<Cdtr/>", `<Cdtr xmlns="other"/>`, "another namespace"},
		{"<Cdtr/>", `<p:Cdtr xmlns:p="other"/>`, "another namespace"},
		{"<Cdtr/>", "<Cdtr><a></b></Cdtr>", `it closes "b"`},
		{"</Document>", "</Document></Document>", `it closes "Document"`},
		{"INV-3", "INV-1", `line 11: line 6 has the reference "INV-1" too`},
		{"INV-2", "NOTPROVIDED", "line 8 has no reference, since its EndToEndId is NOTPROVIDED"},
		{"INV-2", "not provided", "NOTPROVIDED"},
		{"INV-2", " ", "EndToEndId: it is empty"},
		{"XA00EUR2", "XA00EUR9", `"XA00EUR9" is not in the table`},
		{"<IBAN>XA00EUR2</IBAN>", "<Othr><Id>1002</Id></Othr>", "by Othr"},
		{"<CdtrAcct><Id><IBAN>XA00EUR2</IBAN></Id></CdtrAcct>", "", "has no CdtrAcct"},
		{"<CstmrCdtTrfInitn>", "<CstmrDrctDbtInitn>", `"CstmrDrctDbtInitn"`},
		{"</Document>", "</Document>" + painSample, "a second Document"},
		{"</Document>", "</Document>1,2,3", "between its elements"},
		{"<Document", `<!DOCTYPE d [<!ENTITY a "b">]><Document`, "DOCTYPE"},
		{"INV-2", "&a;", "invalid character entity"},
		{"Müller", strings.Repeat("x", maxValueBytes), "over the limit"},
	} {
		if got := paysOf(strings.Replace(painSample, c[0], c[1], 1), painFormat()); !strings.Contains(got, c[2]) {
			t.Errorf("with %.80s for %s, want %q in: %s", c[1], c[0], c[2], got)
		}
	}
	for end := range len(painSample) {
		if _, err := Read("file", strings.NewReader(painSample[:end]), painFormat()); err == nil {
			t.Fatalf("it takes a file that is cut off after %d bytes", end)
		}
	}
}

func TestThePainAmountsAreNeverCents(t *testing.T) {
	format := painFormat()
	if format.Decimals = new(0); !strings.Contains(paysOf(painSample, format), "EUR has 2 decimal places and not 0") {
		t.Error(paysOf(painSample, format))
	}
	if format.Decimals, format.Assets = nil, nil; !strings.Contains(paysOf(painSample, format), "add --decimals") {
		t.Error(paysOf(painSample, format))
	}
}

// endless repeats a text, and counts what is read.
type endless struct {
	text string
	read int
}

func (e *endless) Read(p []byte) (int, error) {
	for i := range p {
		p[i] = e.text[(e.read+i)%len(e.text)]
	}
	e.read += len(p)
	return len(p), nil
}

func TestEndlessXMLIsRefusedAfterLittleReading(t *testing.T) {
	start, _, _ := strings.Cut(painSample, "<Nm>")
	for _, c := range [][3]string{
		{start, "<a>", "nested more than"},
		{start, "x", "over the limit"},
		{start + "<a ", `b="c" `, "over the limit"},
		{"<!DOCTYPE d [", `<!ENTITY a "&a;&a;">`, "over the limit"},
	} {
		rest := &endless{text: c[1]}
		if _, err := Read("file", io.MultiReader(strings.NewReader(c[0]), rest), painFormat()); !strings.Contains(fmt.Sprint(err), c[2]) || rest.read > 4*maxTokenBytes {
			t.Errorf("after %d bytes of %s: %v", rest.read, c[1], err)
		}
	}
}

func TestTheCopyOfAPainFileHasTheSameCommands(t *testing.T) {
	format := painFormat()
	format.KeepText = true
	var copied bytes.Buffer
	file := logtest.Must(Read("file", strings.NewReader(painSample), format))
	if err := file.WriteLines(&copied, []uint32{0, 1, 2}); err != nil || paysOf(copied.String(), format) != painPays {
		t.Errorf("%v: the copy\n%s\npays\n%s", err, &copied, paysOf(copied.String(), format))
	}
	unnamed := strings.ReplaceAll(painSample, "INV-2", "NOTPROVIDED")
	if _, err := Read("file", strings.NewReader(unnamed), format); !errors.Is(err, ErrNoReference) {
		t.Errorf("it gives %v", err)
	}
	format.NeedsReferences = false
	copied.Reset()
	err := logtest.Must(Read("file", strings.NewReader(unnamed), format)).WriteWithReferences(&copied, "may")
	if pays := paysOf(copied.String(), painFormat()); err != nil || !strings.Contains(pays, "25000 EUR may-") || !strings.Contains(pays, "INV-3") {
		t.Errorf("%v: the copy pays\n%s", err, pays)
	}
}

func TestATableOfIBANsThatCouldMisleadIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"XA00A,1\n":                         "no CSV header",
		"iban,account,account\nXA00A,1,2\n": "two columns",
		"iban,account\nXA00A,1\nxa00 a,2\n": "line 3: XA00A is the account 2 here, and 1 above",
		"iban,account\nXA00A,101,500\n":     "3 cells",
		"iban,account\nXA00A,10":            "may be cut off",
		"iban,account\nXA00A,1.23457E+11\n": "rounded",
		"iban,account\nXA00A,\n":            "not a plain number",
		"iban,account\n1000,XA00A\n":        "not an IBAN",
	} {
		if _, err := readIBANs(text); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

func FuzzPain(f *testing.F) {
	f.Add(painSample)
	f.Fuzz(func(t *testing.T, text string) {
		file, err := Read("file", strings.NewReader(text), painFormat())
		for place := 0; err == nil && place < file.Len(); place++ {
			if err := ledger.Check(file.Line(place).Command()); err != nil {
				t.Errorf("accepted a command that would be refused: %v", err)
			}
		}
	})
}
