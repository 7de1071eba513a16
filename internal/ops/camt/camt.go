// Package camt writes an account's statement as ISO 20022's camt.053.001.08.
package camt

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"tally/client"
	"tally/ledger"
	"tally/verify"
)

// These are the schema's limits.
const (
	maxDecimals = 5
	maxDigits   = 18
	maxID       = 35
	maxLine     = 140
	maxNote     = 500
)

const timeLayout = "2006-01-02T15:04:05.000Z"

var currencyCode = regexp.MustCompile(`^[A-Z]{3}$`)

// Statement gathers the entries of one account. They wait in a temporary file, since the balances come before them and are proved last.
type Statement struct {
	account     uint64
	asset       ledger.Asset
	ibanOf      func(account uint64) string
	spool       *os.File
	entries     *bufio.Writer
	first, last time.Time // of its movements
}

// New refuses an asset that camt.053 cannot express. ibanOf gives nothing for an account that has no IBAN.
func New(account uint64, asset ledger.Asset, ibanOf func(uint64) string) (*Statement, error) {
	switch {
	case !currencyCode.MatchString(asset.Code):
		return nil, fmt.Errorf("camt.053 needs a currency of three letters, and the asset of account %d is %q; export it as CSV or JSON", account, asset.Code)
	case !asset.Defined:
		return nil, fmt.Errorf("camt.053 needs the decimal places of %s, and it has none on record; the issuer gives them with tally asset", asset.Code)
	}
	spool, err := os.CreateTemp("", "tally-camt-*")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(spool.Name()) // So not even a kill leaves it behind. Where an open file cannot be removed, Close does that.
	s := &Statement{account: account, asset: asset, ibanOf: ibanOf, spool: spool, entries: bufio.NewWriterSize(spool, 64<<10)}
	return s, nil
}

// Close frees the temporary file.
func (s *Statement) Close() {
	_ = s.spool.Close()
	_ = os.Remove(s.spool.Name())
}

func (s *Statement) amount(units int64) (_ amount, side string, _ error) {
	size := new(big.Int).Abs(big.NewInt(units))
	text := new(big.Rat).SetFrac(size, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(s.asset.Decimals)), nil)).FloatString(int(s.asset.Decimals))
	whole, fraction, _ := strings.Cut(text, ".")
	if fraction = strings.TrimRight(fraction, "0"); len(fraction) > maxDecimals || len(whole)+len(fraction) > maxDigits {
		return amount{}, "", fmt.Errorf("camt.053 holds %d digits and %d decimal places, and %s is not rounded; export the statement as CSV or JSON", maxDigits, maxDecimals, text)
	}
	if side = "CRDT"; units < 0 {
		side = "DBIT"
	}
	return amount{s.asset.Code, text}, side, nil
}

func (s *Statement) accountOf(number uint64) *account {
	if iban := s.ibanOf(number); iban != "" {
		return &account{IBAN: iban}
	}
	return &account{Other: &other{strconv.FormatUint(number, 10)}}
}

// lines cuts a text into parts of at most so many characters.
func lines(text string, length int) (parts []string) {
	for part := range slices.Chunk([]rune(text), length) {
		parts = append(parts, string(part))
	}
	return parts
}

