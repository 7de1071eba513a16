package enrolment_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestARevocationThatWasNeverLoggedOutlivesANodesFiles(t *testing.T) {
	c := start(t)
	alice, a := c.issue("alice"), c.Voters[0]
	caFile := filepath.Join(a.Dir, pki.CAFile)
	before := logtest.Must(os.ReadFile(caFile))
	c.Voters[1].Stop()
	c.Voters[2].Stop()
	c.failsAtBank(exitUnavailable, "revoke alice --timeout 2s", "NOT logged")
	testkit.Must(t, os.WriteFile(caFile, logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitEndOf(alice, a)
	a.Stop()
	testkit.Must(t, errors.Join(os.WriteFile(caFile, before, 0o600), os.RemoveAll(filepath.Join(a.Dir, pki.KeptFile)), os.RemoveAll(filepath.Join(a.DataDir, pki.KeptFile))))
	c.startVoters()
	c.Await(func() error {
		c.Run("status")
		if _, admin := c.Party("admin"); !admin.Credentials.Logged().Revoked.Covers(certificateIn(alice)) {
			c.Run("credentials", "refresh")
			return errors.New("the log lacks the revocation")
		}
		return nil
	})
	c.awaitEndOf(alice, c.Voters...)
}

func TestAHolderRevokesNobodyByAListThatTheRootHasNotSigned(t *testing.T) {
	c := start(t)
	alice, mallory, dir := c.issue("alice"), c.issue("mallory"), t.TempDir()
	own := logtest.Must(pki.CreateAuthority(dir, c.Genesis.ID().String()))
	defer own.Close()
	own.Absorb(pki.Revocations{pki.Serial(certificateIn(alice)): 2})
	testkit.Must(t, own.Save())
	keeper := logtest.Must(logtest.Must(config.ReadConnection(mallory)).Load()).Keeper
	testkit.Must(t, keeper.KeepUnlogged(logtest.Must(os.ReadFile(filepath.Join(dir, pki.CAFile)))))
	c.Await(func() error {
		c.Run("credentials", "refresh", "--connection", mallory)
		if _, err := os.Stat(filepath.Join(mallory, "trust.unlogged")); err == nil {
			return errors.New("no voter has taken the reminder")
		}
		return nil
	})
	for i, n := range c.Voters {
		c.awaitAnswer(c.webOf(alice), n, "LedgerService/Open", opening(100+i))
	}
}

func TestALearnerBringsTheLogWhatItsCAFileRevokes(t *testing.T) {
	c := start(t)
	alice, branch := c.issue("alice"), c.learner("branch")
	c.offline("revoke", "alice")
	testkit.Must(t, os.WriteFile(filepath.Join(branch.Dir, pki.CAFile), logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitEndOf(alice, c.Voters...)
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(branch.DataDir, "trust.proved"))
		return err
	})
}
