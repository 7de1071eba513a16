package verify

import (
	"crypto/sha256"
	"fmt"
)

// MaxBlock is the most bytes of entries that may lie between one certificate and the next.
const MaxBlock = 256 << 20

// Run is consecutive encoded entries with their leaf hashes. Only ParseRun makes one, so the
// hashes are those of the bytes, as long as nobody changes the bytes afterwards.
// Hashing is most of the cost of verifying, and runs can be parsed side by side.
type Run struct {
	raw    []byte
	starts []uint32 // one for each entry, and one for the end
	leaves []Hash
}

// ParseRun checks and hashes encoded entries. The run keeps raw.
func ParseRun(raw []byte) (Run, error) {
	if len(raw) > MaxBlock {
		return Run{}, fmt.Errorf("%d bytes of entries are over the limit of %d", len(raw), MaxBlock)
	}
	guess := len(raw)/512 + 1
	r := Run{raw, make([]uint32, 1, guess+1), make([]Hash, 0, guess)}
	var small [256]byte
	leaf := small[:1] // starts with RFC 6962's zero byte
	for at := 0; at < len(raw); {
		l, err := measure(raw[at:])
		if err != nil {
			return Run{}, fmt.Errorf("entry %d of a run: %w", len(r.leaves), err)
		}
		leaf = l.appendLeaf(leaf[:1], raw[at:])
		at += l.end
		r.starts, r.leaves = append(r.starts, uint32(at)), append(r.leaves, sha256.Sum256(leaf))
	}
	return r, nil
}

// NewRun encodes and hashes entries.
func NewRun(entries ...Entry) (Run, error) {
	var raw []byte
	for _, e := range entries {
		if err := e.Check(); err != nil {
			return Run{}, err
		}
		raw = e.Append(raw)
	}
	return ParseRun(raw)
}

// Len is the number of entries.
func (r Run) Len() int { return len(r.leaves) }

// Bytes is the entries' encoding. Do not change it.
func (r Run) Bytes() []byte {
	if r.Len() == 0 {
		return nil
	}
	return r.raw[r.starts[0]:r.starts[r.Len()]]
}

// Offset is where entry i starts in Bytes. Offset(Len()) is its length.
func (r Run) Offset(i int) int {
	if i == 0 {
		return 0
	}
	return int(r.starts[i] - r.starts[0])
}

// Slice returns entries i to j-1, sharing r's memory.
func (r Run) Slice(i, j int) Run {
	if j == 0 {
		return Run{}
	}
	// The bound on leaves makes a slice past the end panic, where it would reach a neighbour's entries.
	return Run{r.raw, r.starts[i : j+1], r.leaves[i:j:len(r.leaves)]}
}

// Raw is the encoding of entry i.
func (r Run) Raw(i int) []byte { return r.raw[r.starts[i]:r.starts[i+1]] }

// ID is the id of entry i.
func (r Run) ID(i int) ID { return ID(r.Raw(i)[idAt:]) }

// Kind is the kind of entry i.
func (r Run) Kind(i int) Kind { return Kind(r.Raw(i)[kindAt]) }

// Leaf is the leaf hash of entry i.
func (r Run) Leaf(i int) Hash { return r.leaves[i] }

// Entry decodes entry i. It shares r's memory.
func (r Run) Entry(i int) Entry { return r.layout(i).entry(r.Raw(i)) }

func (r Run) layout(i int) layout {
	l, _ := measure(r.Raw(i)) // ParseRun has checked it
	return l
}

// Thin reports whether any entry's attachment is withheld.
func (r Run) Thin() bool {
	for i := range r.Len() {
		if r.Raw(i)[0] == formThin {
			return true
		}
	}
	return false
}

// AppendThin appends the encoding of the entries without their attachments.
func (r Run) AppendThin(dst []byte) []byte {
	for i := range r.Len() {
		if l := r.layout(i); l.attachment > 0 {
			dst = l.appendLeaf(dst, r.Raw(i))
		} else {
			dst = append(dst, r.Raw(i)...)
		}
	}
	return dst
}
