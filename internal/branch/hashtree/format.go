package hashtree

import (
	"crypto/sha256"

	"tally/internal/base/wire"
)

// spec/storage-formats.md describes these.
const (
	pageSize    = 4096
	headerPages = 2
	pointerSize = 8 + 4 + len(digest{})
	// Tables is how many tables a file has.
	Tables = 8
)

// A digest guards against accidents alone, so half of SHA-256 is plenty.
type digest [16]byte

func digestOf(stored []byte) digest {
	sum := sha256.Sum256(stored)
	return digest(sum[:])
}

// pointer names bytes that begin at a page. The zero value leads nowhere.
type pointer struct {
	page   uint64
	size   uint32
	digest digest
}

func (p pointer) write(w *wire.Writer) {
	w.U64(p.page)
	w.U32(p.size)
	w.Raw(p.digest[:])
}

func readPointer(r *wire.Reader) pointer {
	p := pointer{page: r.U64(), size: r.U32()}
	r.Fill(p.digest[:])
	return p
}

// header is all that a commit is found by. Commits take the two header pages in turn.
type header struct {
	number uint64
	tables [Tables]table
	space  pointer
	note   []byte
}

type table struct {
	root item
	keys int
}

func (h header) encode() []byte {
	var w, page wire.Writer
	w.U64(h.number)
	for _, t := range h.tables {
		t.root.stored.write(&w)
		w.U64(uint64(t.keys))
	}
	h.space.write(&w)
	w.Raw(h.note)
	sum := digestOf(w)
	page.Raw(sum[:])
	if page.Bytes(w); len(page) > pageSize {
		panic("hashtree: the note does not fit in a header")
	}
	return page
}

func decodeHeader(stored []byte) (h header, whole bool) {
	body := wire.NewReader(stored[len(digest{}):]).Bytes()
	r := wire.NewReader(body)
	h.number = r.U64()
	for i := range h.tables {
		h.tables[i] = table{item{stored: readPointer(r)}, int(r.U64())}
	}
	h.space, h.note = readPointer(r), r.Rest()
	return h, digestOf(body) == digest(stored)
}

func (n *node) encode() []byte {
	w := make(wire.Writer, 0, pageSize)
	w.Bool(n.leaf)
	w.U32(uint32(len(n.items)))
	for _, it := range n.items {
		if w.Bytes(it.key); n.leaf {
			w.Bytes(it.value)
		} else {
			it.stored.write(&w)
		}
	}
	return w
}

// fitting is how many of a node's first items fit in a page.
func (n *node) fitting() int {
	size := 1 + 4
	for i, it := range n.items {
		if size += 4 + len(it.key); n.leaf {
			size += 4 + len(it.value)
		} else {
			size += pointerSize
		}
		if size > pageSize {
			return i
		}
	}
	return len(n.items)
}

// decodeNode is given only what encode has made.
func decodeNode(stored []byte) *node {
	r := wire.NewReader(stored)
	n := &node{leaf: r.Bool(), items: make([]item, r.Count(1))}
	for i := range n.items {
		if n.items[i].key = r.Bytes(); n.leaf {
			n.items[i].value = r.Bytes()
		} else {
			n.items[i].stored = readPointer(r)
		}
	}
	return n
}

const freeRunSize = 8 + 4

func (s *space) encode() []byte {
	var w wire.Writer
	w.U64(s.end)
	for pages, runs := range s.free {
		for _, page := range runs {
			w.U64(page)
			w.U32(uint32(pages))
		}
	}
	return w
}

func decodeSpace(stored []byte) space {
	r := wire.NewReader(stored)
	s := space{end: r.U64()}
	for range r.Len() / freeRunSize {
		s.release(r.U64(), int(r.U32()))
	}
	return s
}
