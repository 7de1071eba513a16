package camt

import "encoding/xml"

// The fields of these types are in the schema's order.

const (
	head = xml.Header + `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt>
<GrpHdr><MsgId>%[1]x</MsgId><CreDtTm>%[2]s</CreDtTm></GrpHdr>
<Stmt><Id>%[1]x</Id><CreDtTm>%[2]s</CreDtTm>
`
	period = "<FrToDt><FrDtTm>%s</FrDtTm><ToDtTm>%s</ToDtTm></FrToDt>\n"
	tail   = `<AddtlStmtInf>The log from index %d up to, and without, index %d</AddtlStmtInf></Stmt>
</BkToCstmrStmt></Document>
`
)

type amount struct {
	Currency string `xml:"Ccy,attr"`
	Text     string `xml:",chardata"`
}

type account struct {
	IBAN     string `xml:"Id>IBAN,omitempty"`
	Other    *other `xml:"Id>Othr"`
	Currency string `xml:"Ccy,omitempty"`
}

type other struct {
	ID string `xml:"Id"`
}

type date struct {
	Day  string `xml:"Dt,omitempty"`
	Time string `xml:"DtTm,omitempty"`
}

type balance struct {
	Type   string `xml:"Tp>CdOrPrtry>Cd"`
	Amount amount `xml:"Amt"`
	Side   string `xml:"CdtDbtInd"`
	Day    string `xml:"Dt>Dt"`
}

type entry struct {
	Ref         string  `xml:"NtryRef"`
	Amount      amount  `xml:"Amt"`
	Side        string  `xml:"CdtDbtInd"`
	Status      string  `xml:"Sts>Cd"`
	Booked      *date   `xml:"BookgDt"`
	Value       *date   `xml:"ValDt"`
	ServicerRef string  `xml:"AcctSvcrRef"`
	Domain      string  `xml:"BkTxCd>Domn>Cd"`
	Family      string  `xml:"BkTxCd>Domn>Fmly>Cd"`
	SubFamily   string  `xml:"BkTxCd>Domn>Fmly>SubFmlyCd"`
	Details     details `xml:"NtryDtls>TxDtls"`
	Note        string  `xml:"AddtlNtryInf,omitempty"`
}

type details struct {
	EndToEndID string      `xml:"Refs>EndToEndId"`
	Amount     amount      `xml:"Amt"`
	Side       string      `xml:"CdtDbtInd"`
	Parties    *parties    `xml:"RltdPties"`
	Remittance *remittance `xml:"RmtInf"`
	Return     *returned   `xml:"RtrInf"`
	Note       string      `xml:"AddtlTxInf,omitempty"`
}

type returned struct {
	Reason string `xml:"Rsn>Cd"`
	Note   string `xml:"AddtlInf"`
}

type parties struct {
	Debtor   *account `xml:"DbtrAcct"`
	Creditor *account `xml:"CdtrAcct"`
}

type remittance struct {
	Lines []string `xml:"Ustrd"`
}
