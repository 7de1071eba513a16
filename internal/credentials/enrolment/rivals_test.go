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
	"tally/internal/testing/kit/logtest"
)

// awaitRenewal refreshes a user's folder until its certificate is of a generation.
func (c cluster) awaitRenewal(folder string, generation int) {
	c.t.Helper()
	c.Await(func() error {
		if out := c.Run("credentials", "refresh", "--connection", folder); c.generation(folder) != generation {
			return fmt.Errorf("it has not renewed: %+v", out)
		}
		return nil
	})
}

func TestOfTwoCopiesOfACredentialTheFirstToRenewKeepsTheName(t *testing.T) {
	c := start(t)
	first := c.JoinUser("alice", pki.Client)
	second := c.copyOf(first)
	c.atBank("delegate")
	c.awaitRenewal(first, 2)
	for _, n := range c.Voters { // so that each has seen the first key before the second
		c.MustRun("--connection", first, "health", n.Address, "--live", "--wait")
	}
	c.Run("credentials", "refresh", "--connection", second) // On a slow host its key has ended by now.
	c.awaitEndOf(second, c.Voters...)
	c.MustRun("--connection", first, "submit", "still here")
}

func TestAKeyThatWasRenewedBeforeItsFirstUseDoesNotTakeTheNameBack(t *testing.T) {
	c := startPlain(t)
	c.offline("issue", "bob", "--role", "client")
	unused := c.user("bob")
	c.offline("renew", "bob")
	c.awaitAnswer(c.webOf(c.user("bob")), c.Voters[0], "LedgerService/Open", opening(100))
	c.mustBeShutOut(unused)
}

func TestANodeKeepsItsRenewalWhenItsFirstCredentialIsCopiedOverIt(t *testing.T) {
	c := start(t)
	n := c.learner("branch-1")
	path := filepath.Join(n.Dir, config.CredentialFile)
	first := logtest.Must(os.ReadFile(path))
	c.atBank("rotate-ca", "begin")
	c.awaitGeneration(2, n)
	renewed := certificateIn(n.Dir)
	c.Await(func() error {
		if !strings.Contains(n.Log(), "renewed this node's certificate") {
			return errors.New("the renewal is not in force yet")
		}
		return nil
	})
	testkit.Must(t, os.WriteFile(path, first, 0o600))
	if c.awaitGeneration(2, n); !certificateIn(n.Dir).Equal(renewed) {
		t.Error("it has gone back to its first key, with which it can renew only for some seconds")
	}
}
