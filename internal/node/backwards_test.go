package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/net/transport"
	"tally/internal/ops/operator"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

func TestAnOlderCAFileLetsNobodyBackInEvenAfterARestart(t *testing.T) {
	t.Parallel()
	t.Run("under earlier rules", func(t *testing.T) { putBackAnOlderCAFile(t, true, false) })
	t.Run("while the log is stopped", func(t *testing.T) { putBackAnOlderCAFile(t, false, true) })
	t.Run("while the log runs", func(t *testing.T) { putBackAnOlderCAFile(t, false, false) })
}

func putBackAnOlderCAFile(t *testing.T, earlierRules, stopped bool) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice"}, FourthRules: earlierRules})
	running := c.Voters
	if stopped {
		running = c.Voters[:1]
		c.Voters[1].Stop()
		c.Voters[2].Stop()
	}
	a, alice := c.Voters[0], t.TempDir()
	testkit.Must(t, os.CopyFS(alice, os.DirFS(c.UserDir("alice"))))
	older, err := os.ReadFile(filepath.Join(alice, pki.CAFile))
	testkit.Must(t, err)
	// Unlike her command, this does not give up once it has learned of a logged revocation.
	credentials, err := pki.Load(filepath.Join(alice, "credential.pem"), filepath.Join(alice, pki.CAFile))
	testkit.Must(t, err)
	caller := operator.New(transport.New(transport.Config{Credentials: credentials, Cluster: c.Genesis.ID().String()}), c.Genesis, nil, nil)
	defer caller.Close()
	revokeByFile(t, c, "alice")
	awaitFiles(t, c, running)

	testkit.Must(t, os.WriteFile(filepath.Join(a.Dir, pki.CAFile), older, 0o600))
	for range 2 {
		if earlierRules || stopped { // Otherwise the log gets the revocation, and then the file need not have it.
			c.AwaitAlarm("a", "credential_unusable")
			c.MustFail(exitUnhealthy, []string{"--connection", alice, "health", a.Address}, "refused this credential")
		}
		if err := caller.Probe(c.Context(), a.Address, operator.Live); !errors.Is(err, transport.ErrCredential) {
			t.Fatalf("a answers alice: %v", err)
		}
		a.Stop()
		if a.Start(); !stopped {
			a.AwaitReady()
		}
	}
}
