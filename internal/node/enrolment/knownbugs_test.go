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
	"tally/internal/testing/knownbugs"
)

// letsIn says whether the voters still take a credential some seconds after its revocation.
func (c cluster) letsIn(folder string) bool {
	time.Sleep(3 * time.Second)
	return c.Run("--connection", folder, "submit", "hello", "--timeout", "5s").Code == 0
}

func TestARevocationThatWasNeverLoggedOutlivesANodesFiles(t *testing.T) {
	c := start(t)
	alice, a := c.issue("alice"), c.Voters[0]
	caFile := filepath.Join(a.Dir, pki.CAFile)
	before := logtest.Must(os.ReadFile(caFile))
	c.Voters[1].Stop()
	c.Voters[2].Stop()
	c.failsAtBank(exitUnavailable, "revoke alice --timeout 2s", "NOT logged")
	testkit.Must(t, os.WriteFile(caFile, logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	c.awaitRefusedBy(c.copyOf(alice), a)
	a.Stop()
	testkit.Must(t, errors.Join(os.WriteFile(caFile, before, 0o600), os.RemoveAll(filepath.Join(a.Dir, pki.KeptFile)), os.RemoveAll(filepath.Join(a.DataDir, pki.KeptFile))))
	for _, n := range c.Voters {
		n.Start()
	}
	c.AwaitVoting()
	if c.letsIn(alice) {
		knownbugs.Show(t, "alice saves commands again")
	}
}
