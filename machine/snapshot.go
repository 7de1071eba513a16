package machine

import (
	"bytes"
	"crypto/sha256"
	"io"
	"slices"

	"tally/internal/base/manysha"
)

// A snapshot travels in parts, each checked by its own digest. A part is hashed in pages,
// so that a change to a few bytes needs only their page hashed again.
const (
	PageSize = 512
	PartSize = 1 << 20

	pagesInPart = PartSize / PageSize
)

// Digest identifies one part of a snapshot.
type Digest = [sha256.Size]byte

// Snapshot is a machine's state at one index, as bytes that are the same on every node.
type Snapshot interface {
	io.ReaderAt
	// Size is the number of bytes.
	Size() int64
	// Digests gives the PartDigest of every PartSize bytes; the last part may be shorter.
	// A node calls it once for each snapshot, and lets it return before it takes the next.
	Digests() []Digest
	// Release says that the node has finished with the snapshot.
	Release()
}

// PartDigest is the SHA-256 of the SHA-256s of the part's pages; the last page may be shorter.
func PartDigest(part []byte) Digest {
	return sha256.Sum256(hashPages(make([]byte, (len(part)/PageSize+1)*sha256.Size), part))
}

// hashPages puts the SHA-256 of each page in some room, and returns what they take.
func hashPages(room, part []byte) []byte {
	sums, used := manysha.Get(), 0
	defer sums.Done()
	for page := range slices.Chunk(part, PageSize) {
		sums.Add((*Digest)(room[used:]), page)
		used += sha256.Size
	}
	return room[:used]
}

// Bytes is a snapshot of state that has been encoded whole. The caller must not change b afterwards.
func Bytes(b []byte) Snapshot { return encoded{bytes.NewReader(b), b} }

type encoded struct {
	*bytes.Reader
	all []byte
}

func (e encoded) Digests() []Digest {
	var digests []Digest
	for part := range slices.Chunk(e.all, PartSize) {
		digests = append(digests, PartDigest(part))
	}
	return digests
}

func (encoded) Release() {}
