package enrolment_test

import (
	"os"
	"path/filepath"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestOnlyAnotherAdminRevokesAnAdmin(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := start(t)
		c.MustFail(exitFailed, []string{"credentials", "revoke", "admin"}, "cannot revoke itself")
		deputy := c.JoinUser("deputy", pki.Admin)
		c.MustRun("--connection", deputy, "credentials", "revoke", "admin")
		c.awaitRefusedBy(c.UserDir("admin"), c.Voters...)
	})
}

func TestATokenIsFoundInAMail(t *testing.T) {
	testcluster.Simulate(t, func(t *testing.T) {
		c := start(t)
		token, folder, file := c.Invite("alice", "--role", "client", "--valid", "7d"), t.TempDir(), filepath.Join(t.TempDir(), "token.txt")
		testkit.Must(t, os.WriteFile(file, []byte(token), 0o600))
		c.MustFail(exitUsage, []string{"join", file, folder}, "is a file")
		c.MustFail(exitUsage, []string{"join", token + "\n" + c.Invite("bob", "--role", "client"), folder}, "several tokens")
		c.MustRun("join", "Your token:\r\n> \""+token[:70]+"\r\n> "+token[70:]+"\".\r\n> Regards", folder)
	})
}
