package node

import (
	"testing"

	"tally/internal/recovery/mark"
)

func TestTwoNodesOnOneHostCannotLabelAnEmptyMountPoint(t *testing.T) {
	fra, par := mark.Digest{1}, mark.Digest{2}
	if voter, learner := hostOf("10.88.0.2:7400", "a", fra), hostOf("10.88.0.3:7400", "branch", fra); voter != learner {
		t.Errorf("two containers claim it as %q and %q", voter, learner)
	}
	if hostOf("fra.example:7400", "a", fra) == hostOf("par.example:7400", "b", par) || hostOf("127.0.0.1:7400", "a", fra) == hostOf("127.0.0.1:7401", "b", fra) {
		t.Error("two hosts count as one")
	}
}
