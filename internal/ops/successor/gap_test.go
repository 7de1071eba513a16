package successor_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"tally/client"
	"tally/internal/testing/kit/counter"
	"tally/internal/testing/kit/testcluster"
)

func TestVotesPastAGapAreKeptOnceAnotherNodeFillsIt(t *testing.T) {
	t.Parallel()
	d := &drill{Cluster: testcluster.Start(t, testcluster.Options{NoNotaries: true, Learners: 1, Machine: counter.Name, Args: []string{counter.Flag + "sound"}}), t: t}
	behind, learner := d.Voters[0], d.Learners[0]
	opaque := func() client.Command { return client.Command{ID: client.NewID(), Opaque: true, Data: []byte("x")} }
	behind.Stop()
	d.submit(client.Command{ID: client.NewID(), Data: []byte("odd")})
	d.Fill(100, 100)
	d.Voters[2].Stop()
	behind.Start(counter.Flag + "hangs=" + filepath.Join(t.TempDir(), "never"))
	pastGap := d.submit(opaque()).Index
	d.Await(func() error {
		if held := learner.Status().GetVerifiedIndex(); held <= pastGap {
			return fmt.Errorf("the learner has %d entries", held)
		}
		return nil
	})
	learner.Stop()
	index := d.submit(opaque()).Index
	d.Voters[1].Kill()
	behind.Kill()

	voters := d.planVoters("d", "e")
	d.fence(behind)
	d.MustFail(4, append(d.found(voters...), "--dry-run"), "had yet to copy", "--give-up")
	d.fence(learner)
	if f := d.mustFound(d.found(voters...), "--dry-run"); f.Genesis.Inherited() <= index {
		t.Errorf("entry %d has a receipt, and the successor inherits %d entries", index, f.Genesis.Inherited())
	}
}
