package enrolment_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tally/internal/base/widejson"
	"tally/internal/node/config"
	"tally/internal/ops/operator"
	testkit "tally/internal/testing/kit"
)

// awaitStatus waits until tally status satisfies holds.
func (c cluster) awaitStatus(holds func(operator.Cluster) bool) {
	c.t.Helper()
	c.Await(func() error {
		var status operator.Cluster
		out := c.Run("status", "--json")
		if err := widejson.Unmarshal([]byte(out.Stdout), &status); err != nil || !holds(status) {
			return fmt.Errorf("the status is %+v", out)
		}
		return nil
	})
}

// allRelay reports whether there are just so many learners, and each serves, relays and lacks no revocation.
func allRelay(s operator.Cluster, count int) bool {
	other := func(n operator.Node) bool { return n.Standing != operator.Relay || n.State != operator.Serving }
	return len(s.Learners) == count && len(s.LackTrust) == 0 && !slices.ContainsFunc(s.Learners, other)
}

func TestStatusNamesWhoLacksARevocationAndDropsTheRevokedLearner(t *testing.T) {
	c := start(t)
	revoked, away, revokedAtBank := c.learner("branch-1"), c.learner("branch-2"), c.learner("branch-3")
	c.awaitStatus(func(s operator.Cluster) bool { return allRelay(s, 3) })
	away.Stop()

	c.MustRun("credentials", "revoke", "branch-1")
	c.atBank("revoke", "branch-3")
	revoked.Stop()
	revokedAtBank.Stop()
	c.awaitStatus(func(s operator.Cluster) bool {
		return slices.Equal(s.LackTrust, []string{"branch-2"}) && len(s.Learners) == 1
	})
	if out := c.Run("status"); !strings.Contains(out.Stdout, "newest revocations and CAs: branch-2.") {
		t.Errorf("the status is %+v", out)
	}

	away.Start()
	c.awaitStatus(func(s operator.Cluster) bool { return allRelay(s, 1) })

	// The alarm on a revoked node says how to bring it back.
	testkit.Must(t, os.Remove(filepath.Join(revoked.Dir, config.CredentialFile)))
	c.MustRun("join", c.Invite("branch-1", "--role", "learner", "--address", revoked.Address), revoked.Dir)
	revoked.Start()
	c.awaitStatus(func(s operator.Cluster) bool { return allRelay(s, 2) })
}
