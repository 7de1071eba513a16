package verify

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/google/uuid"

	"tally/internal/base/wire"
)

// Limits of one entry, in bytes.
const (
	MaxName    = 64      // a submitter, seat or transport identity
	MaxPayload = 1 << 20 // the command and its attachment together
)

// ID names a command for ever. Its sender chooses it, as a UUIDv7.
type ID [16]byte

// Time is the id's timestamp.
func (id ID) Time() int64 { return int64(binary.BigEndian.Uint64(id[:8]) >> 16) }

// Valid reports whether the id is a UUID of version 7.
func (id ID) Valid() bool { return id[6]>>4 == 7 && id[8]>>6 == 2 }

// NewID makes the UUIDv7 of a time and ten random bytes.
func NewID(unixMilli int64, random [10]byte) ID {
	var id ID
	binary.BigEndian.PutUint64(id[:8], uint64(unixMilli)<<16)
	copy(id[6:], random[:])
	id[6], id[8] = id[6]&0x0f|0x70, id[8]&0x3f|0x80
	return id
}

func (id ID) String() string { return uuid.UUID(id).String() }

// MarshalText gives the usual UUID form.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText reads a UUID.
func (id *ID) UnmarshalText(text []byte) error { return (*uuid.UUID)(id).UnmarshalText(text) }

// Kind says who reads an entry's command.
type Kind uint8

// The kinds of entry. Clients submit the first two, and voters write the rest.
const (
	KindCommand    Kind = 1 + iota // input to the state machine
	KindOpaque                     // bytes that are only logged
	KindMembership                 // the next Membership
	KindBarrier                    // 16-byte nonces of learners
	KindCheckpoint                 // every node takes its state hash here
	KindStateHash                  // one seat's state hash for a checkpoint
	KindFacts                      // an Amendment of the cluster's facts, its time among them
	KindSearch                     // what a voter found of its batch's references among the old ones
	KindRun                        // one seat's root of a run of old references
)

// FromClient reports whether entries of this kind come from clients, and so are logged once for each id.
func (k Kind) FromClient() bool { return k == KindCommand || k == KindOpaque }

// AwaitsStateHash reports whether a follower gets entries of this kind only once a state hash has passed them.
// The others never have a result, and the last of them may wait for ever.
func (k Kind) AwaitsStateHash() bool { return k < KindMembership || k > KindStateHash }

func (k Kind) known() bool { return k >= KindCommand && k <= KindRun }

func (k Kind) String() string {
	if !k.known() {
		return fmt.Sprintf("kind %d", uint8(k))
	}
	return [...]string{"command", "opaque", "membership", "barrier", "checkpoint", "state-hash", "facts", "search", "run"}[k-1]
}

// Digest stands for an attachment in a leaf.
type Digest struct {
	Size uint32
	Hash Hash
}

// Entry is one element of the log.
type Entry struct {
	ID         ID
	Kind       Kind
	Submitter  string // the authenticated name, stamped by the voter
	Command    []byte
	Attachment []byte
	Withheld   *Digest // set in place of Attachment in a thin entry
}

// The first byte of an encoded entry says whether the attachment or its hash follows the head.
// A leaf is always the thin form.
const (
	formThin = 1
	formFull = 2
)

// Check refuses an entry that the log cannot hold. Encode only entries that pass.
func (e Entry) Check() error {
	if e.Withheld != nil && !e.thin() || e.thin() && e.Withheld.Size == 0 {
		return errors.New("an entry withholds an attachment that it has, or an empty one")
	}
	return checkShape(e.Kind, len(e.Submitter), len(e.Command), e.attachmentSize())
}

func checkShape(kind Kind, submitter, command, attachment int) error {
	switch {
	case kind == 0: // Any other passes, so that a later kind stops no program that only checks the log.
		return errors.New("an entry has no kind")
	case submitter > MaxName:
		return fmt.Errorf("a submitter's name of %d bytes is over the limit of %d", submitter, MaxName)
	case command+attachment > MaxPayload:
		return fmt.Errorf("a command and attachment of %d bytes are over the limit of %d", command+attachment, MaxPayload)
	}
	return nil
}

// thin lets the attachment's bytes count wherever there are any, so that a true digest
// cannot vouch for false bytes beside it.
func (e Entry) thin() bool { return e.Withheld != nil && len(e.Attachment) == 0 }

func (e Entry) attachmentSize() int {
	if e.thin() {
		return int(e.Withheld.Size)
	}
	return len(e.Attachment)
}

// Digest returns the size and hash of the attachment.
func (e Entry) Digest() Digest {
	if e.thin() {
		return *e.Withheld
	}
	return Digest{uint32(len(e.Attachment)), sha256.Sum256(e.Attachment)}
}

// Thin returns the entry without its attachment. Its leaf is the same.
func (e Entry) Thin() Entry {
	if d := e.Digest(); d.Size > 0 {
		e.Attachment, e.Withheld = nil, &d
	}
	return e
}

