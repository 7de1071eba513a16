package cli_test

import (
	"encoding/xml"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

const (
	// painHead takes a count, a sum, a day and an IBAN.
	painHead = `<?xml version="1.0" encoding="UTF-8"?>
<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>
<GrpHdr><MsgId>M</MsgId><CreDtTm>2026-01-04T10:00:00</CreDtTm><NbOfTxs>%d</NbOfTxs><CtrlSum>%s</CtrlSum><InitgPty/></GrpHdr>
<PmtInf><PmtInfId>A</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>%s</Dt></ReqdExctnDt><Dbtr/><DbtrAcct><Id><IBAN>%s</IBAN></Id></DbtrAcct><DbtrAgt><FinInstnId/></DbtrAgt>
`
	// painPayment takes a reference, an amount, an IBAN and a memo.
	painPayment = `      <CdtTrfTxInf>
        <PmtId>
          <EndToEndId>%s</EndToEndId>
        </PmtId>
        <Amt>
          <InstdAmt Ccy="EUR">%s</InstdAmt>
        </Amt>
        <CdtrAgt>
          <FinInstnId>
            <BICFI>AAAAXAAAXXX</BICFI>
          </FinInstnId>
        </CdtrAgt>
        <Cdtr>
          <Nm>A supplier with a name</Nm>
        </Cdtr>
        <CdtrAcct>
          <Id>
            <IBAN>%s</IBAN>
          </Id>
        </CdtrAcct>
        <RmtInf>
          <Ustrd>%s</Ustrd>
        </RmtInf>
      </CdtTrfTxInf>
`
	painTail = "</PmtInf></CstmrCdtTrfInitn></Document>\n"
)

func TestAPainFileIsPaidOnceAndComesBackInACamtStatement(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "10", "--issuing", "--asset", "EUR", "--decimals", "2")
	s.MustRun("open", "11", "--asset", "EUR")
	ibans := s.write("ibans.csv", "iban,account\nXA00A,10\nXA00B,11\nXA00C,12\n")
	pain := func(days int) string {
		return s.write("pay.xml", fmt.Sprintf(painHead, 2, "262.50", time.Now().AddDate(0, 0, days).Format(time.DateOnly), "XA00A")+
			fmt.Sprintf(painPayment, "INV-1", "12.50", "XA00B", "rent &amp; heat")+fmt.Sprintf(painPayment, "INV-2", "250", "XA00C", "more")+painTail)
	}
	s.want(1, "ReqdExctnDt", "bulk", pain(3), "--ibans", ibans, "--batch", "may")
	file := pain(-1)
	s.want(1, "add --ibans", "bulk", file, "--batch", "may")
	s.MustFail(4, []string{"bulk", file, "--ibans", ibans, "--batch", "may"}, "1 booked", "no_account", "INV-2")
	s.MustRun("batch", "close", "may")
	rest := filepath.Join(s.dir, "rest.csv")
	s.MustRun("batch", "unpaid", file, "--ibans", ibans, "--batch", "may", "--output", rest)
	s.MustRun("open", "12", "--asset", "EUR")
	s.want(0, "1 booked", "bulk", rest, "--batch", "rest")
	s.want(4, "0 booked, 2 booked before", "bulk", file, "--ibans", ibans, "--batch", "again")
	s.want(4, "reference_reused", "bulk", pain(-5), "--ibans", ibans, "--batch", "redated")
	s.wantBalance(10, -26250)

	var got struct {
		IBAN     string `xml:"BkToCstmrStmt>Stmt>Acct>Id>IBAN"`
		Balances []struct {
			Amt, CdtDbtInd string
		} `xml:"BkToCstmrStmt>Stmt>Bal"`
		Entries []struct {
			Amt, CdtDbtInd string
			Reference      string `xml:"NtryDtls>TxDtls>Refs>EndToEndId"`
			Creditor       string `xml:"NtryDtls>TxDtls>RltdPties>CdtrAcct>Id>IBAN"`
			Memo           string `xml:"NtryDtls>TxDtls>RmtInf>Ustrd"`
		} `xml:"BkToCstmrStmt>Stmt>Ntry"`
	}
	statement := filepath.Join(s.dir, "day.xml")
	s.MustRun("statement", "10", "--ibans", ibans, "--output", statement)
	testkit.Must(t, xml.Unmarshal([]byte(s.read(statement)), &got))
	if fmt.Sprint(got) != "{XA00A [{0.00 CRDT} {262.50 DBIT}] [{12.50 DBIT INV-1 XA00B rent & heat} {250.00 DBIT INV-2 XA00C more}]}" {
		t.Errorf("the statement has %v", got)
	}
	if out := s.MustRun("statement", "11", "--camt"); !strings.Contains(out, "<DbtrAcct><Id><Othr><Id>10<") {
		t.Errorf("with no table it prints:\n%s", out)
	}
	s.want(1, "three letters", "statement", "1", "--camt")
}

func TestACamtStatementClaimsNoTimeThatItHasNotRead(t *testing.T) {
	s := startSession(t, testcluster.Options{})
	s.MustRun("open", "10", "--issuing", "--asset", "EUR", "--decimals", "2")
	left := s.Voters[0]
	s.MustRun("statement", "10", "--node", left.Address) // It now has a state that proves the account.
	s.want(0, "<ToDtTm>", "statement", "10", "--camt")
	s.Voters[1].Stop()
	s.Voters[2].Stop()
	var got struct {
		From time.Time `xml:"BkToCstmrStmt>Stmt>FrToDt>FrDtTm"`
		To   time.Time `xml:"BkToCstmrStmt>Stmt>FrToDt>ToDtTm"`
	}
	testkit.Must(t, xml.Unmarshal([]byte(s.MustRun("statement", "10", "--camt", "--node", left.Address, "--stale", "--unproved")), &got))
	if stopped := time.UnixMilli(left.Status().GetLogTimeMs()); got.To.After(stopped) || got.To.Before(got.From) {
		t.Errorf("the log stopped at %v, and the statement claims all from %v to %v", stopped, got.From, got.To)
	}
}
