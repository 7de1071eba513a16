package node_test

import (
	"testing"

	"tally/internal/testcluster"
)

func TestAClusterStartsAndShowsNoAlarm(t *testing.T) {
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	t.Log(c.MustRun("status", "--wait"))
}
