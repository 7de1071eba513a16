package enrol

import (
	"bytes"
	"context"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"regexp"
	"strings"
	"time"

	"tally/internal/base/wait"
	"tally/internal/base/wire"
	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/verify"
)

// Token is an invitation. The log holds the public half of its secret, which never travels.
type Token struct {
	Cluster   verify.ClusterID
	Name      string
	Addresses []string // of voters
	secret    [ed25519.SeedSize]byte
}

const tokenPrefix = "tally1-"

// NewToken makes an invitation.
func NewToken(cluster verify.ClusterID, name string) Token {
	t := Token{Cluster: cluster, Name: name}
	_, _ = rand.Read(t.secret[:]) // it never fails
	return t
}

// Public is what the log holds of the token.
func (t Token) Public() []byte {
	return ed25519.NewKeyFromSeed(t.secret[:]).Public().(ed25519.PublicKey)
}

// Text is the token as people pass it on.
func (t Token) Text() string {
	var w wire.Writer
	w.Raw(t.Cluster[:])
	w.Raw(t.secret[:])
	w.Text(t.Name)
	w.Text(strings.Join(t.Addresses, ","))
	w.U32(crc32.ChecksumIEEE(w))
	return tokenPrefix + base64.RawURLEncoding.EncodeToString(w)
}

// besideTokens matches what a token cannot hold, such as the line breaks and quote marks of a mail.
var besideTokens = regexp.MustCompile(`[^A-Za-z0-9_-]`)

// ParseToken finds a token in a text, even one that a mail has quoted and broken into lines.
func ParseToken(text string) (t Token, _ error) {
	_, encoded, found := strings.Cut(besideTokens.ReplaceAllString(text, ""), tokenPrefix)
	if !found {
		return t, fmt.Errorf("that is no token; one starts with %s, as tally credentials invite prints it", tokenPrefix)
	}
	raw, _ := base64.RawURLEncoding.DecodeString(encoded) // what follows the token need not decode
	const fixed = len(t.Cluster) + len(t.secret)
	if len(raw) > fixed {
		copy(t.Cluster[:], raw)
		copy(t.secret[:], raw[len(t.Cluster):])
		r := wire.NewReader(raw[fixed:])
		t.Name = r.Text()
		t.Addresses = strings.Split(r.Text(), ",")
	}
	rest, whole := strings.CutPrefix(tokenPrefix+encoded, t.Text())
	switch {
	case !whole:
		return Token{}, errors.New("the token is cut short or mistyped; copy it again")
	case strings.Contains(rest, tokenPrefix):
		return Token{}, errors.New("that is several tokens; give only the one for this host")
	}
	return t, nil
}

// Joined is what a new holder needs.
type Joined struct {
	Genesis     verify.Genesis
	Trust       pki.Trust
	Certificate *x509.Certificate
	Address     string // a node's own
	Voters      []string
}

// Join spends a token on a key. It tries until ctx ends, unless it is refused. The same key may ask again.
func Join(ctx context.Context, dial transport.DialFunc, token Token, key *ecdsa.PrivateKey) (Joined, error) {
	public, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return Joined{}, err
	}
	joining := Joining{Name: token.Name, Key: public}
	joining.Signature = ed25519.Sign(ed25519.NewKeyFromSeed(token.secret[:]), joining.Signed(token.Cluster))
	var last error
	for {
		joined, err := firstOf(ctx, token.Addresses, func(ctx context.Context, address string) (Joined, error) {
			return joinAt(ctx, dial, address, Request{Cluster: token.Cluster, Genesis: true, Join: &joining})
		})
		if err == nil || errors.Is(err, ErrRefused) {
			return joined, err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if !wait.Sleep(ctx, 250*time.Millisecond) {
			return Joined{}, last
		}
	}
}

func joinAt(ctx context.Context, dial transport.DialFunc, address string, request Request) (j Joined, _ error) {
	response, err := call(ctx, dial, address, request)
	if err != nil {
		return j, err
	}
	if response.Genesis == nil || response.Genesis.ID() != request.Cluster {
		return j, fmt.Errorf("%s sent the genesis of another cluster", address)
	}
	rows, history, err := response.proved(*response.Genesis)
	if err != nil {
		return j, fmt.Errorf("%s: %w", address, err)
	}
	j = Joined{Genesis: *response.Genesis, Address: response.Address, Voters: addressesOf(history.Membership())}
	if j.Trust, err = ParseTrust(rows); err != nil {
		return j, err
	}
	if j.Certificate, err = x509.ParseCertificate(response.Certificate); err != nil {
		return j, fmt.Errorf("%s: %w", address, err)
	}
	if j.Certificate.Subject.CommonName != request.Join.Name || !bytes.Equal(j.Certificate.RawSubjectPublicKeyInfo, request.Join.Key) {
		return j, fmt.Errorf("%s sent somebody else's certificate", address)
	}
	if j.Address != "" {
		host, _, _ := net.SplitHostPort(j.Address)
		if err := j.Certificate.VerifyHostname(host); err != nil {
			return j, fmt.Errorf("%s: %w", address, err)
		}
	}
	return j, j.Trust.Check(j.Certificate)
}
