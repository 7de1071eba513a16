package bulkfile

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/big"
	"strconv"
	"strings"
	"time"

	"tally/internal/api/gen/tallyv1"
	"tally/ledger"
)

// pain reads ISO 20022's pain.001, in which each payment is a transfer under its EndToEndId. pain_elements.go says what calls its methods.
type pain struct {
	format Format
	walk   xmlWalk[pain]
	units  units

	whole   control
	created string // the day
	block   block
	payment payment
	ready   bool  // The payment is whole.
	early   error // names the first payment that is not due
}

// block is what the payments of one PmtInf share.
type block struct {
	control
	debtor party
	day    string
}

type party struct {
	named    bool
	account  uint64
	currency string
}

type payment struct {
	row                            int
	creditor                       party
	reference, day, currency, memo string
	written                        reading
	from                           uint64
	amount                         int64
	places                         int
	command                        checked
}

// painColumns are those of a pain.001's copy, which is CSV.
var painColumns = []string{"from", "to", "amount", "asset", "reference", "date", "memo"}

func readPain(in io.Reader, start []byte, b *builder) error {
	text, err := b.xmlText(in, start)
	if err != nil {
		return err
	}
	columns := &table{Format: b.format, separator: ",", columns: painColumns}
	b.source.table, b.source.header = columns, []byte(strings.Join(painColumns, ","))
	p := &pain{format: b.format, units: newUnits(columns)}
	p.walk.reader = p
	read := func(yield func(payment, int) bool) error {
		return p.walk.run(text, documentElement(), func() bool {
			ready := p.ready
			p.ready = false
			return !ready || yield(p.payment, 64+len(p.payment.memo))
		})
	}
	decode := func(payments []payment) {
		for i := range payments {
			payments[i].command = check(payments[i].fields())
		}
	}
	if err := decodeAll(read, decode, b.takePayment); err != nil {
		return err
	}
	if err := p.whole.check(); err != nil {
		return fmt.Errorf("does not match its GrpHdr: %w", err)
	}
	// The count and the closing tags show that the file is whole, so it needs no total. Its date comes last, so that a dry run on the day before checks all else.
	return cmp.Or(b.settle(""), p.early)
}

func (p *payment) fields() *tallyv1.LedgerCommand {
	transfer := &tallyv1.TransferCommand{From: &p.from, To: &p.creditor.account, Amount: &p.amount, Asset: p.currency}
	m := &tallyv1.LedgerCommand{Kind: &tallyv1.LedgerCommand_Transfer{Transfer: transfer}, Memo: p.memo}
	if p.reference != "" {
		m.Reference = &tallyv1.Reference{Text: p.reference, Date: p.day}
	}
	return m
}

func (b *builder) takePayment(p *payment) error {
	if p.reference == "" && b.format.NeedsReferences {
		return fmt.Errorf("line %d %w, since its EndToEndId is NOTPROVIDED", p.row, ErrNoReference)
	}
	if err := b.add(p.row, p.command); err != nil {
		return err
	}
	if b.sum.add(p.amount, p.places); b.format.KeepText {
		if len(p.written.fraction) == 3 { // 1.234 could be a whole number.
			p.written.fraction += "0"
		}
		quote := func(cell string) string { return strings.ReplaceAll(cell, `"`, `""`) }
		text := fmt.Appendf(nil, `%d,%d,%v,%s,"%s",%s,"%s"`, p.from, p.creditor.account, p.written, p.currency, quote(p.reference), p.day, quote(p.memo))
		b.keep(record{b.Len() - 1, text, p.amount, p.places, p.day})
	}
	return nil
}

// parseISOTime reads an XML date or time. day is as it is written, and so the same on every machine.
func parseISOTime(text string, zone *time.Location) (at time.Time, day string, _ error) {
	for _, layout := range []string{time.DateOnly, "2006-01-02Z07:00", "2006-01-02T15:04:05", time.RFC3339} {
		if at, err := time.ParseInLocation(layout, text, zone); err == nil {
			return at, at.Format(time.DateOnly), nil
		}
	}
	return at, "", fmt.Errorf("%.64q is not a date such as 2027-01-05, or a time such as 2027-01-05T09:30:00Z", text)
}

func (p *pain) setCreated(text string) (err error) {
	_, p.created, err = parseISOTime(text, time.UTC)
	return err
}

// atOnce is the execution date by which German banks' programs mean "as soon as possible". The ledger would soon forget a reference of that date.
const atOnce = "1999-01-01"

func (p *pain) setDue(text string) error {
	now := cmp.Or(p.format.Now, time.Now())
	due, day, err := parseISOTime(text, now.Location())
	switch {
	case err != nil:
		return err
	case p.block.day != "":
		return errors.New("its PmtInf has another execution date too")
	case day == atOnce:
		day = p.created
	case due.After(now) && p.early == nil:
		p.early = lineError(p.walk.at.line, fmt.Errorf("its ReqdExctnDt is %s, and Tally pays at once; send the file then, or export what is due now by itself", text))
	}
	p.block.day = day
	return nil
}

