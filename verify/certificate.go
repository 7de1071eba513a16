package verify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"strconv"
	"unicode"
	"unicode/utf8"

	"tally/internal/base/wire"
)

// Signature is one seat's Ed25519 signature of a tail's Text.
type Signature struct {
	Seat  uint8   // its place in the membership, from 0
	KeyID [4]byte // as in a signed note
	Bytes [ed25519.SignatureSize]byte
}

// SignerName is the name that a seat signs notes under: seat-1, seat-2 or seat-3.
func SignerName(seat int) string { return "seat-" + strconv.Itoa(seat+1) }

// noteAlgorithm marks an Ed25519 key in the signed-note format.
const noteAlgorithm = "\x01"

// KeyID is the short hash by which a signed note names a seat's key.
func KeyID(seat int, key PublicKey) [4]byte {
	sum := sha256.Sum256(append([]byte(SignerName(seat)+"\n"+noteAlgorithm), key[:]...))
	return [4]byte(sum[:])
}

// NoteKey is a seat's key as signed-note tools read it.
func (m Membership) NoteKey(seat int) string {
	key := m.Seats[seat].Key
	return fmt.Sprintf("%s+%x+%s", SignerName(seat), KeyID(seat, key),
		base64.StdEncoding.EncodeToString(append([]byte(noteAlgorithm), key[:]...)))
}

// Sign signs a tail for a seat.
func Sign(t Tail, seat int, key ed25519.PrivateKey) Signature {
	return Signature{uint8(seat), KeyID(seat, PublicKeyOf(key)), [ed25519.SignatureSize]byte(ed25519.Sign(key, t.Text()))}
}

// Certificate is a tail with the signatures of two seats. As text it is a C2SP signed note.
// It is comparable, and proves nothing until a History or a Trust has checked it.
type Certificate struct {
	Tail
	Signatures [2]Signature
}

// CertificateSize is the length of a certificate's binary form.
const CertificateSize = 1 + TailSize + 2*(1+4+ed25519.SignatureSize)

// check is the quorum rule.
func (c Certificate) check(cluster ClusterID, m Membership) error {
	return c.checkBy(ed25519.Verify, cluster, m)
}

// signatureCheck is ed25519.Verify, or one that accepts just the same.
type signatureCheck func(key ed25519.PublicKey, message, sig []byte) bool

func (c Certificate) checkBy(valid signatureCheck, cluster ClusterID, m Membership) error {
	switch {
	case c.Cluster != cluster:
		return fmt.Errorf("%w: the certificate is of cluster %v, not %v", ErrCluster, c.Cluster, cluster)
	case c.Epoch != m.Epoch:
		return fmt.Errorf("%w: the certificate is of epoch %d where epoch %d must sign", ErrSignature, c.Epoch, m.Epoch)
	case c.Signatures[0].Seat == c.Signatures[1].Seat:
		return fmt.Errorf("%w: one seat signed twice", ErrSignature)
	}
	text := c.Text()
	for _, s := range c.Signatures {
		if s.Seat >= Seats {
			return fmt.Errorf("%w: there is no seat %d", ErrSignature, int(s.Seat)+1)
		}
		seat := m.Seats[s.Seat]
		if s.KeyID != KeyID(int(s.Seat), seat.Key) || !valid(seat.Key[:], text, s.Bytes[:]) {
			return fmt.Errorf("%w: the signature at size %d is not that of seat %q, generation %d", ErrSignature, c.Size, seat.Name, seat.Generation)
		}
	}
	return nil
}

// Append appends the binary form.
func (c Certificate) Append(dst []byte) []byte {
	w := wire.Writer(c.Tail.Append(append(dst, 1)))
	for _, s := range c.Signatures {
		w.U8(s.Seat)
		w.Raw(s.KeyID[:])
		w.Raw(s.Bytes[:])
	}
	return w
}

// ParseCertificate decodes the binary form.
func ParseCertificate(raw []byte) (Certificate, error) {
	r := wire.NewReader(raw)
	r.Version("a certificate", 1)
	c := Certificate{Tail: readTail(r)}
	for i := range c.Signatures {
		s := &c.Signatures[i]
		s.Seat = r.Below(Seats)
		r.Fill(s.KeyID[:])
		r.Fill(s.Bytes[:])
	}
	return c, r.Done()
}

// Note returns the certificate as a signed note.
func (c Certificate) Note() []byte {
	b := append(c.Text(), '\n')
	for _, s := range c.Signatures {
		b = append(b, "— "+SignerName(int(s.Seat))+" "...)
		b = append(base64.StdEncoding.AppendEncode(b, append(s.KeyID[:], s.Bytes[:]...)), '\n')
	}
	return b
}

// maxSignatures bounds the signature lines of a note, as the signed-note format allows.
const maxSignatures = 100

// ParseNote reads a signed note. It passes over well-formed signatures under other names than the seats', such as
// a witness's, and over any after the first two of different seats. The rest must be the exact bytes that Note gives.
func ParseNote(note []byte) (Certificate, error) {
	end := bytes.Index(note, []byte("\n\n")) + 1
	tail, err := parseTailText(note[:end])
	if err != nil {
		return Certificate{}, err
	}
	c, seats, lines := Certificate{Tail: tail}, 0, 0
	for line := range bytes.Lines(note[end+1:]) {
		s, ofSeat, ok := parseSignatureLine(line)
		lines++
		if !ok || lines > maxSignatures {
			return Certificate{}, fmt.Errorf("%w: signature line %d of a certificate", wire.ErrMalformed, lines)
		}
		if ofSeat && seats < len(c.Signatures) {
			if seats == 1 && s.Seat == c.Signatures[0].Seat && bytes.Count(note[end+1:], []byte("\n")) > lines {
				continue // Another seat may yet follow. If none does, the quorum rule refuses the pair.
			}
			c.Signatures[seats] = s
			seats++
		}
	}
	if seats < len(c.Signatures) {
		return Certificate{}, fmt.Errorf("%w: a certificate ends with two seats' signature lines", wire.ErrMalformed)
	}
	return c, nil
}

func parseSignatureLine(line []byte) (s Signature, ofSeat, ok bool) {
	line, dashed := bytes.CutPrefix(line, []byte("— "))
	line, ended := bytes.CutSuffix(line, []byte("\n"))
	name, text, _ := bytes.Cut(line, []byte(" "))
	blob, err := base64.StdEncoding.Strict().AppendDecode(nil, text)
	if !dashed || !ended || err != nil || bytes.ContainsRune(text, '\r') || len(blob) <= len(s.KeyID) ||
		len(name) == 0 || !utf8.Valid(name) || bytes.ContainsFunc(name, func(r rune) bool { return r == '+' || unicode.IsSpace(r) || unicode.IsControl(r) }) {
		return s, false, false
	}
	for seat := range Seats {
		if string(name) == SignerName(seat) && len(blob) == len(s.KeyID)+len(s.Bytes) {
			return Signature{uint8(seat), [4]byte(blob), [ed25519.SignatureSize]byte(blob[4:])}, true, true
		}
	}
	return s, false, true
}

// MarshalText gives the signed note.
func (c Certificate) MarshalText() ([]byte, error) { return c.Note(), nil }

// UnmarshalText reads a signed note.
func (c *Certificate) UnmarshalText(note []byte) (err error) {
	*c, err = ParseNote(note)
	return err
}
