package bulkfile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"

	"golang.org/x/text/encoding/htmlindex"

	"tally/internal/base/pipeline"
)

// encoding/xml reads 20 MB a second, so this file cuts a text at its tags and has the pieces read side by side.
// A cut in a wrong place changes nothing silently, since the piece before it would end inside a token.

const (
	pieceBytes    = 64 << 10
	piecesAhead   = 16
	maxTokenBytes = 1 << 20
)

var declaredEncoding = regexp.MustCompile(`^\s*<\?xml[^>]*\sencoding\s*=\s*["']([^"']+)`)

// xmlText decodes a text as its start declares, unless a byte order mark has had it decoded already: an editor leaves the declaration as it was.
func (b *builder) xmlText(in io.Reader, start []byte) (io.Reader, error) {
	declared := declaredEncoding.FindSubmatch(start)
	if declared == nil || strings.HasPrefix(strings.ToLower(string(declared[1])), "utf") {
		return in, nil
	}
	encoding, err := htmlindex.Get(string(declared[1]))
	if err != nil {
		return nil, lineError(1, errEncoding)
	}
	if b.declared = encoding; b.marked {
		return in, nil
	}
	return encoding.NewDecoder().Reader(in), nil
}

type xmlToken struct {
	xml.Token
	line int
}

// xmlPiece has the tokens of a piece, up to its error.
type xmlPiece struct {
	tokens []xmlToken
	err    error
}

// xmlPieces does not check that tags are closed. An error names its line, and ends the text.
func xmlPieces(in io.Reader) iter.Seq2[xmlPiece, error] {
	return pipeline.InOrder(context.Background(), piecesAhead, func(yield func(pipeline.Job[xmlPiece]) bool) {
		var rest []byte
		for line, more := 1, true; more; {
			text := append(make([]byte, 0, len(rest)+pieceBytes), rest...)
			n, err := io.ReadFull(in, text[len(rest):cap(text)])
			text = text[:len(rest)+n]
			cut, first := lastCut(text), line
			if more = err == nil; errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
				cut, err = len(text), nil
			} else if more && len(text)-cut > maxTokenBytes {
				more, err = false, fmt.Errorf("a tag, text or comment is over the limit of %d bytes", maxTokenBytes)
			}
			rest, line = text[cut:], line+bytes.Count(text[:cut], []byte("\n"))
			end := lineError(line, err)
			more = yield(pipeline.Task(func() (xmlPiece, error) {
				tokens, err := tokensOf(text[:cut], first)
				return xmlPiece{tokens, cmp.Or(err, end)}, nil
			})) && more
		}
	})
}

// lastCut finds the last < that is not inside a comment or the like.
func lastCut(text []byte) (cut int) {
	for at := 0; ; {
		next := bytes.IndexByte(text[at:], '<')
		if next < 0 {
			return cut
		}
		cut, at = at+next, at+next+1
		if at == len(text) || text[at] != '!' && text[at] != '?' {
			continue
		}
		opening, closing := "<!--", "-->" // A DOCTYPE is refused wherever it ends.
		if text[at] == '?' {
			opening, closing = "<?", "?>"
		} else if bytes.HasPrefix(text[at:], []byte("![")) {
			closing = "]]>"
		}
		at = min(cut+len(opening), len(text))
		length := bytes.Index(text[at:], []byte(closing))
		if length < 0 {
			return cut
		}
		at += length
	}
}

// tokensOf leaves out the indents after closing tags and before opening ones, which are in no value.
func tokensOf(text []byte, firstLine int) ([]xmlToken, error) {
	d := xml.NewDecoder(bytes.NewReader(text))
	d.CharsetReader = func(_ string, decoded io.Reader) (io.Reader, error) { return decoded, nil }
	tokens, afterEnd := make([]xmlToken, 0, len(text)/16), false
	for {
		token, err := d.RawToken()
		line, _ := d.InputPos()
		if line += firstLine - 1; errors.Is(err, io.EOF) {
			return tokens, nil
		} else if fault, isFault := errors.AsType[*xml.SyntaxError](err); isFault {
			return tokens, lineError(line, fmt.Errorf("the XML is damaged or cut off: %.200s", fault.Msg))
		} else if err != nil {
			return tokens, lineError(line, err)
		}
		if data, isText := token.(xml.CharData); isText {
			rest := text[d.InputOffset():]
			if beforeStart := len(rest) > 1 && rest[0] == '<' && !strings.Contains("/!?", string(rest[1])); (afterEnd || beforeStart) && len(bytes.TrimSpace(data)) == 0 {
				continue
			}
			token = data.Copy()
		}
		_, afterEnd = token.(xml.EndElement)
		tokens = append(tokens, xmlToken{token, line})
	}
}
