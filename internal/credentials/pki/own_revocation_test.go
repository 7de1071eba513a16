package pki

import (
	"os"
	"testing"

	testkit "tally/internal/testing/kit"
)

func TestAHolderIsRevokedByTheCertificateInUseWhateverItsFilesHold(t *testing.T) {
	f := newFixture(t)
	holder := f.load("alice")
	want := func(revoked bool, when string) {
		t.Helper()
		if _ = holder.Reload(); (holder.Status().Revoked != nil) != revoked {
			t.Errorf("%s: %+v", when, holder.Status())
		}
	}
	earlier, err := os.ReadFile(holder.credentialPath)
	testkit.Must(t, err)
	serial := holder.Status().Serial
	f.issue("alice", 0)
	testkit.Must(t, holder.Reload())
	_, err = f.Revoke(serial)
	testkit.Must(t, err)
	testkit.Must(t, os.WriteFile(holder.credentialPath, earlier, 0o600))
	want(false, "with an earlier, revoked file")

	_, err = f.Revoke("alice")
	testkit.Must(t, err)
	want(true, "once it is revoked")
	testkit.Must(t, os.Remove(holder.credentialPath))
	want(true, "with no file")
}
