package enrolment_test

import (
	"os"
	"path/filepath"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
)

func TestARevocationIsNotDoneWhileOnlyTwoSeatsHoldIt(t *testing.T) {
	c := startPlain(t)
	c.issue("eve")
	c.issue("fay")
	revoker := c.copyOf(c.UserDir("admin"))
	c.freeze(revoker, pki.KeptFile)
	c.Voters[0].Stop()
	c.MustRun("credentials", "revoke", "fay", "--connection", revoker)
	c.Notaries[0].Stop()
	c.AwaitFailure(exitUnavailable, []string{"credentials", "revoke", "eve", "--connection", revoker, "--timeout", "4s"}, "a successor could lose it")
	c.AwaitFailure(exitUnavailable, []string{"credentials", "revoke", "eve", "--dir", c.bank, "--timeout", "4s"}, "a successor could lose it")
	c.Notaries[0].Start()
	c.MustRun("credentials", "revoke", "eve")
}

func TestARotationWaitsForANodeThatCannotWriteItsRenewal(t *testing.T) {
	c := start(t)
	a := c.Voters[0]
	c.freeze(a.Dir, config.CredentialFile)
	c.atBank("rotate-ca", "begin")
	c.awaitGeneration(2, c.Voters[1:]...)
	c.AwaitAlarm("a", "credential_unusable")
	c.AwaitFailure(exitFailed, []string{"credentials", "rotate-ca", "finish", "--force", "--dir", c.bank, "--timeout", "8s"}, "would not start again: a;")
	a.Kill()
	a.Start()
	defer a.Kill() // Once it has renewed again, an orderly stop would report the file.
	a.AwaitReady()
}

func TestANodeThatCannotWriteItsRenewalStartsAfterARotationThatItMissed(t *testing.T) {
	c := start(t)
	a := c.Voters[0]
	c.freeze(a.Dir, config.CredentialFile)
	c.atBank("rotate-ca", "begin")
	c.AwaitAlarm("a", "credential_unusable")
	a.Kill()
	c.atBank("rotate-ca", "finish", "--force")
	testkit.Must(t, os.WriteFile(filepath.Join(a.Dir, pki.CAFile), logtest.Must(os.ReadFile(filepath.Join(c.bank, pki.CAFile))), 0o600))
	a.Start()
	defer a.Kill() // An orderly stop would report the file.
	a.AwaitReady()
}
