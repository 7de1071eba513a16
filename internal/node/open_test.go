package node

import "testing"

func TestTwoNodesOnOneHostCannotLabelAnEmptyMountPoint(t *testing.T) {
	if voter, learner := hostOf("fra.example:7400", "a"), hostOf("fra.example:7401", "branch"); voter != learner {
		t.Errorf("they claim it as %q and %q", voter, learner)
	}
	if hostOf("fra.example:7400", "a") == hostOf("par.example:7400", "b") || hostOf("127.0.0.1:7400", "a") == hostOf("127.0.0.1:7401", "b") {
		t.Error("two hosts count as one")
	}
}
