package enrolment_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	testkit "tally/internal/testing/kit"
)

func TestAVoterThatMissedALearnersRevocationFeedsItNothingLater(t *testing.T) {
	c := start(t)
	late, others := c.Voters[2], c.Voters[:2]
	for turn := 0; turn < 5 && !t.Failed(); turn++ {
		former, memo := c.learner(fmt.Sprint("branch-", turn)), fmt.Sprint("after revocation ", turn)
		former.Stop()
		late.Stop()
		c.MustRun("credentials", "revoke", former.Name)
		c.MustRun("open", fmt.Sprint(100+turn), "--memo", memo)
		for _, n := range others {
			n.Stop()
		}
		late.Start()
		former.Start()
		time.Sleep(3 * time.Second)
		for _, n := range others {
			n.Start()
		}
		c.AwaitVoting()
		time.Sleep(time.Second)
		former.Stop()
		testkit.Must(t, filepath.WalkDir(former.DataDir, func(path string, _ os.DirEntry, err error) error {
			if held, _ := os.ReadFile(path); bytes.Contains(held, []byte(memo)) {
				t.Errorf("%s holds an entry from after its revocation", path)
			}
			return err
		}))
	}
}
