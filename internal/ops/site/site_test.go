package site

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/testing/kit"
)

func newSite(t *testing.T) *Site {
	dir := t.TempDir()
	_, err := Init(dir, Plan{Voters: []Node{{"a", "localhost:1"}, {"b", "localhost:2"}, {"c", "localhost:3"}}, Issuer: "treasury", NoNotaries: true})
	testkit.Must(t, err)
	s, err := Open(dir)
	testkit.Must(t, err)
	t.Cleanup(s.Close)
	return s
}

func TestAFolderWorksWhereverItIsMoved(t *testing.T) {
	s := newSite(t)
	moved := filepath.Join(t.TempDir(), "elsewhere")
	testkit.Must(t, os.Rename(UserDir(s.dir, "treasury"), moved))
	settings, err := config.ReadConnection(moved)
	testkit.Must(t, err)
	party, err := settings.Load()
	testkit.Must(t, err)
	if id := party.Credentials.Identity(); id != (pki.Identity{Name: party.Genesis.Issuer, Roles: pki.Client}) {
		t.Errorf("the issuer's folder is that of %v", id)
	}
	_, err = s.Renew(0, "treasury")
	testkit.Must(t, err)
	_, err = pki.Load(filepath.Join(UserDir(s.dir, "treasury"), config.CredentialFile), settings.CA)
	testkit.Must(t, err)
}

func TestUsersFoldersFollowTheNodesAndTheCA(t *testing.T) {
	s := newSite(t)
	for _, holder := range []Holder{
		{Identity: pki.Identity{Name: "b2", Roles: pki.Voter}, Address: "localhost:4"},
		{Identity: pki.Identity{Name: "branch", Roles: pki.Learner}, Address: "localhost:5"},
	} {
		_, err := s.Issue(holder)
		testkit.Must(t, err)
	}
	_, err := s.Revoke("b")
	testkit.Must(t, err)
	settings, err := config.ReadConnection(UserDir(s.dir, Admin))
	testkit.Must(t, err)
	if !slices.Equal(settings.Voters, []string{"localhost:1", "localhost:3", "localhost:4"}) || !slices.Equal(settings.Learners, []string{"localhost:5"}) {
		t.Errorf("got %+v", settings)
	}
	theirs, _ := os.ReadFile(settings.CA)
	ours, _ := os.ReadFile(filepath.Join(s.dir, pki.CAFile))
	if !bytes.Equal(theirs, ours) || !bytes.Contains(ours, []byte("X509 CRL")) {
		t.Error("the revocation did not reach the user's folder")
	}
}

func TestARevokedNamesAccountsGoOnlyToTheSameHolder(t *testing.T) {
	s, holder := newSite(t), Holder{Identity: pki.Identity{Name: "treasury", Roles: pki.Client}}
	refused := func(when string) {
		if _, err := s.Issue(holder); err == nil || !strings.Contains(err.Error(), "--same-holder") {
			t.Fatalf("%s, issuing the name again gave %v", when, err)
		}
	}
	_, err := s.Revoke(holder.Name)
	testkit.Must(t, err)
	refused("after the revocation")
	testkit.Must(t, s.BeginRotation())
	_, err = s.Renew(0)
	testkit.Must(t, errors.Join(err, s.FinishRotation()))
	refused("after a rotation")
	holder.SameHolder = true
	_, err = s.Issue(holder)
	testkit.Must(t, err)
}

func TestRevokingAVoterKeepsTheAddressOfItsSuccessorOnTheSameHost(t *testing.T) {
	s := newSite(t)
	_, err := s.Issue(Holder{Identity: pki.Identity{Name: "b2", Roles: pki.Voter}, Address: "localhost:2"})
	testkit.Must(t, err)
	_, err = s.Revoke("b")
	testkit.Must(t, err)
	settings, err := config.ReadConnection(UserDir(s.dir, Admin))
	if err != nil || !slices.Contains(settings.Voters, "localhost:2") {
		t.Errorf("got %v, %v", settings.Voters, err)
	}
}

func TestNothingIsSignedByAClockOverADayAheadOfTheVoters(t *testing.T) {
	s := newSite(t)
	for _, hours := range []time.Duration{25, 23} {
		s.lead = hours * time.Hour
		_, issueErr := s.Issue(Holder{Identity: pki.Identity{Name: "alice", Roles: pki.Client}})
		_, renewErr := s.Renew(0, "treasury")
		for _, err := range []error{issueErr, renewErr, s.BeginRotation()} {
			if (err != nil) != (hours > 24) {
				t.Errorf("%s ahead: %v", s.lead, err)
			}
		}
	}
}

func TestAnIssueThatCannotWriteAFileCanBeRunAgain(t *testing.T) {
	for _, file := range []string{"nodes/branch/" + config.CredentialFile, "users/admin/" + config.ConnectionFile} {
		s, holder := newSite(t), Holder{Identity: pki.Identity{Name: "branch", Roles: pki.Learner}, Address: "localhost:5"}
		// A link to so long a name leaves no room for a temporary one.
		path := filepath.Join(s.dir, file)
		long := filepath.Join(filepath.Dir(path), strings.Repeat("x", 250))
		content, _ := os.ReadFile(path)
		testkit.Must(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(long, content, 0o600), os.RemoveAll(path), os.Symlink(long, path)))
		if _, err := s.Issue(holder); err == nil {
			t.Fatalf("%s was written", file)
		}
		s.Close()
		testkit.Must(t, os.Rename(long, path))
		again, err := Open(s.dir)
		testkit.Must(t, err)
		if _, err := again.Issue(holder); err != nil {
			t.Errorf("once %s can be written: %v", file, err)
		}
		again.Close()
	}
}

func TestARotationThatWasKilledAsItEndedIsFinished(t *testing.T) {
	for _, unwritten := range [][]string{{"", "nodes/a", "nodes/b"}, {"nodes/b"}} {
		s := newSite(t)
		testkit.Must(t, s.BeginRotation())
		_, err := s.Renew(0)
		both, readErr := os.ReadFile(filepath.Join(s.dir, pki.CAFile))
		testkit.Must(t, errors.Join(err, readErr, s.FinishRotation()))
		for _, folder := range unwritten {
			testkit.Must(t, os.WriteFile(filepath.Join(s.dir, folder, pki.CAFile), both, 0o644))
		}
		testkit.Must(t, errors.Join(s.CheckFinish(), s.FinishRotation()))
		for _, folder := range unwritten {
			if trust, err := pki.ReadCAFile(filepath.Join(s.dir, folder, pki.CAFile)); err != nil || len(trust.Authorities) != 1 {
				t.Errorf("%q trusts %d roots: %v", folder, len(trust.Authorities), err)
			}
		}
		if s.CheckFinish() == nil {
			t.Error("a rotation that has ended can be finished again")
		}
	}
}

func TestAHoldersFolderThatIsALinkIsLeftAlone(t *testing.T) {
	s, live := newSite(t), filepath.Join(t.TempDir(), "live")
	testkit.Must(t, errors.Join(os.Rename(NodeDir(s.dir, "a"), live), s.BeginRotation()))
	_, err := s.Renew(0)
	testkit.Must(t, errors.Join(err, os.RemoveAll(NodeDir(s.dir, "a")), os.Symlink(live, NodeDir(s.dir, "a")), s.FinishRotation()))
	if _, err := os.Stat(filepath.Join(live, config.CredentialFile)); err != nil {
		t.Errorf("a credential that may be in use is gone: %v", err)
	}
}
