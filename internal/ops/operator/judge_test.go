package operator

import (
	"testing"

	"tally/internal/api/gen/tallyv1"
	"tally/verify"
)

func TestOnlyThisEpochsCertificatesOrLaterOnesCanVeto(t *testing.T) {
	cluster := Cluster{ID: verify.ClusterID{1}, Epoch: 5}
	shows := func(name string, id verify.ClusterID, epoch verify.Epoch) Witness {
		return Witness{Name: name, Certificate: &verify.Certificate{Tail: verify.Tail{Cluster: id, Epoch: epoch}}}
	}
	claims := claimsOf([]Witness{
		{Name: "empty"}, shows("behind", cluster.ID, 4), shows("abandoned", verify.ClusterID{2}, 9),
		shows("level", cluster.ID, 5), shows("level too", cluster.ID, 5), shows("ahead", cluster.ID, 6),
	}, cluster)
	if len(claims) != 2 || claims[0].witness != "level" || claims[1].witness != "ahead" {
		t.Errorf("the claims are %v", claims)
	}
}

func TestOnlyLearnersNearTheEndOfTheLogCountAsWitnesses(t *testing.T) {
	const tip = 100_000
	at := func(time int64) Witness {
		return Witness{Certificate: &verify.Certificate{Tail: verify.Tail{Time: time}}}
	}
	var r resumption
	r.countLearners([]Witness{at(tip + 20), at(tip - 1000), at(tip - 60_000), {}, {Name: "down", Err: ErrUnreachable}}, tip)
	if f := r.found; f.Learners != 5 || f.Agreeing != 2 || len(f.Silent) != 1 {
		t.Errorf("it found %+v", f)
	}
}

func TestStatusTellsOfAnUpgradeUntilItIsFinished(t *testing.T) {
	upgraded := func(rules uint64) *tallyv1.NodeStatus {
		return &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{}, MarkVersion: 2, State: &tallyv1.StateStatus{Rules: rules, NewestRules: 2}}
	}
	for name, c := range map[string]struct {
		others, last *tallyv1.NodeStatus
		unfinished   bool
	}{
		"one voter is left": {upgraded(1), &tallyv1.NodeStatus{Voter: &tallyv1.VoterStatus{}}, true},
		"all are upgraded":  {upgraded(1), upgraded(1), true},
		"it is finished":    {upgraded(2), upgraded(2), false},
	} {
		cluster := Cluster{Voters: []Node{{State: Voting, Status: c.others}, {State: Voting, Status: c.others}, {State: Voting, Status: c.last}}}
		cluster.checkVoters()
		if len(cluster.Alarms) > 0 || cluster.UpgradeUnfinished() != c.unfinished {
			t.Errorf("%s: the alarms are %v, and unfinished is %v", name, cluster.Alarms, cluster.UpgradeUnfinished())
		}
	}
}
