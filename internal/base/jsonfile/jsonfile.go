// Package jsonfile reads JSON that people edit, strictly and with errors that they can act on.
//
// An unknown, misspelt or repeated field is an error, and so is an array of the wrong fixed length. Errors name
// the line and the field. A byte order mark, UTF-16 behind one, and any line endings are accepted.
package jsonfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"reflect"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tally/internal/base/atomicfile"
)

// MaxSize is the largest file that Read takes.
const MaxSize = 16 << 20

// Error is a fault in the text.
type Error struct {
	Line    int // from 1
	Message string
}

func (e *Error) Error() string { return fmt.Sprintf("line %d: %s", e.Line, e.Message) }

// Text yields the UTF-8 text of r without its byte order mark. Use it to read JSON Lines.
func Text(r io.Reader) io.Reader { return transform.NewReader(r, unicode.BOMOverride(transform.Nop)) }

// Read decodes the file at path into the value that v points to.
func Read(path string, v any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(Text(file), MaxSize+1))
	if err != nil {
		return err
	}
	if len(data) > MaxSize {
		return fmt.Errorf("%s is larger than the limit of %d MiB", path, MaxSize>>20)
	}
	if err := Decode(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// Write atomically replaces the file at path with v as indented JSON.
func Write(path string, v any, mode fs.FileMode) error {
	data, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.Write(path, append(data, '\n'), mode)
}

// Decode decodes one JSON value, in UTF-8, into the value that v points to. Its errors are of type [*Error].
func Decode(data []byte, v any) error {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if len(bytes.TrimSpace(data)) == 0 {
		return &Error{1, "it is empty, and should hold JSON"}
	}
	if !utf8.Valid(data) {
		at := bytes.IndexByte(bytes.ToValidUTF8(data, []byte{0}), 0)
		return &Error{lineAt(data, int64(at)), "the text is not UTF-8; save the file as UTF-8"}
	}
	var syntax *json.SyntaxError
	if err := json.Unmarshal(data, new(json.RawMessage)); errors.As(err, &syntax) {
		return &Error{lineAt(data, syntax.Offset-1), "not valid JSON: " + syntax.Error() + hint(data, syntax.Offset)}
	}
	checker := checker{data: data, decoder: json.NewDecoder(bytes.NewReader(data))}
	if err := checker.value(reflect.TypeOf(v), ""); err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return &Error{1, err.Error()}
	}
	return nil
}

func lineAt(data []byte, offset int64) int {
	return 1 + bytes.Count(data[:min(max(offset, 0), int64(len(data)))], []byte("\n"))
}

// hint names the usual cause of a syntax error that was noticed at the byte before offset.
func hint(data []byte, offset int64) string {
	if offset < 1 || offset > int64(len(data)) {
		return ""
	}
	before, at := bytes.TrimSpace(data[:offset-1]), data[offset-1]
	switch {
	case at == '/' || at == '#':
		return " (JSON has no comments)"
	case (at == '}' || at == ']') && bytes.HasSuffix(before, []byte(",")):
		return " (remove the comma before it)"
	case at == '\'' || at == 0xe2:
		return ` (use straight double quotes: ")`
	}
	return ""
}
