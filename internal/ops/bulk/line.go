package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"unicode/utf8"

	"tally/client"
	"tally/internal/base/jsonfile"
	"tally/ledger"
	"tally/verify"
)

// maxLine leaves room for the largest command with every byte escaped.
const maxLine = 8 << 20

// line is one command of the file.
type line struct {
	number  int
	command client.Command // its ID is set only if ownID is
	ownID   bool
	ledger  ledger.Command // nil unless the line is an open or a transfer
}

func (l line) id() verify.ID {
	if l.ownID {
		return l.command.ID
	}
	return client.NewID()
}

// fields is a line as people write it. Exactly one of the first four is set.
type fields struct {
	Open     *openFields     `json:"open"`
	Transfer *transferFields `json:"transfer"`
	Opaque   *string         `json:"opaque"`
	Command  *[]byte         `json:"command"`
	Memo     string          `json:"memo"`
	ID       *verify.ID      `json:"id"`
}

type openFields struct {
	Account *uint64 `json:"account"`
	Count   uint32  `json:"count"`
	Owner   string  `json:"owner"`
	Issuing bool    `json:"issuing"`
	Amount  int64   `json:"amount"`
	From    *uint64 `json:"from"`
}

func (f openFields) command() (ledger.Command, error) {
	switch {
	case f.Account == nil:
		return nil, errors.New(`"open" needs "account"`)
	case f.Amount < 0 || (f.Amount > 0) != (f.From != nil):
		return nil, errors.New(`"open" takes a positive "amount" together with "from", or neither`)
	case f.Count > ledger.MaxOpen || len(f.Owner) > ledger.MaxOwner:
		return nil, fmt.Errorf(`"open" takes a "count" up to %d and an "owner" up to %d bytes`, ledger.MaxOpen, ledger.MaxOwner)
	}
	open := ledger.Open{Account: *f.Account, Count: f.Count, Owner: f.Owner, Issuing: f.Issuing, Amount: f.Amount}
	if f.From != nil {
		open.From = *f.From
	}
	return open, nil
}

type transferFields struct {
	From   *uint64 `json:"from"`
	To     *uint64 `json:"to"`
	Amount int64   `json:"amount"`
}

func (f transferFields) command() (ledger.Command, error) {
	if f.From == nil || f.To == nil || *f.From == *f.To || f.Amount <= 0 {
		return nil, errors.New(`"transfer" needs two different accounts in "from" and "to", and a positive "amount"`)
	}
	return ledger.Transfer{From: *f.From, To: *f.To, Amount: f.Amount}, nil
}

func parseLine(text []byte) (l line, err error) {
	if !utf8.Valid(text) || bytes.ContainsRune(text, utf8.RuneError) {
		return l, errors.New("it is not valid UTF-8; save the file as UTF-8")
	}
	if bytes.HasPrefix(text, []byte("[")) || string(text) == "{" {
		return l, errors.New("JSON Lines has one whole object on each line, with no array around them")
	}
	var f fields
	if err := jsonfile.Decode(text, &f); err != nil {
		if fault, ok := errors.AsType[*jsonfile.Error](err); ok {
			return l, errors.New(fault.Message) // its line number is always 1
		}
		return l, err
	}
	kinds := 0
	if f.Open != nil {
		l.ledger, err = f.Open.command()
		kinds++
	}
	if f.Transfer != nil {
		l.ledger, err = f.Transfer.command()
		kinds++
	}
	if f.Opaque != nil {
		l.command.Data, l.command.Opaque = []byte(*f.Opaque), true
		kinds++
	}
	if f.Command != nil {
		l.command.Data = *f.Command
		kinds++
	}
	if kinds != 1 {
		return l, errors.New(`it needs exactly one of "open", "transfer", "opaque" and "command"`)
	}
	if err != nil {
		return l, err
	}
	if l.ledger != nil {
		l.command.Data = l.ledger.Encode()
	}
	l.command.Attachment = []byte(f.Memo)
	if l.ownID = f.ID != nil; l.ownID {
		l.command.ID = *f.ID
		return l, l.command.Check()
	}
	return l, l.command.Entry("").Check()
}

// readLines yields the file's commands. It ends after an error, which names the line.
func readLines(path string) iter.Seq2[line, error] {
	return func(yield func(line, error) bool) {
		file, err := os.Open(path)
		if err != nil {
			yield(line{}, err)
			return
		}
		defer func() { _ = file.Close() }()
		scanner := bufio.NewScanner(jsonfile.Text(file))
		scanner.Buffer(make([]byte, 64<<10), maxLine)
		scanner.Split(scanLines())
		number := 1
		for ; err == nil && scanner.Scan(); number++ {
			if text := bytes.TrimSpace(scanner.Bytes()); len(text) > 0 {
				var l line
				if l, err = parseLine(text); err != nil {
					break
				}
				if l.number = number; !yield(l, nil) {
					return
				}
			}
		}
		if errors.Is(scanner.Err(), bufio.ErrTooLong) {
			err = fmt.Errorf("it is over the limit of %d bytes", maxLine)
		} else if err == nil {
			err = scanner.Err()
		}
		if err != nil {
			yield(line{}, fmt.Errorf("%s line %d: %w", path, number, err))
		}
	}
}

// scanLines is bufio.ScanLines for files whose lines may also end with a bare carriage return.
// It searches each byte once, however many reads a long line takes.
func scanLines() bufio.SplitFunc {
	searched := 0
	return func(data []byte, atEOF bool) (advance int, token []byte, err error) {
		end := len(data)
		if i := bytes.IndexAny(data[searched:], "\r\n"); i >= 0 {
			end = searched + i
		}
		if len(data) == 0 || !atEOF && end+1 >= len(data) { // the byte after the line's end decides how long that is
			searched = end
			return 0, nil, nil
		}
		if searched, advance = 0, min(end+1, len(data)); bytes.HasPrefix(data[end:], []byte("\r\n")) {
			advance++
		}
		return advance, data[:end], nil
	}
}
