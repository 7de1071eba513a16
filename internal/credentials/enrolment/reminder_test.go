package enrolment_test

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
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
	c.awaitLoggedRevocation(alice)
	c.mustBeShutOut(alice)
}

// awaitLoggedRevocation only reads the voters' files, so that no caller brings them anything.
func (c cluster) awaitLoggedRevocation(folder string) {
	c.t.Helper()
	for _, n := range c.Voters {
		c.Await(func() error {
			var kept struct{ Logged pki.Trust }
			raw, _ := os.ReadFile(filepath.Join(n.DataDir, pki.KeptFile))
			if json.Unmarshal(raw, &kept) != nil || !kept.Logged.Revoked.Covers(certificateIn(folder)) {
				return errors.New("the log of " + n.Name + " lacks the revocation")
			}
			return nil
		})
	}
}

// revokeAndHaveTheVotersForget stops the voters, and returns the folder of a user whose revocation only the other nodes have.
func (c cluster) revokeAndHaveTheVotersForget() string {
	alice, a := c.issue("alice"), c.Voters[0]
	caFile := filepath.Join(a.Dir, pki.CAFile)
	before := logtest.Must(os.ReadFile(caFile))
	c.Voters[1].Stop()
	c.Voters[2].Stop()
	c.failsAtBank(exitUnavailable, "revoke alice --timeout 2s", "NOT logged")
	testkit.Must(c.t, os.WriteFile(caFile, logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitEndOf(alice, slices.Concat(c.Voters[:1], c.Notaries, c.Learners)...)
	a.Stop()
	testkit.Must(c.t, os.WriteFile(caFile, before, 0o600))
	for _, dir := range []string{a.Dir, a.DataDir} {
		for _, file := range logtest.Must(filepath.Glob(filepath.Join(dir, "trust.*"))) {
			testkit.Must(c.t, os.Remove(file))
		}
	}
	return alice
}

func TestARevocationThatWasNeverLoggedOutlivesTheOnlyVoterThatHeardOfIt(t *testing.T) {
	for name, options := range map[string]testcluster.Options{"notaries": {}, "a learner": {Learners: 1, NoNotaries: true}} {
		t.Run(name, func(t *testing.T) {
			c := startWith(t, options)
			alice := c.revokeAndHaveTheVotersForget()
			c.startVoters()
			c.awaitLoggedRevocation(alice)
			c.mustBeShutOut(alice)
		})
	}
}

// That is a stated limit: the command has failed, and the voters cannot wait for every learner.
func TestARevocationThatOnlyAStoppedLearnerKeptHoldsOnceThatIsBack(t *testing.T) {
	c := startWith(t, testcluster.Options{Learners: 1, NoNotaries: true})
	alice := c.revokeAndHaveTheVotersForget()
	c.Learners[0].Stop()
	c.startVoters()
	c.Learners[0].Start()
	c.awaitLoggedRevocation(alice)
	c.mustBeShutOut(alice)
}

func TestAHolderRevokesNobodyByAListThatTheRootHasNotSigned(t *testing.T) {
	c := start(t)
	alice, mallory, dir := c.issue("alice"), c.issue("mallory"), t.TempDir()
	own := logtest.Must(pki.CreateAuthority(dir, c.Genesis.ID().String()))
	defer own.Close()
	own.Absorb(pki.Revocations{pki.Serial(certificateIn(alice)): 2})
	testkit.Must(t, own.Save())
	testkit.Must(t, os.WriteFile(filepath.Join(mallory, "trust.unlogged"), logtest.Must(os.ReadFile(filepath.Join(dir, pki.CAFile))), 0o600))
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

func TestANodeThatReachesNoVoterLearnsOfARevocationFromANeighbour(t *testing.T) {
	c := startWith(t, testcluster.Options{Learners: 2})
	alice, behind, neighbour := c.issue("alice"), c.Learners[0], c.Learners[1]
	behind.Stop()
	c.MustRun("credentials", "revoke", "alice")
	c.Await(func() error {
		_, err := os.Stat(filepath.Join(neighbour.DataDir, "trust.proved"))
		return err
	})
	c.stopVoters()
	keeper := logtest.Must(logtest.Must(config.ReadNode(behind.Dir)).Load()).Keeper
	keeper.Neighbours = func() []string { return []string{behind.Address, neighbour.Address} }
	c.Await(func() error {
		if keeper.AskNeighbours(c.Context()); !keeper.Credentials.Trust().Revoked.Covers(certificateIn(alice)) {
			return errors.New("it has not learned of the revocation")
		}
		return nil
	})
}
