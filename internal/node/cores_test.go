package node_test

import (
	"fmt"
	"runtime"
	"testing"

	"tally/internal/credentials/pki"
	"tally/internal/testing/kit/testcluster"
)

func TestVotersAndASpareReportTheirCores(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{})
	spare := c.AddNode("spare", pki.Voter)
	spare.Start()
	for _, n := range []*testcluster.Node{c.Voters[0], spare} {
		c.Await(func() error {
			if v := n.Status().GetVoter(); v.GetCoresUsed() <= 0 || v.GetCoresAvailable() < v.GetCoresUsed() || v.GetCoresAvailable() > float64(runtime.NumCPU()) {
				return fmt.Errorf("%s uses %v of %v cores", n.Name, v.GetCoresUsed(), v.GetCoresAvailable())
			}
			return nil
		})
	}
}
