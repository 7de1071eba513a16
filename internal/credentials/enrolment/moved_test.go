package enrolment_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// awaitNoted waits until a node's note names the voters' present addresses.
func (c cluster) awaitNoted(path string) {
	c.t.Helper()
	c.Await(func() error {
		noted, _ := os.ReadFile(path)
		for _, voter := range c.Voters {
			if !strings.Contains(string(noted), voter.Address) {
				return fmt.Errorf("%s lacks %s: %q", path, voter.Address, noted)
			}
		}
		return nil
	})
}

func TestANotaryFollowsVotersThatHaveAllMovedThroughItsRestarts(t *testing.T) {
	t.Parallel()
	c := cluster{Cluster: testcluster.Start(t, testcluster.Options{}), t: t}
	c.bank = c.Dir
	c.AddUser("alice", pki.Monitor)
	alice, notary := c.copyOf(c.UserDir("alice")), c.Notaries[0]
	for _, n := range c.Voters {
		c.move(n)
		c.awaitNoted(filepath.Join(notary.DataDir, "voters"))
	}
	for _, losesNote := range []bool{false, false, true} {
		notary.Stop()
		if losesNote {
			testkit.Must(t, os.Remove(filepath.Join(notary.DataDir, "voters")))
		}
		notary.Start()
		notary.AwaitReady()
	}
	c.atBank("revoke", "alice")
	c.awaitRefusedBy(alice, notary)
}

func TestAWipedVoterRejoinsVotersThatHaveMovedAndRenewed(t *testing.T) {
	c := start(t)
	for _, n := range c.Voters[1:] {
		c.move(n)
		c.awaitGeneration(1, n)
	}
	wiped := c.Voters[0]
	c.awaitNoted(filepath.Join(wiped.Dir, "trust.voters"))
	wiped.Stop()
	wiped.Wipe()
	wiped.Start()
	c.AwaitVoting()
}

func TestNodesThatKnowNoVotersAddressFindVotersThatHaveAllMoved(t *testing.T) {
	c := startWith(t, testcluster.Options{Learners: 1})
	c.atBank("delegate")
	alice, notary, learner := c.JoinUser("alice", pki.Monitor), c.Notaries[0], c.Learners[0]
	for _, n := range c.Voters {
		c.move(n)
		c.awaitGeneration(1, n)
		c.awaitNoted(filepath.Join(learner.Dir, "trust.voters"))
	}
	notary.Stop()
	for _, note := range []string{filepath.Join(notary.Dir, "trust.voters"), filepath.Join(notary.DataDir, "voters"), filepath.Join(notary.DataDir, "handovers.json")} {
		testkit.Must(t, os.RemoveAll(note))
	}
	notary.Start()
	c.MustRun("credentials", "revoke", "alice")
	c.Await(func() error {
		own, err := pki.Load(filepath.Join(notary.Dir, config.CredentialFile), filepath.Join(notary.Dir, pki.CAFile))
		if err == nil && !own.Trust().Revoked.Covers(certificateIn(alice)) {
			err = errors.New("the notary hears from no voter")
		}
		return err
	})

	learner.Stop()
	learner.Wipe()
	learner.Start()
	learner.AwaitReady()
}
