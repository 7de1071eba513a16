package node_test

import (
	"strings"
	"testing"

	"tally/internal/net/transport"
	"tally/internal/node/config"
	"tally/internal/replica/snapshot"
	"tally/internal/storage/disk"
	"tally/internal/testing/kit"
	"tally/internal/testing/kit/testcluster"
	"tally/verify"
)

func TestALearnerWithNoArchiveLendsNoSnapshotToAVoter(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Learners: 2})
	history, err := verify.NewHistory(c.Genesis)
	testkit.Must(t, err)
	heard := func(from, to *testcluster.Node) bool {
		settings, err := config.ReadNode(from.Dir)
		testkit.Must(t, err)
		party, err := settings.Load()
		testkit.Must(t, err)
		conn, err := party.Transport(nil).Dial(c.Context(), to.Address, transport.Snapshot)
		testkit.Must(t, err)
		folder, err := snapshot.OpenFolder(disk.NewMem(), "/data")
		testkit.Must(t, err)
		_, err = folder.Fetch(c.Context(), conn, snapshot.Request{History: history})
		return err == nil || strings.Contains(err.Error(), "no snapshot to lend yet")
	}
	if heard(c.Voters[0], c.Learners[0]) {
		t.Error("a learner with no archive would lend a voter a snapshot")
	}
	if !heard(c.Learners[1], c.Learners[0]) || !heard(c.Voters[0], c.Voters[1]) {
		t.Error("a learner must lend to a learner, and a voter to a voter")
	}
}
