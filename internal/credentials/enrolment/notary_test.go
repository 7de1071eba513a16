package enrolment_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
)

func TestANotaryRefusesTheKeysThatTheVotersRefuse(t *testing.T) {
	c := startWith(t, testcluster.Options{})
	old, stolen := cluster{c.Cluster, t, c.copyOf(c.bank)}, c.copyOf(c.UserDir("admin"))
	c.atBank("delegate")
	c.JoinUser("watcher", pki.Monitor)
	old.offline("issue", "watcher", "--role", "monitor")
	c.awaitEndOf(old.user("watcher"), c.Notaries...)

	c.MustRun("--connection", stolen, "health", c.Notaries[0].Address)
	c.atBank("rotate-ca", "begin")
	c.MustRun("credentials", "refresh")
	testkit.Must(t, os.WriteFile(filepath.Join(stolen, pki.CAFile), logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitEndOf(stolen, c.Notaries...)
	c.MustRun("health", c.Notaries[0].Address)
	c.MustRun("submit", "the voters' new keys are served")
}

func TestNotariesBarARetiredVoter(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	retired, next := c.Voters[2], c.AddNode("c2", pki.Voter)
	next.Start()
	c.MustRun("replace", "c", "--with", next.Address)
	credentials := logtest.Must(pki.Load(filepath.Join(retired.Dir, config.CredentialFile), filepath.Join(retired.Dir, pki.CAFile)))
	caller := transport.New(transport.Config{Credentials: credentials, Cluster: c.Genesis.ID().String()})
	c.Notaries[0].Stop()
	c.Notaries[0].Start()
	for _, n := range c.Notaries {
		c.Await(func() error {
			conn, err := caller.Dial(c.Context(), n.Address, transport.Notary)
			if err == nil {
				return errors.Join(errors.New(n.Name+" serves it"), conn.Close())
			} else if !strings.Contains(err.Error(), "c is retired") {
				return err
			}
			return nil
		})
	}
	c.MustRun("submit", "the new voter is served")
}

func TestTheOldKeysOfNodesThatRunOnEndWithTheirRenewal(t *testing.T) {
	t.Parallel()
	c := cluster{Cluster: testcluster.Start(t, testcluster.Options{Learners: 1}), t: t}
	c.Learners[0].AwaitReady()
	stolen := []string{c.copyOf(c.Voters[0].Dir), c.copyOf(c.Learners[0].Dir), c.copyOf(c.Notaries[0].Dir)}
	c.MustRun("credentials", "renew", "--all", "--dir", c.Dir)
	for _, folder := range stolen {
		c.awaitEndOf(folder, c.Voters[1])
	}
	c.MustRun("submit", "by the new keys")
}
