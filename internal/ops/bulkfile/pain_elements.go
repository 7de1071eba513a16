package bulkfile

import (
	"encoding/xml"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// This file gives each element of pain.001, in its versions 3 to 13, one of three meanings: it is honoured, it is refused by name,
// or it is a remark, which has no bearing on who is paid what or when.

type painElement = element[pain]

func parent(name string, children ...painElement) painElement {
	return painElement{name: name, children: children}
}

func value(name string, take func(*pain, string) error) painElement {
	return painElement{name: name, end: take}
}

func required(e painElement) painElement {
	e.required = true
	return e
}

func repeated(e painElement) painElement {
	e.repeats = true
	return e
}

// remark skips all that is in an element, but for the children that are given.
func remark(name string, children ...painElement) painElement {
	return painElement{name: name, children: children, lenient: true, repeats: true}
}

func remarks(names string) (list []painElement) {
	for name := range strings.FieldsSeq(names) {
		list = append(list, remark(name))
	}
	return list
}

func refused(name, meaning string) painElement {
	return painElement{name: name, start: func(*pain, []xml.Attr) error {
		return fmt.Errorf("%s gives %s, which Tally cannot honour; export the file without it", name, meaning)
	}}
}

func oneOf(name, otherwise string, codes ...string) painElement {
	return value(name, func(_ *pain, code string) error {
		if slices.Contains(codes, code) {
			return nil
		}
		return fmt.Errorf("it is %.64q, and %s", code, otherwise)
	})
}

func controlElements(of func(*pain) *control) (count, total painElement) {
	return value("NbOfTxs", func(p *pain, text string) error { return of(p).setCount(text) }),
		value("CtrlSum", func(p *pain, text string) error { return of(p).setTotal(text) })
}

func accountElement(name string, of func(*pain) *party) painElement {
	iban := value("IBAN", func(p *pain, text string) (err error) {
		of(p).account, err = p.format.IBANs.account(text)
		of(p).named = true
		return err
	})
	other := painElement{name: "Othr", start: func(*pain, []xml.Attr) error {
		return errors.New(name + " names its account by Othr, which may mean different accounts at different banks; give its IBAN")
	}}
	currency := value("Ccy", func(p *pain, text string) error {
		of(p).currency = text
		return nil
	})
	return required(parent(name, required(parent("Id", required(iban), other)), currency, remark("Tp"), remark("Nm"), refused("Prxy", "an alias for the account")))
}

var (
	extraData    = refused("SplmtryData", "data from outside the standard")
	instructions = refused("InstrForDbtrAgt", "an instruction for the payer's bank")
)

func headerElement() painElement {
	const needsApproval = "Tally cannot hold a file for approval; give the account an approver, and export the file without Authstn"
	count, total := controlElements(func(p *pain) *control { return &p.whole })
	return parent("GrpHdr", append(remarks("MsgId InitgPty FwdgAgt InitnSrc"),
		required(value("CreDtTm", (*pain).setCreated)), required(count), total,
		repeated(parent("Authstn", oneOf("Cd", needsApproval, "AUTH"), oneOf("Prtry", needsApproval))),
	)...)
}

func blockElement() painElement {
	count, total := controlElements(func(p *pain) *control { return &p.block.control })
	// Before version 8 the date is the element's own text.
	date := parent("ReqdExctnDt", value("Dt", (*pain).setDue), value("DtTm", (*pain).setDue))
	date.mixed, date.end = true, func(p *pain, text string) error {
		if text == "" && p.block.day != "" {
			return nil
		}
		return p.setDue(text)
	}
	e := parent("PmtInf", append([]painElement{
		required(repeated(paymentElement())), count, total, required(date),
		required(oneOf("PmtMtd", "Tally pays only transfers, which are TRF", "TRF", "TRA")),
		accountElement("DbtrAcct", func(p *pain) *party { return &p.block.debtor }),
		refused("PoolgAdjstmntDt", "another value date"), instructions,
	}, remarks("PmtInfId ReqdAdvcTp BtchBookg PmtTpInf Dbtr DbtrAgt DbtrAgtAcct UltmtDbtr ChrgBr ChrgsAcct ChrgsAcctAgt")...)...)
	e.end = func(p *pain, _ string) error {
		defer func() { p.block = block{} }()
		return p.block.check()
	}
	return e
}

func paymentElement() painElement {
	amount := value("InstdAmt", (*pain).setAmount)
	amount.start = (*pain).setCurrency
	e := parent("CdtTrfTxInf", append([]painElement{
		required(parent("PmtId", required(value("EndToEndId", (*pain).setReference)), remark("InstrId"), remark("UETR"))),
		required(parent("Amt", required(amount), refused("EqvtAmt", "an amount to be changed into another currency"))),
		accountElement("CdtrAcct", func(p *pain) *party { return &p.payment.creditor }),
		parent("RmtInf", repeated(value("Ustrd", (*pain).addMemo)),
			remark("Strd", remark("RfrdDocInf", value("Nb", (*pain).addMemo)), remark("CdtrRefInf", value("Ref", (*pain).addMemo)), repeated(value("AddtlRmtInf", (*pain).addMemo)))),
		refused("XchgRateInf", "an exchange rate"), refused("ChqInstr", "a cheque"), refused("MndtRltdInf", "a mandate for further payments"),
		refused("Tax", "tax that may have to be withheld"), refused("InstrForCdtrAgt", "an instruction for the payee's bank"), instructions, extraData,
	}, remarks("Cdtr CdtrAgt CdtrAgtAcct PmtTpInf ChrgBr UltmtDbtr UltmtCdtr Purp RgltryRptg RltdRmtInf")...)...)
	for _, agent := range []string{"IntrmyAgt1", "IntrmyAgt2", "IntrmyAgt3"} {
		e.children = append(e.children, refused(agent, "a bank to pay through"), refused(agent+"Acct", "an account to pay through"))
	}
	e.start, e.end = (*pain).startPayment, (*pain).endPayment
	return e
}

func documentElement() painElement {
	return required(parent("Document", required(parent("CstmrCdtTrfInitn", required(headerElement()), required(repeated(blockElement())), extraData))))
}
