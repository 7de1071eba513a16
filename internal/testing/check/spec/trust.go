package spec

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"tally/internal/testing/check/record"
)

// Seat is one of a membership's three places.
type Seat struct {
	Name, Address, Identity string
	Generation              uint64
	Key                     []byte
}

// Membership is the voters of one epoch.
type Membership struct {
	Epoch uint64
	Seats [3]Seat
}

// Encode gives the command of the membership's entry.
func (m Membership) Encode() []byte {
	b := be.AppendUint64([]byte{1}, m.Epoch)
	for _, s := range m.Seats {
		for _, text := range []string{s.Name, s.Address, s.Identity} {
			b = appendBytes(b, []byte(text))
		}
		b = append(be.AppendUint64(b, s.Generation), s.Key...)
	}
	return b
}

func parseMembership(b []byte) (m Membership, ok bool) {
	c := cursor{rest: b}
	version := c.u8()
	m.Epoch = c.u64()
	for i := range m.Seats {
		m.Seats[i] = Seat{string(c.bytes()), string(c.bytes()), string(c.bytes()), c.u64(), c.take(32)}
	}
	return m, version == 1 && c.whole()
}

func (m Membership) follows(old Membership) bool {
	for i, s := range m.Seats {
		was, other := old.Seats[i], m.Seats[(i+1)%3]
		sameKey := bytes.Equal(s.Key, was.Key)
		kept := sameKey && s.Generation == was.Generation && s.Address == was.Address && s.Identity == was.Identity
		renewed := !sameKey && s.Generation == was.Generation+1
		if s.Name != was.Name || !kept && !renewed || s.Identity == other.Identity || bytes.Equal(s.Key, other.Key) {
			return false
		}
	}
	return m.Epoch == old.Epoch+1
}

// Era is a membership with the first index that it certifies.
type Era struct {
	Membership
	Start   uint64
	Cluster string // in hex
}

// Trust is what follows from a genesis file and the handovers taken so far.
type Trust struct {
	Cluster   string // in hex
	Base      string // the certificate that a successor continues from
	Issuer    string
	HorizonMs int64
	Eras      []Era
	Lost      []Range // the inherited entries that may lack their attachments
}

// Range is the indexes from First to Last, both included.
type Range struct{ First, Last uint64 }

// HasLost reports whether the genesis gives up an entry's attachment.
func (t *Trust) HasLost(index uint64) bool {
	return slices.ContainsFunc(t.Lost, func(r Range) bool { return r.First <= index && index <= r.Last })
}

// NewTrust reads a genesis file.
func NewTrust(genesis []byte) (*Trust, error) {
	var g struct {
		Version         uint32
		Nonce           []byte
		Machine, Issuer string
		HorizonMs       int64 `json:"horizon_ms"`
		Membership      Membership
		Base            struct {
			Eras []struct {
				Cluster    string
				Start      uint64
				Membership Membership
			}
			Certificate string
			Lost        []Range `json:"lost_attachments"`
		}
	}
	if err := json.Unmarshal(genesis, &g); err != nil {
		return nil, fmt.Errorf("the genesis file: %w", err)
	}
	t := &Trust{Issuer: g.Issuer, HorizonMs: g.HorizonMs, Base: g.Base.Certificate, Lost: g.Base.Lost}
	b := append(be.AppendUint32([]byte("tally genesis\n"), g.Version), g.Nonce...)
	b = appendBytes(appendBytes(b, []byte(g.Machine)), []byte(g.Issuer))
	b = append(appendBytes(be.AppendUint64(b, uint64(g.HorizonMs)), g.Membership.Encode()), 0)
	base, _ := ParseTail(t.Base) // a bad one gives a cluster id that nothing is signed under
	if t.Base != "" {
		b[len(b)-1] = 1
		b = be.AppendUint32(b, uint32(len(g.Base.Eras)))
		for _, era := range g.Base.Eras {
			b = appendBytes(be.AppendUint64(append(b, idBytes(era.Cluster)...), era.Start), era.Membership.Encode())
			t.Eras = append(t.Eras, Era{era.Membership, era.Start, era.Cluster})
		}
		b = base.appendBinary(b)
		if len(t.Lost) > 0 {
			b = be.AppendUint32(b, uint32(len(t.Lost)))
		}
		for _, r := range t.Lost {
			b = be.AppendUint64(be.AppendUint64(b, r.First), r.Last)
		}
	}
	t.Cluster = fmt.Sprintf("%x", sha256.Sum256(b))
	t.Eras = append(t.Eras, Era{g.Membership, base.Size, t.Cluster})
	return t, nil
}

// Tail is what a certificate signs.
type Tail struct {
	Cluster                 string // in hex
	Size, Epoch, Term, Slot uint64
	Time, Forgotten         int64
	Root, Chain             tlog.Hash
}

const (
	tailText = "tally/v1/%s\n%d\n%s\nepoch %d\nterm %d\nslot %d\nchain %s\ntime %d\nforgotten %d\n"
	zeroID   = "00000000-0000-0000-0000-000000000000"
)

