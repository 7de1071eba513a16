package conformance_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

// The client's folder never hears of the revocation, and its connection stays open.
func TestARunningClientLeavesANodeThatIsRevoked(t *testing.T) {
	testkit.Slow(t)
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		l, folder, _ := b.lyingLearner()
		alice := d.connectFor(folder, 2*time.Second)
		isAsked := func() bool { return len(l.overhear(func() { alice.balance(alices) })) > 0 }
		b.Await(func() error {
			if !isAsked() {
				return errors.New("the client does not ask its learner")
			}
			return nil
		})
		b.MustRun("credentials", "revoke", "liar", "--dir", b.Dir)
		b.Await(func() error {
			time.Sleep(time.Second)
			for range 2 { // The second would be on a new connection.
				if isAsked() {
					return errors.New("the client still asks a revoked learner")
				}
			}
			return nil
		})
	})
}

func TestAKeyFromAVotersIssuingCACountsOnlyIfTheLogListsIt(t *testing.T) {
	inEachLanguage(t, func(t *testing.T, d *driver) {
		b := startBank(t, testcluster.Options{})
		b.MustRun("credentials", "delegate", "--dir", b.Dir)
		joined := b.JoinNode("joined", pki.Learner)
		folderFor := func(l *liar, dir string) string {
			folder := b.folderWith(map[string]any{"learners": []string{l.serveAs(b, dir, b.Voters[0].Address)}})
			copyFile(t, "ca.pem", joined.Dir, folder)
			return folder
		}
		// That learner is not running, so the proof comes from a voter.
		d.must(d.connect(folderFor(b.newLiar(), joined.Dir)).balance(alices))

		minted, key := t.TempDir(), logtest.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
		for _, name := range []string{config.NodeFile, "ca.pem", "genesis.json"} {
			copyFile(t, name, joined.Dir, minted)
		}
		issuer := logtest.Must(pki.ParseIssuer(logtest.Must(os.ReadFile(filepath.Join(b.Voters[0].DataDir, "issuer-1.pem")))))
		request := pki.Request{Identity: pki.Identity{Name: joined.Name, Roles: pki.Learner}}
		certificate := logtest.Must(issuer.Certify(request, key.Public(), nil, time.Now().Add(-time.Hour), time.Now().Add(time.Hour)))
		testkit.Must(t, pki.WriteCredential(filepath.Join(minted, config.CredentialFile), certificate, key))
		if l := b.newLiar(); l.isAsked(d, folderFor(l, minted)) {
			t.Error("the client has asked a node that an issuing key has minted")
		}
	})
}
