package bulkfile

import (
	"bytes"
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
)

// These bounds are far above what ISO 20022 allows, and keep a damaged file from filling the memory.
const (
	maxDepth      = 32
	maxValueBytes = 16 << 10
)

// element says what an XML element means to a reader of the type R. One that its parent does not list is refused, unless the parent is lenient.
type element[R any] struct {
	name     string
	children []element[R] // at most 64
	lenient  bool
	mixed    bool // It may have text instead of children.
	repeats  bool
	required bool
	start    func(*R, []xml.Attr) error
	// end gets the trimmed text of an element that has no children.
	end func(r *R, text string) error
}

// xmlWalk streams a document through the functions of its elements. It matches tags itself, since [xml.Decoder.Token] doubled the time of the one step that cannot be spread over cores.
type xmlWalk[R any] struct {
	reader *R
	at     xmlToken
	space  string // the namespace of the root
	open   []openElement[R]
	text   []byte
}

type openElement[R any] struct {
	*element[R]          // nil if it is skipped
	seen        uint64   // a bit for each of its children
	tag         xml.Name // with its prefix, as it is written
	namespaces  map[xml.Name]string
}

// run reads a whole document, and yields after each closing tag. Its error names the line.
func (w *xmlWalk[R]) run(in io.Reader, root element[R], yield func() bool) error {
	w.open = []openElement[R]{{element: &element[R]{name: "the file", children: []element[R]{root}}}}
	for piece, err := range xmlPieces(in) {
		for _, w.at = range piece.tokens {
			var err error
			switch token := w.at.Token.(type) {
			case xml.StartElement:
				err = w.enter(token)
			case xml.CharData:
				err = w.takeText(token)
			case xml.Directive:
				err = errors.New("it declares a DOCTYPE or an entity, and an ISO 20022 file has neither")
			case xml.EndElement:
				if token.Name != w.open[len(w.open)-1].tag {
					err = fmt.Errorf("the XML is damaged: it closes %.64q, which is not the element that is open", token.Name.Local)
				} else if err = w.leave(); err == nil && !yield() {
					return nil
				}
			}
			if err != nil {
				return lineError(w.at.line, err)
			}
		}
		if err := cmp.Or(piece.err, err); err != nil {
			return err
		}
	}
	if last := len(w.open) - 1; last > 0 {
		return lineError(w.at.line, fmt.Errorf("the XML is cut off inside %.64q", w.open[last].tag.Local))
	}
	return lineError(w.at.line, w.leave())
}

// namespace gives that of the newest open element.
func (w *xmlWalk[R]) namespace() string {
	declaration := xml.Name{Local: "xmlns"}
	if prefix := w.open[len(w.open)-1].tag.Space; prefix != "" {
		declaration = xml.Name{Space: "xmlns", Local: prefix}
	}
	for i := len(w.open) - 1; i > 0; i-- {
		if uri, declared := w.open[i].namespaces[declaration]; declared {
			return uri
		}
	}
	return ""
}

func (w *xmlWalk[R]) enter(tag xml.StartElement) error {
	depth := len(w.open)
	if depth > maxDepth {
		return fmt.Errorf("its elements are nested more than %d deep", maxDepth)
	}
	w.open = append(w.open, openElement[R]{tag: tag.Name, namespaces: declaredBy(tag)})
	parent := &w.open[depth-1]
	if parent.element == nil {
		return nil
	} else if len(bytes.TrimSpace(w.text)) > 0 {
		return fmt.Errorf("%s has the element %.64q inside its text", parent.name, tag.Name.Local)
	} else if depth == 1 {
		w.space = w.namespace()
	}
	for i := range parent.children {
		child := &parent.children[i]
		switch {
		case child.name != tag.Name.Local:
			continue
		case (tag.Name.Space != parent.tag.Space || w.open[depth].namespaces != nil) && w.namespace() != w.space:
			return fmt.Errorf("%s is in another namespace than its document", child.name)
		case parent.seen&(1<<i) != 0 && !child.repeats:
			return fmt.Errorf("%s has a second %s", parent.name, child.name)
		}
		parent.seen |= 1 << i
		if w.open[depth].element, w.text = child, w.text[:0]; child.start == nil {
			return nil
		}
		return child.start(w.reader, tag.Attr)
	}
	if !parent.lenient {
		return fmt.Errorf("%s has the element %.64q, which is no part of a pain.001 that Tally can pay", parent.name, tag.Name.Local)
	}
	return nil
}

// declaredBy gives the namespaces that a tag declares, or nil.
func declaredBy(tag xml.StartElement) (namespaces map[xml.Name]string) {
	for _, a := range tag.Attr {
		if cmp.Or(a.Name.Space, a.Name.Local) == "xmlns" {
			if namespaces == nil {
				namespaces = map[xml.Name]string{}
			}
			namespaces[a.Name] = a.Value
		}
	}
	return namespaces
}

func (w *xmlWalk[R]) takeText(text []byte) error {
	switch e := &w.open[len(w.open)-1]; {
	case e.element == nil, e.lenient:
	case e.children != nil && !e.mixed:
		if text = bytes.TrimSpace(text); len(text) > 0 {
			return fmt.Errorf("%s has the text %.64q between its elements", e.name, text)
		}
	case len(w.text)+len(text) > maxValueBytes:
		return fmt.Errorf("%s is over the limit of %d bytes", e.name, maxValueBytes)
	default:
		w.text = append(w.text, text...)
	}
	return nil
}

func (w *xmlWalk[R]) leave() error {
	e := &w.open[len(w.open)-1]
	if w.open = w.open[:len(w.open)-1]; e.element == nil {
		return nil
	}
	for i := range e.children {
		if e.children[i].required && e.seen&(1<<i) == 0 {
			return fmt.Errorf("%s has no %s", e.name, e.children[i].name)
		}
	}
	text := bytes.TrimSpace(w.text)
	if w.text = w.text[:0]; e.end == nil {
		return nil
	}
	if err := e.end(w.reader, string(text)); err != nil {
		return fmt.Errorf("%s: %w", e.name, err)
	}
	return nil
}
