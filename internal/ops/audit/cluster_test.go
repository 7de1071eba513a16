package audit_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tally/client"
	"tally/internal/base/widejson"
	"tally/internal/credentials/pki"
	"tally/internal/ops/audit"
	"tally/internal/storage/archive/s3test"
	testkit "tally/internal/testing/kit"
	"tally/internal/testing/kit/logtest"
	"tally/internal/testing/kit/testcluster"
	"tally/ledger"
	"tally/machine"
)

func TestARealClusterWithAnArchiveFolder(t *testing.T) {
	folder := t.TempDir()
	c := auditRealCluster(t, folder)

	c.Node("pruned").Stop()
	flipIn([]byte("memo 300."))(t, folder)
	output := c.Run("audit", folder)
	if output.Code != 6 || !strings.Contains(output.Stdout, "BAD from index") || !strings.Contains(output.Stderr, "first bad index") {
		t.Fatalf("got %+v", output)
	}
}

func TestARealClusterWithSeaweedFS(t *testing.T) { auditRealCluster(t, s3test.Start(t)) }

// transferMany saves n transfers with memos of 300 bytes, and returns the last index among them.
func transferMany(c *testcluster.Cluster, user *client.Client, n int) (uint64, error) {
	indexes := make([]uint64, n)
	var group errgroup.Group
	group.SetLimit(256)
	for i := range n {
		group.Go(func() error {
			memo := fmt.Sprintf("%-300s", fmt.Sprintf("memo %d.", i))
			receipt, err := user.Submit(c.Context(), client.LedgerCommand(ledger.Transfer{From: 1, To: 2, Amount: 1}, memo))
			indexes[i] = receipt.Index
			return err
		})
	}
	err := group.Wait()
	return indexes[n-1], err
}

// openAccounts starts a cluster with an issuing account 1 and an ordinary account 2.
func openAccounts(t *testing.T) *testcluster.Cluster {
	t.Helper()
	c := testcluster.Start(t, testcluster.Options{})
	c.MustRun("open", "1", "--issuing")
	c.MustRun("open", "2")
	return c
}

// prune adds a learner with retention, and saves transfers until it has dropped the start of the log.
func prune(c *testcluster.Cluster, archive string, transfers int) (learner *testcluster.Node, last uint64) {
	learner = c.AddNode("pruned", pki.Learner)
	c.MustRun("archive", "init", archive) // No second node is there to show that it is mounted.
	learner.Start("--archive", archive, "--retain", "1MiB")
	learner.AwaitReady()
	user := c.Client("admin")
	last = logtest.Must(transferMany(c, user, transfers))
	c.Await(func() error {
		if learner.Status().GetStorage().GetFirstIndex() > 0 {
			return nil
		}
		_, err := transferMany(c, user, 8)
		return errors.Join(err, errors.New("the learner has dropped nothing"))
	})
	return learner, last
}

// auditRealCluster audits every kind of copy.
func auditRealCluster(t *testing.T, archive string) *testcluster.Cluster {
	t.Helper()
	c := openAccounts(t)
	learner, last := prune(c, archive, 2*pack)
	for _, node := range []*testcluster.Node{c.Voters[0], c.Voters[1], learner} {
		logtest.Must(c.Client("admin", node).Certificate(c.Context(), client.Freshness{MinIndex: last + 1}))
	}
	backup := filepath.Join(t.TempDir(), "backup")
	receipt := filepath.Join(t.TempDir(), "receipt.json")
	c.MustRun("prove", "result", fmt.Sprint(last), "--receipt", receipt, "--node", c.Voters[0].Address)
	c.MustRun("backup", "--config", c.Voters[0].Dir, backup)

	for name, check := range map[string]struct {
		args      []string
		fromZero  bool
		atLeastTo uint64
	}{
		"a running voter's folder": {[]string{c.Voters[1].DataDir}, true, pack},
		"a pruned folder":          {[]string{learner.Dir}, false, pack},
		"a backup":                 {[]string{backup, "--against", receipt, "--genesis", filepath.Join(c.UserDir("admin"), "genesis.json")}, true, pack},
		"the archive":              {[]string{archive}, true, pack},
		"the pruned learner":       {[]string{"--node", learner.Address}, true, last},
	} {
		var r audit.Report
		if err := widejson.Unmarshal([]byte(c.MustRun(append([]string{"audit", "--json"}, check.args...)...)), &r); err != nil {
			t.Fatal(err)
		}
		if r.Fault != nil || (r.First == 0) != check.fromZero || r.Size < check.atLeastTo || r.Replayed == 0 || r.Withheld > 0 {
			t.Errorf("%s: %+v", name, r)
		}
	}

	// Under another issuer, the ledger refuses the first command that the cluster accepted.
	otherIssuer := audit.Options{Genesis: c.Genesis, Machine: func(string) machine.Machine { return ledger.New("nobody") }}
	r := logtest.Must(audit.Node(c.Context(), audit.Live{Reader: c.Client("admin", learner).Reader, Patience: testcluster.Patience}, otherIssuer))
	if r.Fault == nil || r.Fault.Index > 100 {
		t.Errorf("a replay that differs gave %+v", r)
	}
	return c
}

func TestACopyThatIsCutAtACertificateIsNotSound(t *testing.T) {
	t.Parallel()
	place := t.TempDir()
	c := testcluster.Start(t, testcluster.Options{Learners: 1, Args: []string{"--archive", place}})
	c.MustRun("archive", "init", place)
	seal := func(packs int) {
		c.Fill(pack, 0)
		c.Await(func() error {
			found, _ := filepath.Glob(fmt.Sprintf("%s/*/seals/*/%020d", place, packs*pack))
			if len(found) == 0 || c.Voters[0].Status().GetStorage().GetArchivedIndex() < uint64(packs*pack) {
				return errors.New("the pack is not archived")
			}
			return nil
		})
	}
	seal(1)
	learner, backup, cutArchive := c.Learners[0], filepath.Join(t.TempDir(), "backup"), t.TempDir()
	writers := append(c.Voters[:3:3], learner)
	for _, n := range writers { // Or a temporary file could vanish under the copy.
		n.Pause()
	}
	testkit.Must(t, os.CopyFS(cutArchive, os.DirFS(place)))
	for _, n := range writers {
		n.Resume()
	}
	c.MustRun("audit", cutArchive)
	c.MustRun("audit", learner.Dir)
	c.MustRun("backup", "--config", learner.Dir, backup)
	learner.Stop()
	seal(2)

	c.MustRun("audit", place)
	c.MustFail(7, []string{"audit", cutArchive}, "from index 4096 up to 8192")
	c.MustFail(7, []string{"audit", learner.Dir}, "this copy lacks")
	c.MustFail(7, []string{"audit", backup}, "--against")
	for _, n := range c.Voters[1:] {
		n.Stop()
	}
	for _, copied := range [][]string{{place}, {c.Voters[0].Dir}} {
		c.MustFail(7, append([]string{"audit", "--timeout", "2s"}, copied...), "cut short")
	}
}
