package enrolment_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/net/pki"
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
	c := cluster{Cluster: testcluster.Start(t, testcluster.Options{Notaries: true}), t: t}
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
