package pki

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	testkit "tally/internal/testing/kit"
)

// snapshot returns the function that puts files of the authority's folder back as they are now.
func (f fixture) snapshot(names ...string) (putBack func()) {
	saved := map[string][]byte{}
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(f.dir, name))
		testkit.Must(f, err)
		saved[name] = data
	}
	return func() {
		for name, data := range saved {
			testkit.Must(f, os.WriteFile(filepath.Join(f.dir, name), data, 0o600))
		}
	}
}

func (f fixture) revoke(name string) {
	_, err := f.Revoke(name)
	testkit.Must(f, err)
}

func (f *fixture) reopen() (err error) {
	f.Close()
	reopened, err := OpenAuthority(f.dir)
	if err == nil {
		f.Authority = reopened
		f.Cleanup(reopened.Close)
	}
	return err
}

func TestAnOlderCAFileUndoesNoRevocation(t *testing.T) {
	f := newFixture(t)
	node, alice := f.load("node"), f.load("alice")
	putBack := f.snapshot(CAFile)
	f.revoke("alice")
	testkit.Must(f, node.Reload())
	putBack()
	testkit.WantMessage(f, node.Reload(), "older than one seen before")
	testkit.WantMessage(f, f.accepts(node, alice), "revoked")

	testkit.Must(f, node.Keep())
	restarted, err := Load(node.credentialPath, f.ca)
	testkit.Must(f, err)
	testkit.WantMessage(f, f.accepts(restarted, alice), "revoked")
	testkit.Must(f, f.Publish())
	testkit.Must(f, restarted.Reload())
}

func TestAnOlderCAFileUndoesNoRotation(t *testing.T) {
	f := newFixture(t)
	node, stolen := f.load("node"), f.load("alice").own().Leaf
	beforeRotation := f.snapshot(CAFile)
	testkit.Must(f, f.BeginRotation())
	alice, duringRotation := f.load("alice"), f.snapshot(CAFile)
	testkit.Must(f, node.Reload())
	beforeRotation()
	testkit.Must(f, f.accepts(node, alice))

	f.issue("node", 0)
	testkit.Must(f, f.FinishRotation())
	testkit.Must(f, node.Reload())
	for _, putBack := range []func(){beforeRotation, duringRotation} {
		putBack()
		testkit.WantMessage(f, node.Reload(), "rotation")
		testkit.Must(f, f.accepts(node, alice))
		_, err := node.Verify(stolen)
		testkit.WantMessage(f, err, "Tally CA 1")
	}
}

func TestAnOlderAuthorityRevokesAllTheSame(t *testing.T) {
	f := newFixture(t)
	ann, bob := f.load("ann"), f.load("bob")
	holders := []*material{ann.current, bob.current}
	putBack := f.snapshot(AuthorityFile)
	holders = append(holders, f.load("bob").current) // a renewal of which the older file knows nothing
	f.revoke("ann")
	putBack()
	testkit.Must(f, f.reopen())
	f.revoke("bob")
	node := f.load("node")
	for _, holder := range holders {
		_, err := node.Verify(holder.certificate.Leaf)
		testkit.WantMessage(f, err, "revoked")
	}
	testkit.Must(f, f.accepts(node, f.load("bob")))
}

func TestAnAuthorityFromBeforeARotationIsRefused(t *testing.T) {
	f := newFixture(t)
	putBack := f.snapshot(AuthorityFile)
	testkit.Must(f, f.BeginRotation())
	putBack()
	testkit.WantMessage(f, f.reopen(), "Use the newest copy")
}

func TestAnotherClustersCAFileRevokesNobody(t *testing.T) {
	f, dir := newFixture(t), t.TempDir()
	authority, err := CreateAuthority(dir, "two")
	testkit.Must(t, err)
	t.Cleanup(authority.Close)
	other := fixture{t, authority, filepath.Join(dir, CAFile)}
	node, alice, stranger := f.load("node"), f.load("alice"), other.load("stranger")
	for _, name := range []string{"node", "alice"} {
		other.issue(name, 0)
		other.revoke(name)
	}
	own, ownErr := os.ReadFile(f.ca)
	foreign, foreignErr := os.ReadFile(other.ca)
	testkit.Must(t, errors.Join(ownErr, foreignErr))
	for _, file := range [][]byte{foreign, slices.Concat(own, foreign)} {
		testkit.Must(t, os.WriteFile(f.ca, file, 0o600))
		testkit.WantMessage(f, node.Reload(), "another cluster")
		testkit.Must(f, f.accepts(node, alice))
		testkit.WantMessage(f, f.accepts(node, stranger), "another cluster")
	}

	// Nor does what was kept in a folder that served the other cluster.
	testkit.Must(t, errors.Join(os.WriteFile(f.ca, own, 0o600), stranger.Reload(), stranger.Keep(), node.KeepIn(dir)))
	testkit.Must(f, f.accepts(node, alice))
}

func TestARevokedSerialNumberOutlastsItsCA(t *testing.T) {
	f := newFixture(t)
	node := f.load("node")
	f.issue("alice", 0)
	f.revoke("alice")
	testkit.Must(f, errors.Join(node.Reload(), f.BeginRotation()))
	f.issue("node", 0)
	testkit.Must(f, f.FinishRotation())
	testkit.Must(f, node.Reload())
}

func TestEarlierReleasesCanOpenAnAuthorityOnlyUntilItsClusterListsKeys(t *testing.T) {
	f := newFixture(t)
	for _, listing := range []bool{false, true} {
		if listing {
			f.NoteListing()
		}
		testkit.Must(t, errors.Join(f.Save(), f.reopen()))
		var saved struct{ Version int }
		data, err := os.ReadFile(filepath.Join(f.dir, AuthorityFile))
		testkit.Must(t, errors.Join(err, json.Unmarshal(data, &saved)))
		if theyOpenIt := saved.Version == 1; theyOpenIt == listing || f.Listing() != listing {
			t.Errorf("with listing %t the file is of version %d, and says %t", listing, saved.Version, f.Listing())
		}
	}
}

func TestARevocationThatIsPassedOnMakesNoCAFileOld(t *testing.T) {
	f := newFixture(t)
	node, alice, bob := f.load("node"), f.load("alice"), f.load("bob")
	putBack := f.snapshot(CAFile)
	f.revoke("alice")
	newer := f.snapshot(CAFile)
	trust, err := f.Trust()
	testkit.Must(t, err)
	putBack()

	Enforce(node, trust.Revoked)
	testkit.Must(t, node.Reload())
	testkit.WantMessage(t, f.accepts(node, alice), "revoked")
	testkit.Must(t, f.accepts(node, bob))

	// Once the node's own file has had the revocation, a file without it is an old one, whoever else repeats it.
	newer()
	testkit.Must(t, node.Reload())
	putBack()
	Enforce(node, trust.Revoked)
	testkit.WantMessage(t, node.Reload(), "older than one seen before")
}
