package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"tally/internal/net/pki"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestAnOlderCAFileLetsNobodyBackInEvenAfterARestart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice"}, FourthRules: true}) // Under later rules a voter logs what its file revokes.
	a, alice := c.Voters[0], t.TempDir()
	testkit.Must(t, os.CopyFS(alice, os.DirFS(c.UserDir("alice"))))
	older, err := os.ReadFile(filepath.Join(alice, pki.CAFile))
	testkit.Must(t, err)
	revokeByFile(t, c, "alice")
	awaitFiles(t, c, c.Voters)

	testkit.Must(t, os.WriteFile(filepath.Join(a.Dir, pki.CAFile), older, 0o600))
	for range 2 {
		c.AwaitAlarm("a", "credential_unusable")
		c.MustFail(exitUnhealthy, []string{"--connection", alice, "health", a.Address}, "refused this credential")
		a.Stop()
		a.Start()
		a.AwaitReady()
	}
}
