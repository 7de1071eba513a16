package verify

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"unicode/utf8"

	"tally/internal/base/wire"
)

// Seats is the number of voters.
const Seats = 3

const maxAddress = 255

// Epoch numbers the memberships, from 0 in the genesis file.
type Epoch uint64

// Generation numbers the signing keys of one seat.
type Generation uint64

// PublicKey is an Ed25519 key. As text it is standard base64.
type PublicKey [ed25519.PublicKeySize]byte

// PublicKeyOf returns the public half of a signing key.
func PublicKeyOf(key ed25519.PrivateKey) PublicKey { return PublicKey(key[ed25519.SeedSize:]) }

func (k PublicKey) String() string { return base64.StdEncoding.EncodeToString(k[:]) }

// MarshalText gives the base64 form.
func (k PublicKey) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads the base64 form.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeBase64(k[:], text) }

// Seat is one voter's place in a membership.
type Seat struct {
	Name       string     `json:"name"`     // never changes
	Address    string     `json:"address"`  // host:port
	Identity   string     `json:"identity"` // the name in the holder's TLS certificate
	Generation Generation `json:"generation"`
	Key        PublicKey  `json:"key"`
}

// Membership is who may certify the log during one epoch.
type Membership struct {
	Epoch Epoch       `json:"epoch"`
	Seats [Seats]Seat `json:"seats"`
}

// SeatOf returns the place of the seat that a transport identity holds.
func (m Membership) SeatOf(identity string) (int, bool) {
	for i, s := range m.Seats {
		if s.Identity == identity {
			return i, true
		}
	}
	return 0, false
}

// SeatNamed returns the place of the seat with that name.
func (m Membership) SeatNamed(name string) (int, bool) {
	for i, s := range m.Seats {
		if s.Name == name {
			return i, true
		}
	}
	return 0, false
}

// Check refuses a membership whose seats are incomplete or not distinct.
func (m Membership) Check() error {
	for i, s := range m.Seats {
		switch {
		case s.Name == "" || s.Identity == "" || len(s.Name) > MaxName || len(s.Identity) > MaxName:
			return fmt.Errorf("%w: seat %d needs a name and an identity of 1 to %d bytes", ErrMembership, i+1, MaxName)
		case s.Address == "" || len(s.Address) > maxAddress:
			return fmt.Errorf("%w: seat %q needs an address of 1 to %d bytes", ErrMembership, s.Name, maxAddress)
		case !utf8.ValidString(s.Name) || !utf8.ValidString(s.Address) || !utf8.ValidString(s.Identity):
			// JSON would change such bytes, and a saved handover would no longer verify.
			return fmt.Errorf("%w: seat %q has a name, address or identity that is not UTF-8", ErrMembership, s.Name)
		case s.Key == PublicKey{}:
			return fmt.Errorf("%w: seat %q has no key", ErrMembership, s.Name)
		}
		for _, o := range m.Seats[:i] {
			if o.Name == s.Name || o.Identity == s.Identity || o.Key == s.Key {
				return fmt.Errorf("%w: seats %q and %q share a name, identity or key", ErrMembership, o.Name, s.Name)
			}
		}
	}
	return nil
}

// CheckNext refuses a membership that cannot follow m: each seat stays as it is, or takes
// a new key under the next generation.
func (m Membership) CheckNext(next Membership) error {
	if next.Epoch != m.Epoch+1 {
		return fmt.Errorf("%w: epoch %d cannot follow epoch %d", ErrMembership, next.Epoch, m.Epoch)
	}
	for i, was := range m.Seats {
		is := next.Seats[i]
		if is != was && (is.Name != was.Name || is.Generation != was.Generation+1 || is.Key == was.Key) {
			return fmt.Errorf("%w: seat %q changes without a new key under generation %d", ErrMembership, was.Name, was.Generation+1)
		}
	}
	return next.Check()
}

// Append appends the membership's encoding, which is the command of a membership entry.
func (m Membership) Append(dst []byte) []byte {
	w := wire.Writer(dst)
	w.U8(1)
	w.U64(uint64(m.Epoch))
	for _, s := range m.Seats {
		w.Text(s.Name)
		w.Text(s.Address)
		w.Text(s.Identity)
		w.U64(uint64(s.Generation))
		w.Raw(s.Key[:])
	}
	return w
}

// ParseMembership decodes what Append wrote.
func ParseMembership(raw []byte) (Membership, error) {
	r := wire.NewReader(raw)
	r.Version("a membership", 1)
	m := Membership{Epoch: Epoch(r.U64())}
	for i := range m.Seats {
		s := &m.Seats[i]
		s.Name, s.Address, s.Identity, s.Generation = r.Text(), r.Text(), r.Text(), Generation(r.U64())
		r.Fill(s.Key[:])
	}
	return m, r.Done()
}

// Entry is the log entry that installs m. It has no id and no submitter.
func (m Membership) Entry() Entry { return Entry{Kind: KindMembership, Command: m.Append(nil)} }