// Add takes the next movement. One that changes no balance, such as a hold, is no entry.
func (s *Statement) Add(m client.Movement, description, memo string) (err error) {
	s.first, s.last = cmp.Or(s.first, m.Time), cmp.Or(m.Time, s.last)
	if m.Step.Change == 0 {
		return nil
	}
	index := strconv.FormatUint(m.Index, 10)
	e := entry{Ref: index, Status: "BOOK", ServicerRef: index, Domain: "PMNT", Family: "RCDT", SubFamily: "BOOK"}
	if e.Amount, e.Side, err = s.amount(m.Step.Change); err != nil {
		return fmt.Errorf("entry %d: %w", m.Index, err)
	}
	if m.Lined {
		e.Booked, e.Value = &date{Time: m.Time.UTC().Format(timeLayout)}, &date{Day: m.Time.UTC().Format(time.DateOnly)}
	}
	d := &e.Details
	d.Amount, d.Side, d.EndToEndID = e.Amount, e.Side, "NOTPROVIDED"
	if m.Step.Change < 0 {
		e.Family = "ICDT"
	}
	if m.Counterparty != nil {
		d.Parties = &parties{s.accountOf(*m.Counterparty), s.accountOf(s.account)}
		if m.Step.Change < 0 {
			d.Parties.Debtor, d.Parties.Creditor = d.Parties.Creditor, d.Parties.Debtor
		}
	}
	reference := ledger.ReferenceOf(m.Step.Command)
	if back, isReturn := plainOf(m.Step.Command).(ledger.Return); isReturn { // It goes by its payment's id and family, so that a program can match the two.
		reference, e.SubFamily, d.Return = back.Payment.Reference.Text, "RRTN", &returned{"NARR", "a return of the payment with this reference"}
		if e.Family = "ICDT"; m.Step.Change < 0 {
			e.Family = "RCDT"
		}
	}
	if utf8.RuneCountInString(reference) > maxID { // One that was cut short could pass for another.
		d.Note = reference
	} else if reference != "" {
		d.EndToEndID = reference
	}
	if memo != "" {
		d.Remittance = &remittance{lines(memo, maxLine)}
	}
	if m.Entry.Submitter != "" {
		description = m.Entry.Submitter + ": " + description
	}
	e.Note = fmt.Sprintf("%.*s", maxNote, description)
	return writeLine(s.entries, "Ntry", e)
}

func plainOf(c ledger.Command) ledger.Command {
	plain, _ := ledger.Unwrap(c)
	return plain
}

func writeLine(w *bufio.Writer, name string, value any) error {
	text := xml.NewEncoder(struct{ io.Writer }{w}) // It would flush a bufio.Writer each time.
	return cmp.Or(text.EncodeElement(value, xml.StartElement{Name: xml.Name{Local: name}}), w.WriteByte('\n'))
}

// Finish writes the whole document. reached is a log time that the statement covers, or zero if its range or its movements alone must date it.
func (s *Statement) Finish(out io.Writer, cluster verify.ClusterID, summary client.StatementSummary, reached, now time.Time) error {
	closed := slices.MaxFunc([]time.Time{s.last, reached, summary.SinceTime}, time.Time.Compare)
	if !summary.UntilTime.IsZero() {
		closed = summary.UntilTime.Add(-time.Millisecond)
	}
	if closed.IsZero() {
		return errors.New("camt.053 needs a date for its balances, and no movement has one; give --until as a date or time")
	}
	opened, closed := cmp.Or(summary.SinceTime, s.first, closed).UTC(), closed.UTC()
	opening, closing := balance{Type: "OPBD", Day: opened.Format(time.DateOnly)}, balance{Type: "CLBD", Day: closed.Format(time.DateOnly)}
	var tooLong [2]error
	opening.Amount, opening.Side, tooLong[0] = s.amount(summary.Opening)
	closing.Amount, closing.Side, tooLong[1] = s.amount(summary.Closing)
	if err := cmp.Or(tooLong[0], tooLong[1], s.entries.Flush()); err != nil {
		return err
	} else if _, err := s.spool.Seek(0, io.SeekStart); err != nil {
		return err
	}
	// The same statement has the same id each time, so that a program that imports it twice can tell.
	hash := sha256.Sum256(fmt.Append(nil, cluster, s.account, summary.Since, summary.Until, opened.UnixMilli(), closed.UnixMilli()))
	id, own := hash[:16], s.accountOf(s.account)
	own.Currency = s.asset.Code
	w := bufio.NewWriter(out)
	fmt.Fprintf(w, head, id, now.UTC().Format(timeLayout))
	// Entries on both sides of an index may have one time, so only a range that was proved by its times claims a period.
	if !summary.UntilTime.IsZero() && (!summary.SinceTime.IsZero() || summary.Since == 0) {
		fmt.Fprintf(w, period, opened.Format(timeLayout), closed.Format(timeLayout))
	}
	if err := cmp.Or(writeLine(w, "Acct", own), writeLine(w, "Bal", opening), writeLine(w, "Bal", closing)); err != nil {
		return err
	} else if _, err := io.Copy(w, s.spool); err != nil {
		return err
	}
	fmt.Fprintf(w, tail, summary.Since, summary.Until)
	return w.Flush()
}
