package bulkfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"slices"
	"strings"

	"tally/internal/base/jsonfile"
)

// IBANs is a table of the ledger's accounts by their IBANs. A nil one is empty.
type IBANs struct {
	name     string
	accounts map[string]uint64
	first    map[uint64]string
}

const maxTableBytes = 256 << 20

var ibanForm = regexp.MustCompile(`^[A-Z]{2}\d{2}[A-Z\d]{1,30}$`)

// compactIBAN takes out the spaces that an IBAN has on paper.
func compactIBAN(text string) string { return strings.ToUpper(strings.Join(strings.Fields(text), "")) }

// LoadIBANs reads a CSV file with the columns iban and account, and any others.
func LoadIBANs(path string) (*IBANs, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(&lineEnds{Reader: jsonfile.Text(file)}, maxTableBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > maxTableBytes {
		return nil, fmt.Errorf("%s is over the limit of %d bytes", path, maxTableBytes)
	}
	t := &IBANs{name: path, accounts: map[string]uint64{}, first: map[uint64]string{}}
	if err := t.read(text); err != nil {
		return nil, fmt.Errorf("%s %w", path, err)
	}
	return t, nil
}

func (t *IBANs) read(text []byte) error {
	skipped, offset, separator, err := findHeader(text, []string{"iban", "account"})
	if err != nil {
		return errors.New("has no CSV header with the columns iban and account")
	}
	r := newCSVReader(bytes.NewReader(text[offset:]), separator)
	header, err := r.Read()
	if err != nil {
		return csvError(skipped, err)
	}
	columns := table{}
	for _, cell := range header {
		name := columnName(cell)
		if (name == "iban" || name == "account") && slices.Contains(columns.columns, name) {
			return lineError(skipped+1, fmt.Errorf("there are two columns %q", name))
		}
		columns.columns = append(columns.columns, name)
	}
	for {
		cells, err := r.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return csvError(skipped, err)
		}
		isOpen := offset+int(r.InputOffset()) == len(text) && !bytes.HasSuffix(text, []byte("\n"))
		switch {
		case !slices.ContainsFunc(cells, func(cell string) bool { return !isBlank(cell) }), slices.Equal(cells, header):
		case len(cells) != len(header):
			err = fmt.Errorf("it has %d cells and the header %d; put a cell that holds the separator in quotes", len(cells), len(header))
		case isOpen && columns.columns[len(cells)-1] == "account":
			err = errors.New("it is the last and has no line end, so its account may be cut off; if it is whole, end the line")
		default:
			err = t.add(compactIBAN(columns.cell(cells, "iban")), strings.TrimSpace(columns.cell(cells, "account")))
		}
		if err != nil {
			number, _ := r.FieldPos(0)
			return lineError(skipped+number, err)
		}
	}
}

func (t *IBANs) add(iban, cell string) error {
	account, err := Format{}.whole(cell, 64)
	switch other, listed := t.accounts[iban]; {
	case !ibanForm.MatchString(iban):
		return fmt.Errorf("%.64q is not an IBAN", iban)
	case err != nil:
		return fmt.Errorf("account: %w", err)
	case listed && other != account:
		return fmt.Errorf("%s is the account %d here, and %d above", iban, account, other)
	}
	if t.accounts[iban] = account; t.first[account] == "" {
		t.first[account] = iban
	}
	return nil
}

func (t *IBANs) account(iban string) (uint64, error) {
	if t == nil {
		return 0, errors.New("add --ibans FILE, a CSV table with the columns iban and account")
	}
	account, listed := t.accounts[iban]
	if !listed {
		account, listed = t.accounts[compactIBAN(iban)]
	}
	if !listed {
		return 0, fmt.Errorf("%.64q is not in %s", iban, t.name)
	}
	return account, nil
}

// Of gives the first IBAN that the table lists for an account, or nothing.
func (t *IBANs) Of(account uint64) string {
	if t == nil {
		return ""
	}
	return t.first[account]
}
