package enrolment_test

import (
	"os"
	"path/filepath"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/testing/kit"
)

func TestTheOnlyAdminCannotRevokeItself(t *testing.T) {
	c := start(t)
	c.Invite("invited", "--role", "admin", "--valid", "7d")
	c.MustFail(exitFailed, []string{"credentials", "revoke", "admin"}, "only admin")
	deputy := c.JoinUser("deputy", pki.Admin)
	c.MustRun("credentials", "revoke", "admin")
	c.MustRun("--connection", deputy, "credentials", "holders")
}

func TestATokenIsFoundInAMail(t *testing.T) {
	c := start(t)
	token, folder, file := c.Invite("alice", "--role", "client"), t.TempDir(), filepath.Join(t.TempDir(), "token.txt")
	testkit.Must(t, os.WriteFile(file, []byte(token), 0o600))
	c.MustFail(exitUsage, []string{"join", file, folder}, "is a file")
	c.MustFail(exitUsage, []string{"join", token + "\n" + c.Invite("bob", "--role", "client"), folder}, "several tokens")
	c.MustRun("join", "Your token:\r\n> \""+token[:70]+"\r\n> "+token[70:]+"\".\r\n> Regards", folder)
}
