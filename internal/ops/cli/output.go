package cli

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"tally/internal/base/widejson"
)

// print writes value as JSON if that was asked for, and otherwise lets text describe it.
func (a *app) print(value any, text func(w io.Writer)) error {
	if !a.json {
		out := bufio.NewWriter(a.stdout) // it keeps the first error, which text has no way to return
		text(out)
		return out.Flush()
	}
	return widejson.Encode(escapingWriter{a.stdout}, value, "  ")
}

// lineEncoder writes JSON Lines. Like print, it gives 64-bit numbers as strings, and nothing in its text acts on a terminal or hides in it.
type lineEncoder struct{ w io.Writer }

func jsonEncoder(w io.Writer) lineEncoder { return lineEncoder{escapingWriter{w}} }

func (e lineEncoder) Encode(value any) error { return widejson.Encode(e.w, value, "") }

// escapingWriter takes whole JSON values. What it escapes can stand only inside their strings, so they keep their meaning.
type escapingWriter struct{ io.Writer }

func (w escapingWriter) Write(text []byte) (int, error) {
	hidden := func(r rune) bool { return r >= 0x7f && !unicode.IsGraphic(r) }
	var out []byte
	rest := text
	for at := bytes.IndexFunc(rest, hidden); at >= 0; at = bytes.IndexFunc(rest, hidden) {
		r, size := utf8.DecodeRune(rest[at:])
		out, rest = append(out, rest[:at]...), rest[at+size:]
		for _, unit := range utf16.AppendRune(nil, r) {
			out = fmt.Appendf(out, `\u%04x`, unit)
		}
	}
	if out != nil {
		rest = append(out, rest...)
	}
	if _, err := w.Writer.Write(rest); err != nil {
		return 0, err
	}
	return len(text), nil
}

// plain escapes whatever a terminal would act on or hide: control characters, direction marks and invalid bytes.
func plain(text string) string {
	var out strings.Builder
	for len(text) > 0 {
		r, size := utf8.DecodeRuneInString(text)
		if unicode.IsGraphic(r) && (r != utf8.RuneError || size > 1) {
			out.WriteRune(r)
		} else {
			out.WriteString(strings.Trim(strconv.Quote(text[:size]), `"`))
		}
		text = text[size:]
	}
	return out.String()
}

// plainLines is plain for a message of several lines. Later lines are indented, so none can pass for new output.
func plainLines(text string) string {
	lines := strings.Split(strings.ReplaceAll(text, "\t", " "), "\n")
	for i, line := range lines {
		lines[i] = plain(line)
	}
	return strings.Join(lines, "\n  ")
}

// table aligns rows of escaped cells. Call flush after the last row.
type table struct{ w *tabwriter.Writer }

func newTable(w io.Writer, header ...any) table {
	t := table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		t.row(header...)
	}
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = plain(fmt.Sprint(cell))
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

func (t table) flush() { _ = t.w.Flush() }

// progress returns a bar for long work, drawn only on a terminal. A total of -1 means unknown.
// Move it with Add64 or Set64, and end it with Finish.
func (a *app) progress(description string, total int64, inBytes bool) *progressbar.ProgressBar {
	file, isFile := a.stderr.(*os.File)
	if total == 0 {
		total = -1
	}
	return progressbar.NewOptions64(total,
		progressbar.OptionSetVisibility(isFile && term.IsTerminal(int(file.Fd())) && !a.json),
		progressbar.OptionSetWriter(a.stderr),
		progressbar.OptionSetDescription(description),
		progressbar.OptionShowBytes(inBytes),
		progressbar.OptionShowCount(),
		progressbar.OptionThrottle(100*time.Millisecond),
		progressbar.OptionClearOnFinish(),
	)
}
