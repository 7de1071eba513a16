package pki

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
)

type fixture struct {
	*testing.T
	*Authority
	ca string
}

func newFixture(t *testing.T) fixture {
	dir := t.TempDir()
	authority, err := CreateAuthority(dir, "one")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(authority.Close)
	return fixture{t, authority, filepath.Join(dir, CAFile)}
}

func (f fixture) issue(name string, lifetime time.Duration) string {
	path := filepath.Join(f.dir, name+".pem")
	_, err := f.Issue(Request{Identity: Identity{name, Client | Reader}, Lifetime: lifetime}, path)
	testkit.Must(f, err)
	return path
}

func (f fixture) load(name string) *Credentials {
	credentials, err := Load(f.issue(name, 0), f.ca)
	testkit.Must(f, err)
	return credentials
}

func (f fixture) accepts(judge, holder *Credentials) error {
	_ = judge.Reload()
	_, err := judge.Verify(holder.own().Leaf)
	return err
}

func TestACredentialCarriesItsNameAndRolesAndIsPrivate(t *testing.T) {
	f := newFixture(t)
	alice := f.load("alice")
	if got := alice.Identity(); got != (Identity{"alice", Client | Reader}) {
		t.Errorf("got %v", got)
	}
	for _, path := range []string{alice.credentialPath, filepath.Join(f.dir, AuthorityFile)} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", path, info, err)
		}
	}
	for _, name := range []string{"", "../x", "a b", "\x1b[2J", strings.Repeat("x", 65)} {
		_, err := f.Issue(Request{Identity: Identity{name, Client}}, filepath.Join(f.dir, "bad.pem"))
		testkit.WantMessage(f, err, "invalid name")
	}
}

func TestAnExpiredCredentialSaysHowToRenew(t *testing.T) {
	f := newFixture(t)
	_, err := Load(f.issue("alice", -time.Minute), f.ca)
	testkit.WantMessage(f, err, "tally credentials renew alice")
}

func TestRevokingOneSerialLeavesTheRenewal(t *testing.T) {
	f := newFixture(t)
	node, old := f.load("node"), f.load("alice")
	stolen := old.own().Leaf
	renewed := f.load("alice")
	_, err := f.Revoke(Serial(stolen))
	testkit.Must(f, err)
	testkit.Must(f, f.accepts(node, renewed))
	if _, err := node.Verify(stolen); !errors.Is(err, ErrRevoked) {
		t.Errorf("got %v for the revoked certificate", err)
	}
	_, err = f.Revoke("alice")
	testkit.Must(f, err)
	testkit.WantMessage(f, f.accepts(node, renewed), "revoked")
	_, err = f.Revoke("nobody")
	testkit.WantMessage(f, err, "no certificate")
}

func TestRotationNeverLocksAHolderOut(t *testing.T) {
	f := newFixture(t)
	node, alice := f.load("node"), f.load("alice")
	before := alice.own().Leaf
	testkit.WantMessage(f, f.FinishRotation(), "no rotation")
	testkit.Must(f, f.BeginRotation())
	testkit.WantMessage(f, f.BeginRotation(), "already under way")
	f.issue("node", 0)
	testkit.Must(f, node.Reload())
	testkit.Must(f, errors.Join(f.accepts(node, alice), f.accepts(alice, node)))
	testkit.WantMessage(f, f.FinishRotation(), "[alice]")
	f.issue("alice", 0)
	testkit.Must(f, f.FinishRotation())
	testkit.Must(f, errors.Join(f.accepts(alice, node), f.accepts(node, alice)))
	_, err := node.Verify(before)
	testkit.WantMessage(f, err, "Tally CA 1")
}

func TestIssuingLeavesTheCAFileAlone(t *testing.T) {
	f := newFixture(t)
	f.issue("mallory", 0)
	_, err := f.Revoke("mallory")
	testkit.Must(f, err)
	if first, second := f.load("a").Status(), f.load("b").Status(); first.CADigest != second.CADigest {
		t.Errorf("the digest moved from %s to %s", first.CADigest, second.CADigest)
	}
}

func TestABadReplacementKeepsTheLastGoodFiles(t *testing.T) {
	f := newFixture(t)
	f.issue("mallory", 0)
	_, err := f.Revoke("mallory")
	testkit.Must(f, err)
	alice := f.load("alice")
	good := alice.current
	bob, _ := os.ReadFile(f.issue("bob", 0))
	foreign, _ := os.ReadFile(newFixture(t).ca)
	for want, files := range map[string][2][]byte{
		"now names bob":        {bob, good.caPEM},
		"its key":              {good.credentialPEM[:len(good.credentialPEM)-40], good.caPEM},
		"cut short":            {good.credentialPEM, good.caPEM[:len(good.caPEM)-40]},
		"no PEM certificate":   {good.credentialPEM, nil},
		"not an authority's":   {good.credentialPEM, bob},
		"this side trusts \"T": {good.credentialPEM, foreign},
	} {
		testkit.Must(f, errors.Join(os.WriteFile(alice.credentialPath, files[0], 0o600), os.WriteFile(f.ca, files[1], 0o600)))
		testkit.WantMessage(f, alice.Reload(), want)
		if alice.current != good || alice.Status().Problem == nil {
			t.Errorf("%s: the bad files took effect, or went unreported", want)
		}
	}
	windows := func(data []byte) []byte {
		return append([]byte("\ufeff"), bytes.ReplaceAll(data, []byte("\n"), []byte("\r\n"))...)
	}
	testkit.Must(f, errors.Join(os.WriteFile(alice.credentialPath, windows(good.credentialPEM), 0o600), os.WriteFile(f.ca, windows(good.caPEM), 0o600)))
	testkit.Must(f, alice.Reload())
}

func FuzzParseFiles(f *testing.F) {
	dir := f.TempDir()
	authority, err := CreateAuthority(dir, "one")
	if err != nil {
		f.Fatal(err)
	}
	authority.Close()
	seed, _ := os.ReadFile(filepath.Join(dir, CAFile))
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		if r, _, err := parseCAFile(data); err == nil && len(r.Authorities) == 0 {
			t.Error("accepted a CA file with no authority")
		}
		if pair, err := parseCredential(data); err == nil && pair.Leaf == nil {
			t.Error("accepted a credential with no certificate")
		}
	})
}
