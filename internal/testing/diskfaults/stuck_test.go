package diskfaults_test

import (
	"errors"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/testcluster"
)

func TestNoGuardCountsOnAVoterWhoseSyncsHang(t *testing.T) {
	t.Parallel()
	const exitUnavailable, exitUnhealthy = 3, 6
	c := testcluster.Start(t, testcluster.Options{})
	a, backup := c.Voters[0], filepath.Join(t.TempDir(), "monday")
	c.Fill(10, 0)
	a.Stop()
	c.MustRun("backup", backup, "--config", a.Dir)
	a.Start()
	c.Voters[2].Stop()
	stuck, healed := newVoter(t, c.Voters[2], ""), make(chan struct{})
	stuck.settings.Retain = 0
	stuck.start()
	c.AwaitVoting()
	candidate := c.AddNode("a2", pki.Voter)
	candidate.Start()
	heal := sync.OnceFunc(func() { close(healed) })
	defer heal()
	hung := make(chan struct{})
	hang := sync.OnceFunc(func() { close(hung) })
	stuck.disk.Set(func(op, name string) error {
		if op == "sync" && filepath.Base(filepath.Dir(name)) == "log" {
			hang()
			<-healed
		}
		return nil
	})
	<-hung

	c.MustFail(exitUnhealthy, []string{"status", "--wait", "--timeout", "3s"})
	c.Await(func() error {
		if reason := stuck.Status().GetNotReady(); !strings.Contains(reason, "signs nothing") {
			return errors.New("it says: " + reason)
		}
		return nil
	})
	c.MustFail(exitUnavailable, []string{"move", "a=" + a.Address, "--timeout", "3s"})
	c.MustFail(exitUnavailable, []string{"replace", "a", "--with", candidate.Address, "--timeout", "3s"})
	a.Stop()
	restore := []string{"restore", backup, "--config", a.Dir, "--overwrite"}
	if out := c.Run(append(restore, "--timeout", "3s")...); out.Code == 0 || !strings.Contains(out.Stderr, "nothing was changed") {
		t.Fatalf("%+v", out)
	}
	heal()
	c.MustRun(restore...)
}