// appendHead does without a wire.Writer, which would move Leaf's buffer to the heap.
func (e Entry) appendHead(dst []byte, form uint8) []byte {
	dst = append(append(dst, form), e.ID[:]...)
	// A length that wrapped around would let a false entry share a true one's leaf. No true one has 255.
	dst = append(append(dst, uint8(e.Kind), uint8(min(len(e.Submitter), 255))), e.Submitter...)
	dst = append(binary.BigEndian.AppendUint32(dst, uint32(len(e.Command))), e.Command...)
	return binary.BigEndian.AppendUint32(dst, uint32(e.attachmentSize()))
}

// Append appends the entry as it is stored and sent. A Run is such encodings end to end.
func (e Entry) Append(dst []byte) []byte {
	if e.thin() {
		return e.AppendLeaf(dst)
	}
	return append(e.appendHead(dst, formFull), e.Attachment...)
}

// AppendLeaf appends the entry's leaf: the bytes that the Merkle tree is built from.
func (e Entry) AppendLeaf(dst []byte) []byte {
	d := e.Digest()
	return append(e.appendHead(dst, formThin), d.Hash[:]...)
}

// Leaf is the entry's leaf hash.
func (e Entry) Leaf() Hash {
	var small [256]byte
	return LeafHash(e.AppendLeaf(small[:0]))
}

// ParseEntry decodes exactly one entry. The result shares raw's memory.
func ParseEntry(raw []byte) (Entry, error) {
	l, err := measure(raw)
	if err != nil {
		return Entry{}, err
	}
	if l.end != len(raw) {
		return Entry{}, fmt.Errorf("%w: %d bytes follow the entry", wire.ErrMalformed, len(raw)-l.end)
	}
	return l.entry(ID(raw[idAt:]), Kind(raw[kindAt]), raw), nil
}

// EntrySize returns the length of the encoded entry that raw starts with. It hashes nothing.
func EntrySize(raw []byte) (int, error) {
	l, err := measure(raw)
	return l.end, err
}

// CutEntry gives some fields of the encoded entry that raw starts with, and what follows it. It copies nothing.
func CutEntry(raw []byte) (kind Kind, submitter, command, rest []byte, _ error) {
	l, err := measure(raw)
	if err != nil {
		return 0, nil, nil, nil, err
	}
	return Kind(raw[kindAt]), raw[submitterAt : l.command-4], raw[l.command : l.head-4], raw[l.end:], nil
}

// Offsets of an encoded entry's fixed fields.
const (
	idAt        = 1
	kindAt      = idAt + len(ID{})
	submitterAt = kindAt + 2
)

// layout is where an encoded entry's variable fields lie.
type layout struct {
	command, head, end int // where the command starts, the head ends and the entry ends
	attachment         uint32
	thin               bool
}

func measure(raw []byte) (layout, error) {
	r := wire.NewReader(raw)
	form := r.U8()
	r.Raw(len(ID{}))
	kind := Kind(r.U8())
	submitter := len(r.Raw(int(r.U8())))
	command := len(r.Bytes())
	l := layout{command: submitterAt + submitter + 4, attachment: r.U32(), thin: form == formThin}
	l.head = len(raw) - r.Len()
	switch {
	case form == formFull:
		r.Raw(int(l.attachment))
	case l.thin && l.attachment > 0:
		r.Raw(len(Hash{}))
	default:
		r.Fail("an entry has form %d and an attachment of %d bytes", form, l.attachment)
	}
	if err := checkShape(kind, submitter, command, int(l.attachment)); err != nil {
		r.Fail("%v", err)
	}
	l.end = len(raw) - r.Len()
	return l, r.Err()
}

func (l layout) entry(id ID, kind Kind, raw []byte) Entry {
	e := Entry{ID: id, Kind: kind, Submitter: string(l.submitter(raw))}
	l.setPayload(&e, raw)
	return e
}

func (l *layout) submitter(raw []byte) []byte { return raw[submitterAt : l.command-4] }

func (l *layout) setPayload(e *Entry, raw []byte) {
	e.Command, e.Attachment, e.Withheld = raw[l.command:l.head-4:l.head-4], nil, nil
	if l.thin {
		e.Withheld = &Digest{l.attachment, Hash(raw[l.head:])}
	} else if l.attachment > 0 {
		e.Attachment = raw[l.head:l.end:l.end]
	}
}

// appendLeaf gives what Entry.AppendLeaf does, without decoding the entry. Unless that is thin, sum is its attachment's hash.
func (l layout) appendLeaf(dst, raw []byte, sum *Hash) []byte {
	if l.thin {
		return append(dst, raw[:l.end]...)
	}
	return append(append(append(dst, formThin), raw[idAt:l.head]...), sum[:]...)
}
