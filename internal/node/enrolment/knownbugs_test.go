//go:build knownbugs

package enrolment_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tally/internal/net/pki"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/internal/testing/knownbugs"
)

func TestAClientTakesNoReplacedKeyForANode(t *testing.T) {
	c := cluster{Cluster: testcluster.Start(t, testcluster.Options{}), t: t}
	c.Voters[0].Stop()
	stolen := c.copyOf(c.Voters[0].Dir)
	c.MustRun("credentials", "renew", "a", "--dir", c.Dir)
	c.Voters[0].Start()
	c.awaitEndOf(stolen, c.Voters...)
	if _, user := c.Party("admin"); user.Keeper.Confirm(certificateIn(stolen)) == nil {
		knownbugs.Show(t, "a client would send its commands to the holder of a's old key")
	}
}

func TestARevokedKeysCommandIsDeniedThoughItsNameHasANewKey(t *testing.T) {
	c := start(t)
	c.openAcrossARevocation(func() { c.issue("alice", "--same-holder") })
	if c.Run("balance", "100").Code == 0 {
		knownbugs.Show(t, "the old key's command was booked after its revocation")
	}
}

func TestAnUnloggedRevocationOutlivesANodesFilesThoughNoAdminCalls(t *testing.T) {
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
	for _, n := range c.Voters {
		n.Start()
	}
	c.AwaitVoting()
	time.Sleep(3 * time.Second) // for the voters to learn of it, if they can
	if c.Run("--connection", alice, "submit", "hello", "--timeout", "5s").Code == 0 {
		knownbugs.Show(t, "alice saves commands again")
	}
}
