package enrolment_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestAClientTakesNoReplacedKeyForANode(t *testing.T) {
	t.Parallel()
	c := cluster{Cluster: testcluster.Start(t, testcluster.Options{Clients: []string{"alice"}}), t: t}
	c.Voters[0].Stop()
	stolen := c.copyOf(c.Voters[0].Dir)
	c.MustRun("credentials", "renew", "a", "--dir", c.Dir)
	c.Voters[0].Start()
	c.awaitEndOf(stolen, c.Voters...)
	for _, name := range []string{"admin", "alice"} {
		c.Await(func() error {
			c.Run("credentials", "refresh", "--connection", c.UserDir(name)) // as a client does every 30 s
			_, user := c.Party(name)
			if user.Keeper.Confirm(certificateIn(stolen)) == nil {
				return errors.New(name + " would send commands to the holder of a's old key")
			}
			return user.Keeper.Confirm(certificateIn(c.Voters[0].Dir))
		})
	}
	_, alice := c.Party("alice")
	if _, err := alice.Credentials.VerifySource(certificateIn(stolen)); err == nil {
		t.Error("alice would keep a connection to the holder of a's old key")
	}
}

func TestTheOldKeyOfAClientThatRunsOnEndsWithItsRenewal(t *testing.T) {
	c := startPlain(t)
	alice := c.issue("alice")
	stolen, service := c.copyOf(alice), c.clientOf(alice)
	logtest.Must(service.Submit(c.Context(), client.NewCommand([]byte("hello"), nil)))
	c.atBank("renew", "alice")
	renewed := logtest.Must(os.ReadFile(filepath.Join(c.user("alice"), config.CredentialFile)))
	testkit.Must(t, os.WriteFile(filepath.Join(alice, config.CredentialFile), renewed, 0o600))
	c.awaitEndOf(stolen, c.Voters...)
	logtest.Must(service.Submit(c.Context(), client.NewCommand([]byte("again"), nil)))
}
