package bulkfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/api/ledgerfields"
	"tally/ledger"
)

// maxLine leaves room for the largest command with every byte escaped.
const maxLine = 8 << 20

var errEncoding = errors.New("it is not valid UTF-8; save the file as UTF-8")

// validText is also false for the mark that an earlier decoder has left in place of a bad byte.
func validText(text string) bool { return !strings.ContainsRune(text, utf8.RuneError) }

type jsonLine struct {
	number  int
	text    []byte
	total   string
	command checked
}

// readJSONLines gives the builder each line's command. Its error names the line.
func readJSONLines(in io.Reader, b *builder) error {
	scanner, number := bufio.NewScanner(in), 0
	scanner.Buffer(nil, maxLine)
	next := func() (jsonLine, int, error) {
		for number++; scanner.Scan(); number++ {
			if text := bytes.TrimSpace(scanner.Bytes()); len(text) > 0 {
				return jsonLine{number: number, text: bytes.Clone(text)}, len(text), nil
			}
		}
		if errors.Is(scanner.Err(), bufio.ErrTooLong) {
			return jsonLine{}, 0, lineError(number, fmt.Errorf("it is over the limit of %d bytes", maxLine))
		}
		return jsonLine{}, 0, cmp.Or(scanner.Err(), io.EOF)
	}
	decode := func(lines []jsonLine) {
		for i, l := range lines {
			if lines[i].total = totalOf(l.text); lines[i].total != "" {
				continue
			}
			m, err := parseJSONLine(l.text)
			if lines[i].command.err = err; err == nil {
				lines[i].command = check(m)
			}
		}
	}
	take := func(l *jsonLine) error {
		if b.totaled {
			return lineError(l.number, errBelowTotal)
		} else if l.total != "" {
			return b.takeTotal(l.number, l.total)
		}
		legs, _ := l.command.plain.(ledger.Legs)
		amounts := []int64{amountOf(l.command.plain)}
		for i, leg := range legs {
			amounts = append(amounts[:i], leg.Amount)
		}
		for _, amount := range amounts {
			b.sum.add(amount, 0)
			b.keep(record{place: b.Len(), text: l.text, amount: amount})
		}
		return b.add(l.number, l.command)
	}
	if err := decodeAhead(next, decode, take); err != nil {
		return err
	}
	return b.settle(`a line such as {"total": 1250}`)
}

var totalLine = regexp.MustCompile(`^\{\s*"total"\s*:\s*(?:(\d+)|"(\d+)")\s*\}$`)

// totalOf is empty unless a line is a control total.
func totalOf(text []byte) string {
	if !bytes.Contains(text, []byte(`"total"`)) {
		return ""
	}
	if found := totalLine.FindSubmatch(text); found != nil {
		return string(found[1]) + string(found[2])
	}
	return ""
}

// noCount finds a count of zero, which protobuf cannot tell from none.
var noCount = regexp.MustCompile(`"count"\s*:\s*"?0+"?\s*[,}]`)

var errNoCount = errors.New("a count of 0 opens no account; leave the line out, or the count for one account")

// protoPrefix is how protobuf starts an error, with a place that is always in line 1.
var protoPrefix = regexp.MustCompile(`^proto:.(syntax error )?\(line \d+:\d+\): `)

func parseJSONLine(text []byte) (*tallyv1.LedgerCommand, error) {
	switch {
	case !validText(string(text)):
		return nil, errEncoding
	case text[0] == '[' || string(text) == "{":
		return nil, errors.New("JSON Lines has one whole object on each line, with no array around them")
	}
	if err := ledgerfields.CheckDigits(text); err != nil {
		return nil, err
	}
	m := new(tallyv1.LedgerCommand)
	err := protojson.Unmarshal(text, m)
	switch {
	case err == nil && m.GetOpen() != nil && noCount.Match(text):
		return nil, errNoCount
	case err == nil:
		return m, nil
	case strings.Contains(err.Error(), "oneof"):
		return nil, errors.New("it needs exactly one command")
	}
	return nil, errors.New(protoPrefix.ReplaceAllString(err.Error(), "$1"))
}
