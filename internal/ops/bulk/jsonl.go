package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"

	"tally/internal/api/gen/tallyv1"
)

// maxLine leaves room for the largest command with every byte escaped.
const maxLine = 8 << 20

var errEncoding = errors.New("it is not valid UTF-8; save the file as UTF-8")

func validText(text []byte) bool {
	return utf8.Valid(text) && !bytes.ContainsRune(text, utf8.RuneError)
}

// readJSONLines gives add each line's fields. Its error names the line.
func readJSONLines(in io.Reader, add func(number int, m *tallyv1.LedgerCommand) error) error {
	scanner := bufio.NewScanner(in)
	scanner.Buffer(make([]byte, 64<<10), maxLine)
	scanner.Split(scanLines())
	number := 1
	for ; scanner.Scan(); number++ {
		text := bytes.TrimSpace(scanner.Bytes())
		if len(text) == 0 {
			continue
		}
		m, err := parseJSONLine(text)
		if err == nil {
			err = add(number, m)
		}
		if err != nil {
			return lineError(number, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return lineError(number, fmt.Errorf("it is over the limit of %d bytes", maxLine))
	}
	return scanner.Err()
}

// fraction finds a number such as 1.000, which protobuf would read as 1.
var fraction = regexp.MustCompile(`"(amount|paid|limit|credit|from|to|account)"\s*:\s*("?-?[0-9]+[.eE][-+0-9]*"?)`)

// protoPrefix is how protobuf starts an error, with a place that is always in line 1.
var protoPrefix = regexp.MustCompile(`^proto:.(syntax error )?\(line \d+:\d+\): `)

func parseJSONLine(text []byte) (*tallyv1.LedgerCommand, error) {
	switch {
	case !validText(text):
		return nil, errEncoding
	case text[0] == '[' || string(text) == "{":
		return nil, errors.New("JSON Lines has one whole object on each line, with no array around them")
	case hasFraction(text):
		if found := fraction.FindSubmatch(text); found != nil {
			return nil, fmt.Errorf("%q must be a whole number in plain digits, not %s", found[1], found[2])
		}
	}
	m := new(tallyv1.LedgerCommand)
	err := protojson.Unmarshal(text, m)
	switch {
	case err == nil:
		return m, nil
	case strings.Contains(err.Error(), "oneof"):
		return nil, errors.New("it needs exactly one command")
	}
	return nil, errors.New(protoPrefix.ReplaceAllString(err.Error(), "$1"))
}

// hasFraction spares most lines the regular expression, which takes longer than all the rest.
func hasFraction(text []byte) bool {
	for i := 1; i < len(text); i++ {
		if b := text[i]; (b == '.' || b == 'e' || b == 'E') && '0' <= text[i-1] && text[i-1] <= '9' {
			return true
		}
	}
	return false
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
		searched, advance = 0, min(end+1, len(data))
		if bytes.HasPrefix(data[end:], []byte("\r\n")) {
			advance++
		}
		return advance, data[:end], nil
	}
}
