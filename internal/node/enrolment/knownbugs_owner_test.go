//go:build knownbugs

package enrolment_test

import (
	"path/filepath"
	"strings"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/testing/knownbugs"
)

func TestAnOwnerWhoseOnlyKeyWasRevokedByItsSerialNumberHasLeft(t *testing.T) {
	c := start(t)
	for _, verb := range []string{"issue", "invite"} {
		owner, folder := "before-"+verb, filepath.Join(t.TempDir(), verb)
		c.MustRun("join", c.Invite(owner, "--role", "client"), folder)
		c.atBank("revoke", pki.Serial(certificateIn(folder)))
		out := c.Run("credentials", "--dir", c.bank, verb, owner+"+new", "--role", "client")
		if out.Code == 0 {
			knownbugs.Show(t, "%s gave a revoked owner's accounts to a new name without --same-holder", verb)
		} else if !strings.Contains(out.Stderr, "--same-holder") {
			t.Fatalf("%s failed for another reason: %s", verb, out.Stderr)
		}
	}
}
