package votemodel

import (
	"slices"
	"testing"
)

func TestEachDesignHasItsVerdict(t *testing.T) {
	stuckAfter := map[string]string{
		"at-once":                        "the leader goes back + the leader's region is down",
		"after-the-leader":               "the leader goes back + the leader loses power",
		"after-the-leader-shown":         "the leader goes back + the leader's region is down",
		"tickets-of-any-life":            "the leader goes back + the leader's notary is emptied",
		"notary-keeps-the-vote":          "a follower goes back + the leader loses power",
		"all-sync-beside-notaries":       "the leader goes back + a follower goes back + the leader's notary is rebooted",
		"followers-sync-beside-notaries": "the leader goes back + a follower goes back + a follower's notary is rebooted",
		"one-syncs-beside-its-notary":    "a follower goes back + a follower's notary is rebooted + the leader's region is down",
	}
	for _, d := range Designs {
		t.Run(d.Name, func(t *testing.T) {
			t.Parallel()
			v := d.Search(3)
			want, stops := stuckAfter[d.Name]
			if v.Forks > 0 || stops != (v.Stuck != nil) || stops && !slices.ContainsFunc(v.Stuck, func(f Faults) bool { return f.String() == want }) {
				t.Errorf("%d states have two certificates, and it must fork or stop after %q", v.Forks, v.Stuck)
			}
		})
	}
}
