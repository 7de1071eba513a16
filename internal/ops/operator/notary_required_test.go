package operator

import (
	"errors"
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/internal/node/config"
	"tally/verify"
)

func TestOnlyAClusterOnLoopbackGoesWithoutNotaries(t *testing.T) {
	t.Parallel()
	for address, needed := range map[string]bool{"127.0.0.1:7403": false, "c.example:7400": true} {
		var c Cluster
		for _, address := range []string{"127.0.0.1:7401", "localhost:7402", address} {
			c.Voters = append(c.Voters, Node{Address: address, Status: &tallyv1.NodeStatus{State: &tallyv1.StateStatus{Rules: verify.SixthRules}}})
		}
		if err := new(Operator).CheckNotaries(t.Context(), Upgrade{cluster: c}, nil); errors.Is(err, config.ErrNeedNotaries) != needed {
			t.Errorf("an upgrade with a voter at %s: %v", address, err)
		}
		if c.checkNotaries(); len(c.Alarms) > 0 != needed {
			t.Errorf("the alarms with a voter at %s: %v", address, c.Alarms)
		}
	}
}
