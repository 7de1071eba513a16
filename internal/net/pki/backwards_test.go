package pki

import (
	"os"
	"path/filepath"
	"testing"
)

// snapshot returns the function that puts files of the authority's folder back as they are now.
func (f fixture) snapshot(names ...string) (putBack func()) {
	saved := map[string][]byte{}
	for _, name := range names {
		data, err := os.ReadFile(filepath.Join(f.dir, name))
		f.must(err)
		saved[name] = data
	}
	return func() {
		for name, data := range saved {
			f.must(os.WriteFile(filepath.Join(f.dir, name), data, 0o600))
		}
	}
}

func (f fixture) revoke(name string) {
	_, err := f.Revoke(name)
	f.must(err)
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
	f.must(node.Reload())
	putBack()
	f.fails(node.Reload(), "older than one seen before")
	f.fails(f.accepts(node, alice), "revoked")

	f.must(node.Keep())
	restarted, err := Load(node.credentialPath, f.ca)
	f.must(err)
	f.fails(f.accepts(restarted, alice), "revoked")
	f.must(f.Publish())
	f.must(restarted.Reload())
}

func TestAnOlderCAFileUndoesNoRotation(t *testing.T) {
	f := newFixture(t)
	node, stolen := f.load("node"), f.load("alice").own().Leaf
	beforeRotation := f.snapshot(CAFile)
	f.must(f.BeginRotation())
	alice, duringRotation := f.load("alice"), f.snapshot(CAFile)
	f.must(node.Reload())
	beforeRotation()
	f.must(f.accepts(node, alice))

	f.issue("node", 0)
	f.must(f.FinishRotation())
	f.must(node.Reload())
	for _, putBack := range []func(){beforeRotation, duringRotation} {
		putBack()
		f.fails(node.Reload(), "rotation")
		f.must(f.accepts(node, alice))
		_, err := node.Verify(stolen)
		f.fails(err, "Tally CA 1")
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
	f.must(f.reopen())
	f.revoke("bob")
	node := f.load("node")
	for _, holder := range holders {
		_, err := node.Verify(holder.certificate.Leaf)
		f.fails(err, "revoked")
	}
	f.must(f.accepts(node, f.load("bob")))
}

func TestAnAuthorityFromBeforeARotationIsRefused(t *testing.T) {
	f := newFixture(t)
	putBack := f.snapshot(AuthorityFile)
	f.must(f.BeginRotation())
	putBack()
	f.fails(f.reopen(), "Use the newest copy")
}
