package enrolment_test

import (
	"testing"

	"tally/internal/net/pki"
	"tally/internal/node/config"
)

func TestARevocationIsNotDoneWhileOnlyTwoVotersHoldIt(t *testing.T) {
	c := startPlain(t)
	c.issue("eve")
	c.issue("fay")
	revoker := c.copyOf(c.UserDir("admin"))
	c.freeze(revoker, pki.KeptFile)
	c.MustRun("credentials", "revoke", "fay", "--connection", revoker)
	c.Voters[0].Stop()
	c.AwaitFailure(exitUnavailable, []string{"credentials", "revoke", "eve", "--connection", revoker, "--timeout", "4s"}, "a successor could lose it")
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
	a.AwaitReady()
}
