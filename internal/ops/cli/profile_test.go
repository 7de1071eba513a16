package cli_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/testcluster"
)

func TestOnlyAnAdminGetsProfiles(t *testing.T) {
	t.Parallel()
	c, dir := testcluster.Start(t, testcluster.Options{}), t.TempDir()
	address := c.Voters[0].Address
	const gzip = "\x1f\x8b"
	for kind, start := range map[string]string{"cpu": gzip, "heap": gzip, "goroutine": gzip, "mutex": gzip, "trace": "go 1."} {
		c.MustRun("profile", address, filepath.Join(dir, kind), "--kind", kind, "--for", "50ms")
		if data, err := os.ReadFile(filepath.Join(dir, kind)); !bytes.HasPrefix(data, []byte(start)) {
			t.Errorf("the profile %s starts with %.20q: %v", kind, data, err)
		}
	}
	out := filepath.Join(dir, "refused")
	c.AddUser("auditor", pki.Reader|pki.Monitor)
	c.MustFail(1, []string{"profile", address, out, "--connection", c.UserDir("auditor")}, "role admin")
	c.MustFail(1, []string{"profile", address, filepath.Join(dir, "cpu")}, "exists")
	c.MustFail(2, []string{"profile", address, out, "--kind", "cpus"}, "cpu, goroutine")
	c.MustFail(2, []string{"profile", address, out, "--for", "1h"}, "at most 5m")
	if _, err := os.Stat(out); err == nil {
		t.Error("a refusal left a file")
	}
}