func (t Tail) text() string {
	return fmt.Sprintf(tailText, t.Cluster, t.Size, t.Root, t.Epoch, t.Term, t.Slot, t.Chain, t.Time, t.Forgotten)
}

func (t Tail) appendBinary(b []byte) []byte {
	b = be.AppendUint64(be.AppendUint64(be.AppendUint64(append(b, idBytes(t.Cluster)...), t.Epoch), t.Term), t.Slot)
	b = be.AppendUint64(be.AppendUint64(append(b, t.Chain[:]...), uint64(t.Time)), uint64(t.Forgotten))
	return append(be.AppendUint64(b, t.Size), t.Root[:]...)
}

// ParseTail reads a certificate's text, and checks no signature.
func ParseTail(certificate string) (t Tail, err error) {
	var root, chain string
	if _, err := fmt.Sscanf(certificate, tailText, &t.Cluster, &t.Size, &root, &t.Epoch, &t.Term, &t.Slot, &chain, &t.Time, &t.Forgotten); err != nil {
		return t, fmt.Errorf("not a certificate: %w", err)
	}
	if t.Root, err = tlog.ParseHash(root); err == nil {
		t.Chain, err = tlog.ParseHash(chain)
	}
	return t, err
}

func signerName(place int) string { return fmt.Sprintf("seat-%d", place+1) }

// SignedBy reports whether the certificate has a signature line of the seat at this place.
func SignedBy(certificate string, place int) bool {
	return strings.Contains(certificate, "\n— "+signerName(place)+" ")
}

// Check accepts a certificate that two seats of its epoch signed, for a size inside that epoch.
func (t *Trust) Check(certificate string) (Tail, error) {
	tail, err := ParseTail(certificate)
	if err != nil {
		return tail, err
	}
	last := uint64(len(t.Eras) - 1)
	if tail.Epoch > last || tail.Size < t.Eras[tail.Epoch].Start || tail.Epoch < last && tail.Size > t.Eras[tail.Epoch+1].Start {
		return tail, fmt.Errorf("size %d is outside epoch %d", tail.Size, tail.Epoch)
	}
	var verifiers []note.Verifier
	for place, seat := range t.Eras[tail.Epoch].Seats {
		key, err := note.NewEd25519VerifierKey(signerName(place), seat.Key)
		if err != nil {
			return tail, err
		}
		verifier, err := note.NewVerifier(key)
		if err != nil {
			return tail, err
		}
		verifiers = append(verifiers, verifier)
	}
	opened, err := note.Open([]byte(certificate), note.VerifierList(verifiers...))
	switch {
	case err != nil:
		return tail, err
	case len(opened.Sigs) != 2 || len(opened.UnverifiedSigs) != 0: // Open lists a signer once
		return tail, fmt.Errorf("%d seats of epoch %d signed, and not two", len(opened.Sigs), tail.Epoch)
	case opened.Text != tail.text() || tail.Cluster != t.Eras[tail.Epoch].Cluster:
		return tail, errors.New("the text is of another cluster, or not in its one encoding")
	}
	return tail, nil
}

// Take adds the era that a binary handover proves, and returns its certificate as a note.
func (t *Trust) Take(handover []byte) (string, error) {
	c := cursor{rest: handover}
	certificate := readCertificate(&c)
	encoded := c.bytes()
	proof := slices.Collect(slices.Chunk(c.take(32*int(c.u32())), 32))
	next, ok := parseMembership(encoded)
	if !ok || !c.whole() {
		return "", errors.New("it is malformed")
	}
	tail, err := t.Check(certificate)
	if err != nil {
		return "", err
	}
	newest := t.Eras[len(t.Eras)-1]
	if tail.Epoch != newest.Epoch || tail.Size <= newest.Start || !next.follows(newest.Membership) {
		return "", fmt.Errorf("epoch %d may not follow epoch %d at size %d", next.Epoch, newest.Epoch, tail.Size)
	}
	leaf := Leaf(record.Entry{ID: zeroID, Kind: record.KindMembership, Command: encoded})
	if err := tlog.CheckRecord(Hashes(proof), int64(tail.Size), tail.Root, int64(tail.Size)-1, leaf); err != nil {
		return "", err
	}
	t.Eras = append(t.Eras, Era{next, tail.Size, t.Cluster})
	return certificate, nil
}

// Note turns a certificate's binary form into the note.
func Note(certificate []byte) string { return readCertificate(&cursor{rest: certificate}) }

func readCertificate(c *cursor) string {
	if c.u8() != 1 {
		return ""
	}
	tail := Tail{Cluster: fmt.Sprintf("%x", c.take(32)), Epoch: c.u64(), Term: c.u64(), Slot: c.u64(), Chain: Hash(c.take(32)),
		Time: int64(c.u64()), Forgotten: int64(c.u64()), Size: c.u64(), Root: Hash(c.take(32))}
	text := tail.text() + "\n"
	for range 2 {
		text += fmt.Sprintf("— %s %s\n", signerName(int(c.u8())), base64.StdEncoding.EncodeToString(c.take(4+64)))
	}
	return text
}