func (p *pain) startPayment([]xml.Attr) error {
	if p.created == "" || p.block.day == "" || !p.block.debtor.named {
		return errors.New("a CdtTrfTxInf must come after the GrpHdr, and after the ReqdExctnDt and DbtrAcct of its PmtInf")
	}
	p.payment = payment{row: p.walk.at.line, day: p.block.day, from: p.block.debtor.account}
	return nil
}

func (p *pain) setReference(text string) error {
	if text == "" {
		return errors.New("it is empty")
	} else if !strings.EqualFold(strings.ReplaceAll(text, " ", ""), "NOTPROVIDED") {
		p.payment.reference = text
	}
	return nil
}

func (p *pain) setCurrency(attributes []xml.Attr) error {
	for _, a := range attributes {
		if a.Name != (xml.Name{Local: "Ccy"}) {
			continue
		} else if p.payment.currency != "" {
			return errors.New("InstdAmt has a second Ccy")
		}
		p.payment.currency = a.Value
	}
	if p.payment.currency == "" {
		return errors.New("InstdAmt has no Ccy")
	}
	return ledger.Check(ledger.Define{Asset: p.payment.currency})
}

// parseDecimal reads a number as XML has it, whatever the flags say of CSV.
func parseDecimal(text string) (reading, error) {
	whole, fraction, _ := strings.Cut(strings.TrimPrefix(text, "+"), ".")
	if !isDigits(whole + fraction) {
		return reading{}, fmt.Errorf("%.64q is not a number of 0 or more, such as 1234.50", text)
	}
	return reading{cmp.Or(whole, "0"), fraction}, nil
}

func (p *pain) setAmount(text string) (err error) {
	p.payment.written, err = parseDecimal(text)
	return err
}

func (p *pain) addMemo(text string) error {
	if p.payment.memo = strings.Join(strings.Fields(p.payment.memo+" "+text), " "); len(p.payment.memo) > maxValueBytes {
		return fmt.Errorf("it takes its payment's memo over the limit of %d bytes", maxValueBytes)
	}
	return nil
}

func (p *pain) endPayment(string) error {
	t := &p.payment
	if err := p.findAmount(t); err != nil {
		return fmt.Errorf("the payment %.64q: %w", t.reference, err)
	}
	p.whole.add(t.amount, t.places)
	p.block.add(t.amount, t.places)
	p.ready = true
	return nil
}

// findAmount gives a payment its amount in the ledger's smallest unit. A pain.001 never has cents as whole numbers.
func (p *pain) findAmount(t *payment) error {
	for _, held := range []string{p.block.debtor.currency, t.creditor.currency} {
		if held != "" && held != t.currency {
			return fmt.Errorf("its currency is %s and the Ccy of its account is %.16q, and Tally changes no money", t.currency, held)
		}
	}
	u, err := p.units.of([]string{strconv.FormatUint(t.from, 10), strconv.FormatUint(t.creditor.account, 10), "", t.currency})
	if err != nil {
		return err
	}
	t.places = p.format.places(u)
	switch defined := u.asset != nil && u.Defined; {
	case defined && t.places != int(u.Decimals):
		return fmt.Errorf("%s has %d decimal places and not %d; leave --decimals out", u.Code, u.Decimals, t.places)
	case !defined && p.format.Decimals == nil:
		return fmt.Errorf("the decimal places of %s are not known; if 1.00 is 100 in the ledger, add --decimals 2", t.currency)
	}
	if t.amount, err = t.written.in(t.places); err != nil {
		return fmt.Errorf("%.64s %w", t.written, err)
	}
	return nil
}

// control compares payments with the count and the sum that the file states for them, either of which may be nil.
type control struct {
	sum         sum
	count       uint64
	statedCount *uint64
	statedTotal *reading
}

func (c *control) setCount(text string) error {
	count, err := strconv.ParseUint(text, 10, 64)
	if c.statedCount = &count; err != nil {
		return fmt.Errorf("%.64q is not a count", text)
	}
	return nil
}

func (c *control) setTotal(text string) error {
	total, err := parseDecimal(text)
	c.statedTotal = &total
	return err
}

func (c *control) add(amount int64, places int) {
	c.count++
	c.sum.add(amount, places)
}

func (c *control) check() error {
	if c.statedCount != nil && *c.statedCount != c.count {
		return fmt.Errorf("it has %d payments, and NbOfTxs says %d", c.count, *c.statedCount)
	} else if c.statedTotal == nil {
		return nil
	}
	stated, _ := new(big.Rat).SetString(c.statedTotal.String()) // It is a bounded number of digits.
	if have, decimals := c.sum.value(); have.Cmp(stated) != 0 {
		return fmt.Errorf("its amounts add up to %s, and CtrlSum says %.64s", have.FloatString(decimals), c.statedTotal)
	}
	return nil
}
