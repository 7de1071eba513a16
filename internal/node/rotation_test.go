package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	"tally/internal/ops/site"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
)

// keepCalling makes plain HTTP calls with no retry, on one lasting connection to each node and on a new one
// each time. The function that it returns stops it, and returns every failure.
func keepCalling(t *testing.T, c *testcluster.Cluster, party config.Party, targets []*testcluster.Node) func() error {
	running, stop := context.WithCancel(t.Context())
	failures := make([]error, 2)
	var callers sync.WaitGroup
	for i := range failures {
		callers.Go(func() {
			o := operator.New(party.Transport(nil), c.Genesis, nil, nil)
			defer o.Close()
			for call := 0; running.Err() == nil && failures[i] == nil; call++ {
				if failures[i] = o.Probe(t.Context(), targets[call%len(targets)].Address, operator.Live); i == 1 {
					o.Close()
				}
			}
		})
	}
	return func() error {
		stop()
		callers.Wait()
		return errors.Join(failures...)
	}
}

// awaitFiles waits until every node uses the files that are in its folder now.
func awaitFiles(t *testing.T, c *testcluster.Cluster, all []*testcluster.Node) {
	for _, n := range all {
		files, err := pki.Load(filepath.Join(n.Dir, "credential.pem"), filepath.Join(n.Dir, "ca.pem"))
		if err != nil {
			t.Fatal(err)
		}
		c.Await(func() error {
			if got, want := n.Status().GetCredential(), files.Status(); got.GetSerial() != want.Serial || !slices.Contains([]string{want.CADigest, want.TrustDigest}, got.GetCaDigest()) {
				return fmt.Errorf("%s uses %v, and its files are %+v", n.Name, got, want)
			}
			return nil
		})
	}
}

// revokeByFile revokes as the command does when it cannot reach the log.
func revokeByFile(t *testing.T, c *testcluster.Cluster, name string) {
	s, err := site.Open(c.Dir)
	testkit.Must(t, err)
	defer s.Close()
	_, err = s.Revoke(name)
	testkit.Must(t, err)
}

func TestCertificatesAndTheCARotateUnderLoad(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	all := append(c.Learners, c.Voters...)
	started := map[string]int64{}
	for _, n := range all {
		started[n.Name] = n.Status().GetStartedMs()
	}
	receipt := filepath.Join(t.TempDir(), "receipt.json")
	c.MustRun("submit", "before the rotation", "--receipt", receipt)
	_, user := c.Party("admin")
	load, stopCalling := c.StartLoad(), keepCalling(t, c, user, all)

	for _, step := range []string{"renew --all", "rotate-ca begin", "renew --all", "rotate-ca finish"} {
		c.MustRun(append([]string{"credentials", "--dir", c.Dir}, strings.Fields(step)...)...)
		awaitFiles(t, c, all)
		if err := user.Credentials.Reload(); err != nil { // each step must reach the users too before the next
			t.Fatal(err)
		}
		load.AwaitProgress()
	}
	for _, n := range all {
		c.Await(func() error {
			if lapsed := n.Status().GetCredential().GetLapsedConnections(); lapsed > 0 {
				return fmt.Errorf("%s still has %d connections from under the old CA", n.Name, lapsed)
			}
			return nil
		})
	}
	if !slices.ContainsFunc(c.Voters, func(n *testcluster.Node) bool { return strings.Contains(n.Log(), "closing a connection") }) {
		t.Error("no voter closed a connection from under the old CA")
	}
	load.Finish(all...)
	if err := stopCalling(); err != nil {
		t.Errorf("a request failed: %v", err)
	}
	c.MustRun("verify", receipt)
	for _, n := range all {
		if n.Status().GetStartedMs() != started[n.Name] {
			t.Errorf("%s restarted", n.Name)
		}
	}
}

func TestARevokedClientIsShutOutOfEveryNode(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Clients: []string{"mallory"}})
	all, kept := append(c.Learners, c.Voters...), t.TempDir()
	if err := os.CopyFS(kept, os.DirFS(c.UserDir("mallory"))); err != nil {
		t.Fatal(err)
	}
	c.MustRun("--connection", kept, "submit", "still welcome")
	c.MustRun("credentials", "--dir", c.Dir, "revoke", "mallory")
	awaitFiles(t, c, all)
	for _, n := range all {
		c.MustFail(exitUnhealthy, []string{"--connection", kept, "health", n.Address}, "refused this credential")
		c.Await(func() error {
			if !strings.Contains(n.Log(), "is revoked") {
				return errors.New("the log does not say why")
			}
			return nil
		})
	}
	c.MustFail(exitFailed, []string{"--connection", c.UserDir("mallory"), "submit", "x"}, "revoked")
	c.MustRun("submit", "others carry on")
}

func TestAVoterWhoseCertificateExpiredReturnsOnceItIsRenewed(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	load, a := c.StartLoad(), c.Voters[0]
	// The short certificate must come into force before it ends, however slow this machine is.
	c.Await(func() error {
		c.MustRun("credentials", "--dir", c.Dir, "renew", "a", "--lifetime", "4s")
		if status := a.Status(); status.GetCredential().GetExpiresMs()-status.GetClockMs() > 4000 {
			return errors.New("the short certificate is not in force")
		}
		return nil
	})
	c.AwaitAlarm("a", "credential_unusable")
	c.MustFail(exitUnhealthy, []string{"status"}, "voter_unreachable (a)", "expired on", "tally credentials renew a")
	// Open links were made under the earlier certificate, which is still valid. A restart of b needs new ones.
	b := c.Voters[1]
	b.Stop()
	b.Start()
	c.AwaitAlarm("b", "voter_unreachable_a")
	load.AwaitProgress()

	c.MustRun("credentials", "--dir", c.Dir, "renew", "a")
	c.Voters[2].Stop()
	load.Finish(a, b)
}

func TestCredentialTroubleRaisesAlarms(t *testing.T) {
	t.Parallel()
	t.Run("under earlier rules", func(t *testing.T) { troubleCredentials(t, true) })
	t.Run("under the newest", func(t *testing.T) { troubleCredentials(t, false) })
}

func troubleCredentials(t *testing.T, earlierRules bool) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Clients: []string{"alice"}, FourthRules: earlierRules})
	ca := filepath.Join(c.Voters[2].Dir, "ca.pem")
	stale, _ := os.ReadFile(ca)
	c.MustRun("credentials", "--dir", c.Dir, "renew", "a", "--lifetime", "48h")
	revokeByFile(t, c, "alice")
	if !earlierRules { // The voters log a revocation by themselves, so only a CA keeps their files apart.
		c.MustRun("credentials", "--dir", c.Dir, "rotate-ca", "begin", "--connection", "nowhere")
	}
	if err := errors.Join(os.WriteFile(ca, stale, 0o600), os.WriteFile(filepath.Join(c.Voters[1].Dir, "credential.pem"), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	c.AwaitAlarm("a", "certificate_expiring")
	c.AwaitAlarm("b", "credential_unusable")
	c.AwaitAlarm("", "ca_files_differ")
	c.MustRun("submit", "the last good files stay in force")

	c.MustRun("credentials", "--dir", c.Dir, "renew", "a", "b", "c")
	c.Await(func() error {
		if out := c.Run("status"); regexp.MustCompile("ALARM (certificate|credential|ca)_").MatchString(out.Stdout) || out.Stdout == "" {
			return errors.New(out.Stdout + out.Stderr)
		}
		return nil
	})
}
