package operator

import (
	"testing"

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
