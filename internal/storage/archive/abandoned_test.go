package archive_test

import (
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/storage/archive"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/verify"
)

func TestASuccessorPassesOverTheSealsOfWhatItAbandoned(t *testing.T) {
	folder, log := t.TempDir(), logtest.New("abandoned")
	log.Fill(pack + 5)
	ancestor := logtest.Must(archive.Open(folder, log.Genesis))
	save(t, ancestor, sourceOf(log), 0, pack)
	log.Fill(pack)
	successor, forger := log.Successor(), log.Fork()
	log.Readmit(1)
	log.Fill(pack)
	save(t, ancestor, sourceOf(log), pack, 2*pack) // Its packs are inherited, and its certificate is not.
	save(t, ancestor, sourceOf(log), 2*pack, 3*pack)

	a := logtest.Must(archive.Open(folder, successor.Genesis))
	if newest, err := a.Newest(t.Context()); err != nil || newest.Anchor.Size() != pack {
		t.Errorf("the newest seal has size %d: %v", newest.Anchor.Size(), err)
	}
	checkSeals(t, a, pack)

	// The same seals are damage to a successor whose ancestor had other keys.
	forger.Readmit(2)
	if _, err := logtest.Must(archive.Open(folder, forger.Successor().Genesis)).Newest(t.Context()); !errors.Is(err, archive.ErrDamaged) {
		t.Errorf("a seal that the ancestor never signed gave %v", err)
	}
}

func TestANodeThatWasLeftBehindReplacesNoSealOfTheSuccessor(t *testing.T) {
	folder, old := t.TempDir(), logtest.New("abandoned")
	old.Fill(pack + 1) // Both have this pack, so only their seals differ.
	successor := old.Successor()
	successor.Fill(1)
	theirs := logtest.Must(archive.Open(folder, successor.Genesis))
	save(t, theirs, sourceOf(successor), 0, pack)
	_, err := logtest.Must(archive.Open(folder, old.Genesis)).Save(t.Context(), sourceOf(old), 0, pack)
	if sealer := logtest.Must(theirs.Newest(t.Context())).Certificate.Cluster; !errors.Is(err, archive.ErrConflict) || sealer != successor.Genesis.ID() {
		t.Errorf("the seal is of cluster %v, after a save that gave %v", sealer, err)
	}
}

func TestTheSealOfASuccessorThatWasGivenUpIsNotCalledDamaged(t *testing.T) {
	folder, log := t.TempDir(), logtest.New("given up")
	log.Fill(5)
	second := log.Successor()
	log.Fill(5)
	first := log.Successor()
	first.Fill(pack)
	save(t, logtest.Must(archive.Open(folder, first.Genesis)), sourceOf(first), 0, pack)
	if _, err := logtest.Must(archive.Open(folder, second.Genesis)).Newest(t.Context()); !errors.Is(err, archive.ErrConflict) || errors.Is(err, archive.ErrDamaged) {
		t.Errorf("it gives %v", err)
	}
	second.Genesis.Nonce = archive.Disowning(second.Genesis.Nonce, first.Genesis.ID())
	if newest, err := logtest.Must(archive.Open(folder, second.Genesis)).Newest(t.Context()); err != nil || newest.Anchor.Size() != 0 {
		t.Errorf("a successor that has given it up counts %d entries as sealed: %v", newest.Anchor.Size(), err)
	}
}

// giveSealToAFounding changes the era of the only seal's certificate.
func giveSealToAFounding(t *testing.T, folder string, epoch verify.Epoch) {
	name := logtest.Must(filepath.Glob(filepath.Join(folder, "*", "seals", "*", "*")))[0]
	raw := logtest.Must(os.ReadFile(name))
	at := raw[len("tally seal\n")+1:][:verify.CertificateSize]
	c := logtest.Must(verify.ParseCertificate(at))
	c.Cluster, c.Epoch = verify.CarriedEra([4]byte{}, verify.Tail{}), epoch
	copy(at, c.Append(nil))
	sum := sha256.Sum256(raw[:len(raw)-sha256.Size])
	copy(raw[len(raw)-sha256.Size:], sum[:])
	testkit.Must(t, os.WriteFile(name, raw, 0o600))
}

func TestTheSealOfAFoundingThatWasPassedOverStopsNoSuccessor(t *testing.T) {
	folder, log := t.TempDir(), logtest.New("passed over")
	log.Fill(pack + 1)
	second := log.Successor()
	second.Fill(1)
	ancestor, a := logtest.Must(archive.Open(folder, log.Genesis)), logtest.Must(archive.Open(folder, second.Genesis))
	save(t, ancestor, sourceOf(log), 0, pack)

	giveSealToAFounding(t, folder, second.Genesis.Membership.Epoch+1) // That one has left this successor behind.
	_, err := a.Newest(t.Context())
	testkit.WantError(t, err, archive.ErrConflict)

	giveSealToAFounding(t, folder, second.Genesis.Membership.Epoch)
	_, err = ancestor.Newest(t.Context())
	testkit.WantError(t, err, archive.ErrConflict)
	if newest, err := a.Newest(t.Context()); err != nil || newest.Anchor.Size() != 0 {
		t.Fatalf("%d entries count as sealed: %v", newest.Anchor.Size(), err)
	}
	save(t, a, sourceOf(second), 0, pack)
	checkSeals(t, a, pack)
}
